package io.crashpoint.campaign.library;

import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The build that an output directory keeps, so that its findings replay on other machines. */
public final class SavedBuilds {

  private static final String DIRECTORY = "builds";
  private static final String EARLIER_PREFIX = "earlier-";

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
    String directory = formatDirectory(bundle.computeBuildId());
    Map<String, Path> jarsByPath = new TreeMap<>();
    jarsByRole.forEach(
        (role, jars) -> {
          List<String> names = listFileNames(jars);
          for (int index = 0; index < jars.size(); index++) {
            jarsByPath.put(directory + "/" + role + "/" + names.get(index), jars.get(index));
          }
        });
    return jarsByPath;
  }

  /**
   * A target loads the *.jar files of a directory in the order of their names. The names of {@code
   * jars} are numbered unless that already gives the same class path.
   */
  private static List<String> listFileNames(List<Path> jars) {
    List<String> names = jars.stream().map(jar -> String.valueOf(jar.getFileName())).toList();
    return names.equals(
            names.stream().filter(name -> name.endsWith(".jar")).distinct().sorted().toList())
        ? names
        : IntStream.range(0, names.size())
            .mapToObj(
                index ->
                    String.format(
                        Locale.ROOT,
                        "%04d-%s.jar",
                        index,
                        names.get(index).replaceFirst("\\.jar$", "")))
            .toList();
  }

  /** Returns the path of the build {@code buildId} in an output directory. */
  public static String formatDirectory(String buildId) {
    return DIRECTORY + "/" + buildId;
  }

  /**
   * Returns the target for a new file of the finding {@code source}. The path of a saved build is
   * valid in one directory only, and stands for the target of {@code source}.
   */
  public static String chooseTargetName(Build build, CampaignConfig source) {
    String name = build.bundle().name();
    Path path = Path.of(name).toAbsolutePath().normalize();
    return source.target() != null
            && isBuildId(String.valueOf(path.getFileName()))
            && path.endsWith(Path.of(DIRECTORY).resolve(path.getFileName()))
        ? source.target()
        : name;
  }

  public static boolean isBuildId(String text) {
    return text.matches("[0-9a-f]{16}");
  }

  /**
   * Returns the options that select the copy of {@code build} in {@code outputDirectory}. They
   * never name a bundled target, whose jars differ in a checkout that was edited.
   */
  public static List<String> listTargetArguments(Build build, Path outputDirectory) {
    Path directory = outputDirectory.resolve(formatDirectory(build.id()));
    List<String> arguments = new ArrayList<>(List.of("--target", directory.toString()));
    List<Path> earlierJars = build.bundle().earlierJars();
    for (int index = 0; index < earlierJars.size(); index++) {
      String name = listFileNames(List.of(earlierJars.get(index))).get(0);
      arguments.addAll(
          List.of(
              "--upgrade-from",
              directory.resolve(EARLIER_PREFIX + index).resolve(name).toString()));
    }
    return arguments;
  }

  /**
   * Returns the build of {@code finding}, if the output directory around {@code findingFile} holds
   * it.
   */
  public static Optional<Path> findSavedBuild(Path findingFile, CampaignConfig finding) {
    return Optional.ofNullable(finding.finding().get("build"))
        .filter(SavedBuilds::isBuildId)
        .map(buildId -> findingFile.resolveSibling(Path.of("..", DIRECTORY, buildId)).normalize())
        .filter(Files::isDirectory);
  }
}
