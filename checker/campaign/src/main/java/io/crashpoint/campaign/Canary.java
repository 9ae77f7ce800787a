package io.crashpoint.campaign;

import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/**
 * A library with a known bug. If a campaign's own profiles cannot catch it, a pass means nothing.
 *
 * @param source its jar, or a patch that {@link #buildJar} must build before the first run
 */
public record Canary(String name, Path source) {
  private static final long MAX_RUN_COUNT = 1_000;

  /** Finds {@code name}: a jar's path relative to the campaign's file, or a mutant's name. */
  static Canary locateCanary(String name, CampaignRequest request) {
    Path home = request.home();
    List<Path> candidates;
    if (name.endsWith(".jar")) {
      candidates = List.of(request.getConfigDirectory().resolve(name));
    } else if (home == null) {
      throw new ConfigException(
          "require.canary: expected the path of a jar, but found '"
              + name
              + "'; only the crashpoint command has the mutant catalogue");
    } else {
      candidates =
          List.of(
              home.resolve("mutants/" + name + ".jar"),
              home.resolveSibling("mutants/" + name + ".patch"));
    }
    Path source =
        candidates.stream()
            .filter(Files::isRegularFile)
            .findFirst()
            .orElseThrow(
                () -> new ConfigException("require.canary: none of " + candidates + " exists"));
    return new Canary(name, source);
  }

  /**
   * Returns {@code bundle} with the canary. It also replaces each earlier build, whose bugs would
   * catch any canary.
   */
  public TargetBundle createBundle(TargetBundle bundle) {
    List<Path> earlierJars = Collections.nCopies(bundle.listEarlierBundles().size(), source);
    return bundle.withEarlierJars(earlierJars).withLibraryJars(List.of(source));
  }

  /** Refuses the built canary {@link #source} if it is a build of another library. */
  void checkLibrary(TargetBundle bundle) {
    try {
      var unused = createBundle(bundle);
    } catch (IllegalArgumentException exception) {
      throw new ConfigException(
          "require.canary: %s is no build of the library of target '%s': %s"
              .formatted(name, bundle.name(), exception.getMessage()));
    }
  }

  /** Returns the configuration of the canary's search in the campaign of {@code inputs}. */
  public static CampaignConfig createConfig(CampaignInputs inputs) {
    return inputs.config().withCorpus(List.of()).withOption(Option.RUNS, MAX_RUN_COUNT);
  }

  /** Returns {@link #source} if it is a jar; else builds that patch of the mutant catalogue. */
  public Path buildJar() throws IOException {
    if (source.toString().endsWith(".jar")) {
      return source;
    }
    Process process =
        new ProcessBuilder(source.resolveSibling("build").toString(), source.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String jar =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(source + " does not build");
    }
    return Path.of(jar);
  }
}
