package io.crashpoint.campaign;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.report.Formats;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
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
   * Runs the campaign of {@code inputs} on the canary, on this thread, until its first violation
   * that is not muted. It also replaces each earlier build, whose bugs would catch any canary.
   */
  public Check checkCampaign(TargetBundle bundle, CampaignInputs inputs) {
    CampaignConfig config =
        inputs.config().withCorpus(List.of()).withOption(Option.RUNS, MAX_RUN_COUNT);
    List<Path> earlierJars = Collections.nCopies(bundle.listEarlierBundles().size(), source);
    try (Build build =
        Build.loadBuild(bundle.withEarlierJars(earlierJars).withLibraryJars(List.of(source)))) {
      CampaignTotals totals =
          new SearchTaskRunner(
                  config, new RunExecutor(build.createCampaign(config), build.target()))
              .runSearch(
                  new SearchTaskRunner.Host() {
                    @Override
                    public boolean isFinal(RunFinding finding) {
                      return !inputs.isMuted(finding);
                    }
                  });
      FindingGroup group =
          totals.getFindingGroups().stream()
              .filter(found -> !inputs.isMuted(found.example()))
              .findFirst()
              .orElse(null);
      if (group == null) {
        return Check.createRequirement(
            "canary",
            false,
            name + " was not caught in " + Formats.formatCount(totals.getCompletedCount(), "run"));
      }

      return Check.createRequirement(
          "canary",
          true,
          name
              + " was caught by "
              + group.violation().rule().getId()
              + " after "
              + Formats.formatCount(group.firstRunId() + 1, "run"));
    } catch (IllegalArgumentException exception) {
      return new Check(
          "canary", Verdict.ERROR, name + " could not be run: " + exception.getMessage());
    }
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
