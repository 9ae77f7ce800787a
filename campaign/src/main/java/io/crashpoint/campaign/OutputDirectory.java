package io.crashpoint.campaign;

import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.campaign.corpus.CorpusFile;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.SummaryWriter;
import io.crashpoint.report.html.HtmlReport;
import io.crashpoint.report.xml.JUnitWriter;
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
import java.util.List;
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
  private static final String JUNIT = "junit.xml";
  static final String PREVIOUS = "previous";
  private static final String FINDINGS = "findings";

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

  public void appendRuns(List<RunResult> results) {
    try {
      for (String line : results.parallelStream().map(SummaryWriter::formatRun).toList()) {
        runWriter.write(line + "\n");
      }
      runWriter.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void writeReports(CampaignReport report, Build build) throws IOException {
    SavedBuilds.saveBuild(
        path,
        build.bundle(),
        !report.findings().isEmpty(),
        path.resolve(PREVIOUS).resolve(SUMMARY));
    writeFile(HTML, HtmlReport.renderReport(report));
    writeFile(JUNIT, JUnitWriter.formatReport(report));
    writeFile(CorpusFile.NAME, CorpusFile.formatSeeds(report.totals().getCorpus().listSeeds()));
    // A campaign that stopped at its first finding does not read the whole library.
    if (report.coverageGaps() != null) {
      writeFile(ChangedCode.FILE_NAME, ChangedCode.formatLines(build.bundle()));
    }
    writeFile(SUMMARY, SummaryWriter.formatSummary(report));
  }

  private void writeFile(String name, String text) throws IOException {
    Path partial =
        Files.write(path.resolve(name + ".partial"), text.getBytes(StandardCharsets.UTF_8));
    Files.move(partial, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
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
