package io.crashpoint.campaign;

import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.campaign.corpus.CorpusFile;
import io.crashpoint.campaign.output.DurableFiles;
import io.crashpoint.campaign.output.FileManifest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The copy of its baseline that an output directory holds until its campaign has finished. An
 * interrupted night can thus replace the night before it without a loss.
 */
final class BaselineCopy {
  private static final String DIRECTORY = "unfinished-campaign-baseline";

  /** The summary makes a directory a baseline, so it is written last and removed first. */
  private static final List<String> FILE_NAMES =
      List.of(OutputDirectory.SUMMARY, HistoryFile.NAME, CorpusFile.NAME, ChangedCode.FILE_NAME);

  private BaselineCopy() {}

  /** Returns the copy in {@code output}, if that directory has no finished report of its own. */
  static Optional<Path> findCopy(Path output) {
    return Optional.of(output.resolve(DIRECTORY))
        .filter(copy -> Files.exists(copy.resolve(OutputDirectory.SUMMARY)))
        .filter(copy -> !Files.exists(OutputDirectory.locateSummary(output)));
  }

  /** Replaces the copy in {@code output} with one of {@code baseline}, unless it is that copy. */
  static void writeCopy(Path baseline, Path output, Path backupDirectory) throws IOException {
    Path copy = output.resolve(DIRECTORY);
    if (Files.exists(copy) && Files.isSameFile(baseline, copy)) {
      return;
    }
    removeCopy(output, backupDirectory);
    List<String> names = listFindingNames(baseline);
    FILE_NAMES.stream()
        .filter(name -> Files.isRegularFile(FileManifest.locateFile(baseline, name)))
        .forEach(name -> names.add(name.equals(OutputDirectory.SUMMARY) ? names.size() : 0, name));
    FileManifest manifest = new FileManifest(copy);
    for (String name : names) {
      manifest.addFile(name, Files.newInputStream(FileManifest.locateFile(baseline, name)));
    }
    manifest.writeTo(copy);
    for (String name : names) {
      try (InputStream content = Files.newInputStream(FileManifest.locateFile(baseline, name))) {
        DurableFiles.writeFile(copy.resolve(name), content, FileManifest.TEMPORARY_NAME);
      }
    }
  }

  /** Removes the copy in {@code output}. A modified file moves to {@code backupDirectory}. */
  static void removeCopy(Path output, Path backupDirectory) throws IOException {
    Path copy = output.resolve(DIRECTORY);
    if (!Files.isDirectory(copy)) {
      return;
    }
    FileManifest manifest = new FileManifest(copy);
    manifest.removeFiles(
        Stream.concat(FILE_NAMES.stream(), manifest.listNames().stream()).distinct().toList(),
        backupDirectory.resolve(DIRECTORY));
    try (Stream<Path> entries = Files.list(copy)) {
      if (entries.findAny().isEmpty()) {
        Files.delete(copy);
      }
    }
  }

  private static List<String> listFindingNames(Path baseline) throws IOException {
    Path directory = OutputDirectory.locateFindings(baseline);
    if (!Files.isDirectory(directory)) {
      return new ArrayList<>();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> OutputDirectory.FINDINGS + "/" + file.getFileName())
          .filter(name -> name.endsWith(".yaml"))
          .collect(Collectors.toCollection(ArrayList::new));
    }
  }
}
