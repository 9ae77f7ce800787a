package io.crashpoint.report;

import io.crashpoint.explorer.finding.CodeLocation;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.model.Rule;
import io.crashpoint.report.evidence.Evidence;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A finding that a fresh JVM replayed.
 *
 * @param suspectedLocations the most likely first
 * @param file the self-contained file that replays it
 * @param seedConfig the file that the finding's seed needs as --config; null for the default
 *     campaign
 * @param replayCommand a shell command that replays the finding's file
 * @param shrinkCpuSeconds the CPU time of the thread that shrank it and ranked its locations
 */
public record ReportedFinding(
    Finding finding,
    List<CodeLocation> suspectedLocations,
    Evidence evidence,
    Path file,
    @Nullable Path seedConfig,
    String replayCommand,
    double shrinkCpuSeconds) {
  public String getId() {
    return finding.group().id();
  }

  public Rule getRule() {
    return finding.violation().rule();
  }
}
