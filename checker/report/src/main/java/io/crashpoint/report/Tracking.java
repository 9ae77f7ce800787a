package io.crashpoint.report;

import io.crashpoint.scenario.config.KnownBug;
import io.crashpoint.task.history.History;
import java.util.List;
import java.util.Optional;

/**
 * What earlier campaigns and people have recorded about findings.
 *
 * @param fixedFiles of the most recently fixed findings, the newest first. A gate reruns them
 */
public record Tracking(History history, List<FixedFile> fixedFiles, List<KnownBug> bugs) {

  /** The {@code text} of the file of the finding {@code id}. */
  public record FixedFile(String id, String text) {}

  /** Returns the first of {@link #bugs} that matches {@code finding}. */
  public Optional<KnownBug> findBug(ReportedFinding finding) {
    return bugs.stream()
        .filter(bug -> bug.matchesFinding(finding.getId(), finding.getSignature()))
        .findFirst();
  }
}
