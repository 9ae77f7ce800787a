package io.crashpoint.campaign;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.campaign.corpus.CorpusFile;
import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.campaign.output.DurableFiles;
import io.crashpoint.campaign.output.FileManifest;
import io.crashpoint.scenario.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the last finished report of an output directory to previous/.
 *
 * <p>A directory holds a whole report exactly while it has summary.json, superseded or not, so that
 * file is removed first and written last. The report is copied before any of its files is moved.
 * After a crash at any point, one of the two directories thus holds all of it, and every step can
 * be repeated.
 */
final class ReportArchive {
  static final String PREVIOUS = "previous";

  private static final List<String> REPORT_NAMES =
      List.of(
          OutputDirectory.SUMMARY,
          OutputDirectory.RUNS,
          CorpusFile.NAME,
          ChangedCode.FILE_NAME,
          HistoryFile.NAME,
          OutputDirectory.HTML,
          OutputDirectory.JUNIT);
  private static final Pattern FINDING_NAME =
      Pattern.compile(OutputDirectory.FINDINGS + "/[a-z-]+-[0-9a-f]{6,12}\\.(yaml|log|html)");

  private ReportArchive() {}

  /** Leaves no file with a report's name in {@code directory}, except for {@code inputPaths}. */
  static void clearDirectory(Path directory, Collection<Path> inputPaths, Path backupDirectory)
      throws IOException {
    archiveReport(directory, inputPaths, backupDirectory);
    FileManifest manifest = new FileManifest(directory);
    List<String> names = listReportNames(directory, manifest, List.of());
    manifest.removeFiles(
        excludeInputs(directory, names, findRealPaths(inputPaths)), backupDirectory);
  }

  /** Moves a finished report. Those of its files that are among {@code inputPaths} also stay. */
  static void archiveReport(Path directory, Collection<Path> inputPaths, Path backupDirectory)
      throws IOException {
    List<String> names = listFinishedReport(directory, new FileManifest(directory));
    if (names.isEmpty()) {
      return;
    }
    Set<Path> realInputs = findRealPaths(inputPaths);
    Path previous = directory.resolve(PREVIOUS);
    FileManifest older = new FileManifest(previous);
    List<String> olderNames = listReportNames(previous, older, names);
    rejectReplacedInput(previous, realInputs);
    for (String name : olderNames) {
      rejectReplacedInput(previous.resolve(name), realInputs);
    }
    older.removeFiles(olderNames, backupDirectory.resolve(PREVIOUS));
    transferReport(directory, names, excludeInputs(directory, names, realInputs));
  }

  /** Copies the files {@code names} to previous/, and then removes {@code movedNames}. */
  private static void transferReport(Path directory, List<String> names, List<String> movedNames)
      throws IOException {
    Path previous = directory.resolve(PREVIOUS);
    new FileManifest(directory).writeTo(previous);
    for (int index = names.size() - 1; index >= 0; index--) {
      String name = names.get(index);
      try (InputStream content = Files.newInputStream(FileManifest.locateFile(directory, name))) {
        DurableFiles.writeFile(previous.resolve(name), content, FileManifest.TEMPORARY_NAME);
      }
    }
    for (String name : movedNames) {
      DurableFiles.moveFile(FileManifest.locateFile(directory, name), previous.resolve(name));
    }
  }

  private static Set<Path> findRealPaths(Collection<Path> paths) throws IOException {
    Set<Path> realPaths = new HashSet<>();
    for (Path path : paths) {
      findRealPath(path).ifPresent(realPaths::add);
    }
    return realPaths;
  }

  private static void rejectReplacedInput(Path path, Set<Path> realInputs) throws IOException {
    if (isInput(path, realInputs)) {
      throw new ConfigException(
          "--output: the campaign would replace its own input "
              + path
              + "; use a copy outside the output directory, or another --output");
    }
  }

  private static List<String> excludeInputs(
      Path directory, List<String> names, Set<Path> realInputs) throws IOException {
    List<String> otherNames = new ArrayList<>();
    for (String name : names) {
      if (!isInput(directory.resolve(name), realInputs)) {
        otherNames.add(name);
      }
    }
    return otherNames;
  }

  private static boolean isInput(Path path, Set<Path> realInputs) throws IOException {
    return findRealPath(path).filter(realInputs::contains).isPresent();
  }

  private static Optional<Path> findRealPath(Path path) throws IOException {
    try {
      return Files.exists(path) ? Optional.of(path.toRealPath()) : Optional.empty();
    } catch (NoSuchFileException unlinked) {
      // /dev/stdin exists but has no real path if it is a pipe or an unlinked file.
      return Optional.empty();
    }
  }

  /** Returns the files of the report, summary.json first; none if no campaign has finished. */
  private static List<String> listFinishedReport(Path directory, FileManifest manifest)
      throws IOException {
    boolean listed = manifest.isUnmodified(OutputDirectory.SUMMARY);
    // The report of an earlier release, or a partial copy of one, has no manifest.
    String buildId = listed ? null : readBuildId(OutputDirectory.locateSummary(directory));
    if (!listed && buildId == null) {
      return List.of();
    }
    List<String> jarNames =
        buildId == null ? List.of() : listFiles(directory, SavedBuilds.formatDirectory(buildId));
    List<String> names = new ArrayList<>();
    for (String name : listReportNames(directory, manifest, jarNames)) {
      // A baseline needs its corpus, its history and each of its findings, even if they are edited.
      boolean isBaselineInput =
          manifest.listNames().contains(name)
              && (name.startsWith(OutputDirectory.FINDINGS)
                  || name.equals(CorpusFile.NAME)
                  || name.equals(HistoryFile.NAME));
      if (Files.isRegularFile(FileManifest.locateFile(directory, name))
          && (!listed || isBaselineInput || manifest.isUnmodified(name))) {
        names.add(name);
      }
    }
    return names;
  }

  /** Returns null unless {@code summaryFile} is the summary of a campaign. */
  private static @Nullable String readBuildId(Path summaryFile) throws IOException {
    if (!Files.isRegularFile(summaryFile)) {
      return null;
    }
    try {
      JsonNode summary = new ObjectMapper().readTree(summaryFile.toFile());
      String buildId = summary.path("build").asText();
      return summary.path("findings").isArray() && SavedBuilds.isBuildId(buildId) ? buildId : null;
    } catch (JsonProcessingException foreignFile) {
      return null;
    }
  }

  /** Returns each name that a report uses in {@code directory}, summary.json first. */
  private static List<String> listReportNames(
      Path directory, FileManifest manifest, List<String> furtherNames) throws IOException {
    List<String> findingNames =
        listFiles(directory, OutputDirectory.FINDINGS).stream()
            .filter(FINDING_NAME.asMatchPredicate())
            .toList();
    return Stream.of(REPORT_NAMES, findingNames, manifest.listNames(), furtherNames)
        .flatMap(Collection::stream)
        .distinct()
        .toList();
  }

  private static List<String> listFiles(Path directory, String subdirectory) throws IOException {
    if (!Files.isDirectory(directory.resolve(subdirectory))) {
      return List.of();
    }
    try (Stream<Path> paths =
        Files.walk(directory.resolve(subdirectory), 2, FileVisitOption.FOLLOW_LINKS)) {
      return paths
          .filter(Files::isRegularFile)
          .map(file -> directory.relativize(file).toString())
          .toList();
    }
  }
}
