package io.crashpoint.campaign.reference;

import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The builds that an output directory keeps for the next campaign, and for replays on other
 * machines. A finding's reference is the build on which it was first reported.
 */
public final class ReferenceBuilds {
  /**
   * Has a finding's id and its build's id on each line, the oldest finding of a signature first.
   */
  public static final String INDEX = "reference-builds.txt";

  private static final String DIRECTORY = "builds";
  private static final String EARLIER_PREFIX = "earlier-";
  private static final String BUILD_ID = "[0-9a-f]{16}";

  /** {@code directory} has the layout of a target. */
  public record Reference(String findingId, String buildId, Path directory) {
    public TargetBundle locateBundle() {
      return TargetBundle.locate(directory, directory.toAbsolutePath().toString(), List.of());
    }

    /** Returns the finding's latest file, which outlasts campaigns that do not reach it. */
    public Path locateFindingFile() {
      return directory.resolve(findingId + ".yaml");
    }
  }

  private ReferenceBuilds() {}

  /**
   * Returns the references of the reports in {@code baseline} whose build {@code output} holds;
   * release 0.1.0 kept none.
   */
  public static List<Reference> readReferences(Path baseline, Path output) throws IOException {
    Path index = baseline.resolve(INDEX);
    if (!Files.exists(index)) {
      return List.of();
    }

    List<Reference> references = new ArrayList<>();
    for (String line : Files.readAllLines(index)) {
      if (!line.matches("[a-z0-9-]+ " + BUILD_ID)) {
        throw new ConfigException(
            index + ": expected a finding's id and a build's id, but found '" + line + "'");
      }
      String[] ids = line.split(" ", -1);
      Path directory = output.resolve(DIRECTORY).resolve(ids[1]);
      if (Files.isDirectory(directory)) {
        references.add(new Reference(ids[0], ids[1], directory));
      }
    }
    return references;
  }

  /**
   * Stores a build and a file for each finding in {@code output}, and deletes the other builds,
   * except those of {@code previous}.
   *
   * @param filesByFinding the files of this campaign's findings
   * @param retained earlier references that stay, with or without a file; other findings get {@code
   *     bundle}
   * @return the content of {@link #INDEX}
   */
  public static String saveBuilds(
      Path output,
      TargetBundle bundle,
      Map<String, Path> filesByFinding,
      List<Reference> retained,
      List<Reference> previous)
      throws IOException {
    Path directory = output.resolve(DIRECTORY);
    Map<String, Reference> saved = new LinkedHashMap<>();
    for (Reference reference : retained) {
      String id = reference.findingId();
      saved.put(
          id,
          saveReference(
              new Reference(id, reference.buildId(), directory.resolve(reference.buildId())),
              reference.locateBundle(),
              filesByFinding.getOrDefault(id, reference.locateFindingFile())));
    }
    String buildId = bundle.computeBuildId();
    for (Map.Entry<String, Path> file : filesByFinding.entrySet()) {
      String id = file.getKey();
      if (!saved.containsKey(id)) {
        saved.put(
            id,
            saveReference(
                new Reference(id, buildId, directory.resolve(buildId)), bundle, file.getValue()));
      }
    }
    deleteOtherBuilds(
        directory,
        Stream.concat(saved.values().stream(), previous.stream())
            .map(Reference::buildId)
            .collect(Collectors.toSet()));
    return saved.values().stream()
        .map(reference -> reference.findingId() + " " + reference.buildId() + "\n")
        .collect(Collectors.joining());
  }

  private static Reference saveReference(Reference reference, TargetBundle bundle, Path findingFile)
      throws IOException {
    saveBundle(bundle, reference.directory());
    Path partial = reference.directory().resolve("finding.partial");
    Files.copy(findingFile, partial, StandardCopyOption.REPLACE_EXISTING);
    Files.move(partial, reference.locateFindingFile(), StandardCopyOption.ATOMIC_MOVE);
    return reference;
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
    copyJars(bundle.adapterJars(), partial.resolve("adapter"));
    copyJars(bundle.libraryJars(), partial.resolve("library"));
    copyJars(bundle.dependencyJars(), partial.resolve("dependencies"));
    for (int index = 0; index < bundle.earlierJars().size(); index++) {
      copyJars(List.of(bundle.earlierJars().get(index)), partial.resolve(EARLIER_PREFIX + index));
    }
    Files.move(partial, directory, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void copyJars(List<Path> jars, Path directory) throws IOException {
    Files.createDirectories(directory);
    for (Path jar : jars) {
      Files.copy(jar, directory.resolve(jar.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static void deleteOtherBuilds(Path directory, Set<String> neededIds) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        String name = directory.relativize(path).getName(0).toString();
        if (name.matches(BUILD_ID + "(\\.partial)?") && !neededIds.contains(name)) {
          Files.delete(path);
        }
      }
    }
  }
}
