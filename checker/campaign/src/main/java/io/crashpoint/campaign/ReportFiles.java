package io.crashpoint.campaign;

import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.campaign.corpus.CorpusFile;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.SummaryWriter;
import io.crashpoint.report.html.HtmlReport;
import io.crashpoint.report.xml.JUnitWriter;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;

/** The files of a finished campaign, but for runs.ndjson and the saved build. */
public final class ReportFiles {
  private ReportFiles() {}

  /** Returns the text of each file by its path in the output directory. */
  public static SortedMap<String, String> formatFiles(CampaignReport report, Build build)
      throws IOException {
    SortedMap<String, String> files = new TreeMap<>();
    for (ReportedFinding finding : report.findings()) {
      finding
          .formatFiles()
          .forEach((name, text) -> files.put(OutputDirectory.FINDINGS + "/" + name, text));
    }
    // A finding leaves the baseline only as fixed.
    for (EarlierFinding earlier : report.listAbsentFindings()) {
      if (earlier.status() != FindingStatus.FIXED && earlier.baselineText() != null) {
        files.putIfAbsent(
            OutputDirectory.FINDINGS + "/" + earlier.id() + ".yaml", earlier.baselineText());
      }
    }
    files.put(OutputDirectory.HTML, HtmlReport.renderReport(report));
    files.put(OutputDirectory.JUNIT, JUnitWriter.formatReport(report));
    files.put(CorpusFile.NAME, CorpusFile.formatSeeds(report.totals().getCorpus().listSeeds()));
    // A campaign that stopped at its first finding does not read the whole library.
    if (report.uncoveredSites() != null) {
      files.put(ChangedCode.FILE_NAME, ChangedCode.formatLines(build.bundle()));
    }
    files.put(OutputDirectory.SUMMARY, SummaryWriter.formatSummary(report));
    return files;
  }
}
