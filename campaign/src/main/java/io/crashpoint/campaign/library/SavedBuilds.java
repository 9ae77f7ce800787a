package io.crashpoint.campaign.library;

import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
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

  /**
   * Stores {@code bundle} in {@code output} if it {@code hasFindings}. Deletes every other build
   * but that of the summary {@code previousSummary}, which need not exist.
   */
  public static void saveBuild(
      Path output, TargetBundle bundle, boolean hasFindings, Path previousSummary)
      throws IOException {
    String buildId = bundle.computeBuildId();
    if (hasFindings) {
      saveBundle(bundle, output.resolve(DIRECTORY).resolve(buildId));
    }
    String summary =
        Files.exists(previousSummary)
            ? Files.readString(previousSummary, StandardCharsets.ISO_8859_1)
            : "";
    deleteOtherBuilds(output.resolve(DIRECTORY), id -> id.equals(buildId) || summary.contains(id));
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

  private static void saveBundle(TargetBundle bundle, Path directory) throws IOException {
    if (Files.exists(directory)) {
      return;
    }
    Path partial = directory.resolveSibling(directory.getFileName() + ".partial");
    for (Map.Entry<Path, Path> jar : listJars(bundle, partial).entrySet()) {
      Files.createDirectories(jar.getKey().getParent());
      Files.copy(jar.getValue(), jar.getKey(), StandardCopyOption.REPLACE_EXISTING);
    }
    Files.move(partial, directory, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Returns each jar of {@code bundle} by the path of its copy, relative to the output directory.
   */
  public static Map<Path, Path> listJars(TargetBundle bundle) {
    return listJars(bundle, Path.of(DIRECTORY, bundle.computeBuildId()));
  }

  private static Map<Path, Path> listJars(TargetBundle bundle, Path directory) {
    Map<String, List<Path>> jarsByDirectory =
        new TreeMap<>(
            Map.of(
                "adapter",
                bundle.adapterJars(),
                "library",
                bundle.libraryJars(),
                "dependencies",
                bundle.dependencyJars()));
    for (int index = 0; index < bundle.earlierJars().size(); index++) {
      jarsByDirectory.put(EARLIER_PREFIX + index, List.of(bundle.earlierJars().get(index)));
    }
    Map<Path, Path> jarsByCopy = new TreeMap<>();
    jarsByDirectory.forEach(
        (name, jars) ->
            jars.forEach(
                jar -> jarsByCopy.put(directory.resolve(name).resolve(jar.getFileName()), jar)));
    return jarsByCopy;
  }

  private static void deleteOtherBuilds(Path directory, Predicate<String> isNeeded)
      throws IOException {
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
