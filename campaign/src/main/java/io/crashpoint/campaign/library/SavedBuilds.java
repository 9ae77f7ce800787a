package io.crashpoint.campaign.library;

import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The build that an output directory keeps, so that its findings replay on other machines. */
public final class SavedBuilds {

  private static final String DIRECTORY = "builds";
  private static final String EARLIER_PREFIX = "earlier-";
  private static final String BUILD_ID = "[0-9a-f]{16}";

  private SavedBuilds() {}

  /** Returns the jars of {@code bundle} by their paths in an output directory. */
  public static Map<String, Path> listJars(TargetBundle bundle) {
    Map<String, List<Path>> jarsByRole =
        new TreeMap<>(
            Map.of(
                "adapter",
                bundle.adapterJars(),
                "library",
                bundle.libraryJars(),
                "dependencies",
                bundle.dependencyJars()));
    for (int index = 0; index < bundle.earlierJars().size(); index++) {
      jarsByRole.put(EARLIER_PREFIX + index, List.of(bundle.earlierJars().get(index)));
    }
    String directory = DIRECTORY + "/" + bundle.computeBuildId() + "/";
    Map<String, Path> jarsByPath = new TreeMap<>();
    jarsByRole.forEach(
        (role, jars) ->
            jars.forEach(jar -> jarsByPath.put(directory + role + "/" + jar.getFileName(), jar)));
    return jarsByPath;
  }

  /**
   * Deletes the builds in {@code output} that neither {@code keptPaths} nor {@code
   * previousSummary}, which need not exist, names.
   */
  public static void deleteOtherBuilds(
      Path output, Collection<String> keptPaths, Path previousSummary) throws IOException {
    String summary =
        Files.exists(previousSummary)
            ? Files.readString(previousSummary, StandardCharsets.ISO_8859_1)
            : "";
    deleteBuilds(
        output.resolve(DIRECTORY),
        id -> summary.contains(id) || keptPaths.stream().anyMatch(path -> path.contains(id)));
  }

  /**
   * Returns commands that work in the output directory on any machine.
   *
   * @param home this installation, whose jars every other one has too; null if the target comes
   *     from a class path
   */
  public static ReplayCommands createReplayCommands(TargetBundle bundle, @Nullable Path home) {
    Path directory = Path.of(DIRECTORY, bundle.computeBuildId());
    boolean isBuiltIn = isInstalled(bundle.adapterJars(), home);
    // The name that the user gave may be a path into this installation.
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--target",
                String.valueOf(isBuiltIn ? Path.of(bundle.name()).getFileName() : directory)));
    if (isBuiltIn && !isInstalled(bundle.libraryJars(), home)) {
      for (Path jar : bundle.libraryJars()) {
        arguments.addAll(
            List.of(
                "--library", directory.resolve("library").resolve(jar.getFileName()).toString()));
      }
    }
    for (int index = 0; index < bundle.earlierJars().size(); index++) {
      Path jarName = bundle.earlierJars().get(index).getFileName();
      arguments.addAll(
          List.of(
              "--upgrade-from",
              directory.resolve(EARLIER_PREFIX + index).resolve(jarName).toString()));
    }
    return new ReplayCommands("crashpoint", null, arguments);
  }

  /**
   * Returns the build of {@code finding}, if the output directory around {@code findingFile} holds
   * it.
   */
  public static Optional<Path> findSavedBuild(Path findingFile, CampaignConfig finding) {
    return Optional.ofNullable(finding.finding().get("build"))
        .filter(buildId -> buildId.matches(BUILD_ID))
        .map(buildId -> findingFile.resolveSibling(Path.of("..", DIRECTORY, buildId)).normalize())
        .filter(Files::isDirectory);
  }

  private static boolean isInstalled(List<Path> jars, @Nullable Path home) {
    return home != null
        && jars.stream()
            .allMatch(
                jar -> jar.toAbsolutePath().startsWith(home.toAbsolutePath().resolve("targets")));
  }

  private static void deleteBuilds(Path directory, Predicate<String> isNeeded) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        String name = directory.relativize(path).getName(0).toString();
        if (name.matches(BUILD_ID + "(\\.partial)?") && !isNeeded.test(name)) {
          Files.delete(path);
        }
      }
    }
  }
}
