package io.crashpoint.campaign;

import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.campaign.corpus.CorpusFile;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.scenario.config.ConfigException;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one campaign's reports. Opening it moves an earlier campaign's reports to
 * previous/, so that they cannot be mistaken for this one's; summary.json is written last.
 */
public final class OutputDirectory implements Closeable {
  static final String SUMMARY = "summary.json";
  private static final String RUNS = "runs.ndjson";
  public static final String HTML = "report.html";
  static final String JUNIT = "junit.xml";
  static final String PREVIOUS = "previous";
  static final String FINDINGS = "findings";

  /** Its presence shows that the reports are ours; its lock keeps a second campaign out. */
  private static final String LOCK = "crashpoint.lock";

  private final Path path;
  private final FileChannel lock;
  private final BufferedWriter runWriter;

  /** Opens {@code path}; {@code inputFile}, which may be an earlier finding, is never moved. */
  public OutputDirectory(Path path, @Nullable Path inputFile) throws IOException {
    this.path = path;
    boolean usedBefore = Files.exists(path.resolve(LOCK));
    try {
      lock =
          FileChannel.open(
              Files.createDirectories(path).resolve(LOCK),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE);
    } catch (IOException exception) {
      throw new ConfigException("--output: " + path + " is not a writable directory: " + exception);
    }
    if (lock.tryLock() == null) {
      lock.close();
      throw new ConfigException("--output: another campaign is writing to " + path);
    }
    List<Path> reports = listEarlierReports(inputFile);
    if (usedBefore && !Files.exists(path.resolve(SUMMARY))) {
      // An interrupted campaign's runs must not replace those of the finished one in previous/.
      reports.remove(path.resolve(RUNS));
    }
    if (!reports.isEmpty()) {
      // Files of unknown origin get a directory of their own, which nothing overwrites later.
      Path destination =
          usedBefore ? path.resolve(PREVIOUS) : Files.createTempDirectory(path, "replaced-");
      for (Path report : reports) {
        Path moved = destination.resolve(path.relativize(report));
        Files.createDirectories(moved.getParent());
        Files.move(report, moved, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    Files.createDirectories(path.resolve(FINDINGS));
    runWriter = Files.newBufferedWriter(path.resolve(RUNS));
  }

  /** Returns the directory of finding files in the output directory {@code path}. */
  public static Path locateFindings(Path path) {
    return path.resolve(FINDINGS);
  }

  /**
   * Returns the directory that holds the reports of {@code baseline}. An interrupted campaign whose
   * {@code output} is its own baseline has already moved them.
   */
  public static Path locateBaseline(Path baseline, Path output) throws IOException {
    Path previous = output.resolve(PREVIOUS);
    boolean moved =
        Files.exists(baseline)
            && Files.exists(previous.resolve(SUMMARY))
            && !Files.exists(output.resolve(SUMMARY))
            && Files.isSameFile(baseline, output);
    return moved ? previous : baseline;
  }

  /**
   * Returns {@code name} in {@code directory}; it comes from another machine, and must not leave
   * it.
   */
  public static Path resolveInside(Path directory, String name) throws IOException {
    Path root = directory.toAbsolutePath().normalize();
    if (!root.resolve(name).normalize().startsWith(root)) {
      throw new IOException("the file name '" + name + "' leaves the directory " + directory);
    }
    return directory.resolve(name);
  }

  public Path getPath() {
    return path;
  }

  /** Appends {@code lines} to runs.ndjson. */
  public void appendRuns(Iterator<String> lines) {
    try {
      while (lines.hasNext()) {
        runWriter.write(lines.next() + "\n");
      }
      runWriter.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Writes {@code report} and all that makes this the baseline of a later campaign. */
  public void writeReport(CampaignReport report, Build build) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    ReportFiles.formatFiles(report, build)
        .forEach((name, text) -> files.put(name, text.getBytes(StandardCharsets.UTF_8)));
    if (!report.findings().isEmpty()) {
      for (Map.Entry<String, Path> jar : SavedBuilds.listJars(build.bundle()).entrySet()) {
        files.put(jar.getKey(), Files.readAllBytes(jar.getValue()));
      }
    }
    writeFiles(files);
  }

  /** Writes the files of a finished campaign, which {@code files} has by their relative paths. */
  public void writeFiles(Map<String, byte[]> files) throws IOException {
    SavedBuilds.deleteOtherBuilds(path, files.keySet(), path.resolve(PREVIOUS).resolve(SUMMARY));
    for (Map.Entry<String, byte[]> file :
        files.entrySet().stream()
            .sorted(Comparator.comparing(entry -> entry.getKey().equals(SUMMARY)))
            .toList()) {
      writeFile(resolveInside(path, file.getKey()), file.getValue());
    }
  }

  /** Replaces {@code file} atomically, even if another thread or process does the same. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    Path partial =
        Files.createDirectories(file.toAbsolutePath().getParent())
            .resolve(UUID.randomUUID() + ".partial");
    Files.move(Files.write(partial, content), file, StandardCopyOption.ATOMIC_MOVE);
  }

  private List<Path> listEarlierReports(@Nullable Path inputFile) throws IOException {
    List<Path> reports =
        new ArrayList<>(
            Stream.of(SUMMARY, RUNS, CorpusFile.NAME, ChangedCode.FILE_NAME, HTML, JUNIT)
                .map(path::resolve)
                .filter(Files::exists)
                .toList());
    if (Files.isDirectory(path.resolve(FINDINGS))) {
      try (Stream<Path> files = Files.list(path.resolve(FINDINGS))) {
        for (Path file : files.toList()) {
          if (file.getFileName().toString().matches("[a-z-]+-[0-9a-f]{6,12}\\.(yaml|log)")
              && (inputFile == null || !Files.isSameFile(file, inputFile))) {
            reports.add(file);
          }
        }
      }
    }
    return reports;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      runWriter.close();
    }
  }
}
