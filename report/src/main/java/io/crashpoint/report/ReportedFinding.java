package io.crashpoint.report;

import io.crashpoint.explorer.Finding;
import io.crashpoint.report.evidence.Evidence;

/**
 * A finding that a fresh JVM replayed.
 *
 * @param replayCommand a shell command that replays the finding's file
 */
public record ReportedFinding(Finding finding, Evidence evidence, String replayCommand) {
  public String getId() {
    return finding.group().id();
  }
}
