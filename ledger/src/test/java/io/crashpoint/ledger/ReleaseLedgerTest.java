package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Phase;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a ledger in format version 1. It holds a search and a sweep of 12 runs each, of the mutant
 * snapshot-and-voters-saved-separately.
 */
final class ReleaseLedgerTest {
  private static final int ROUND_COUNT = 100;

  @TempDir private Path directory;

  private List<List<RunResult>> loadCampaigns() throws IOException {
    try (InputStream input =
        new GZIPInputStream(
            ReleaseLedgerTest.class.getResourceAsStream("/ledger-version-1.db.gz"))) {
      Files.copy(input, directory.resolve("ledger.db"));
    }
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      assertThat(ledger.campaigns().listCampaigns())
          .allMatch(campaign -> ledger.pages().findEntry(campaign.id()).isPresent());
      return ledger.campaigns().listCampaigns().stream()
          .map(
              campaign ->
                  IntStream.range(0, ROUND_COUNT)
                      .boxed()
                      .flatMap(
                          round ->
                              ledger
                                  .results()
                                  .loadRound(campaign.id(), round)
                                  .unpackResults()
                                  .stream())
                      .toList())
          .toList();
    }
  }

  @Test
  void everyResultKeepsItsDigest() throws IOException {
    assertThat(loadCampaigns())
        .allSatisfy(results -> assertThat(results).hasSize(12))
        .extracting(results -> RunResult.formatDigest(Completion.computeDigest(results)))
        .containsExactlyInAnyOrder("0af2b1c563be378f", "d2b04d04e6a52a18");
  }

  @Test
  void keepsViolationsCandidatesAndRecoveryAnswers() throws IOException {
    List<RunResult> results = loadCampaigns().stream().flatMap(List::stream).toList();
    assertThat(results)
        .filteredOn(result -> result.violation() != null)
        .hasSize(2)
        .allSatisfy(
            result -> assertThat(result.findingId()).startsWith(result.violation().rule().getId()));
    assertThat(results).filteredOn(result -> result.recovery() != null).hasSize(11);
    assertThat(results.stream().flatMap(result -> result.corpusCandidates().stream()))
        .anyMatch(CorpusCandidate::isRequired)
        .anyMatch(candidate -> !candidate.isRequired())
        .anyMatch(candidate -> candidate.fault().effect().kind() == FaultKind.POWER_LOSS)
        .anyMatch(candidate -> candidate.fault().address().phase() == Phase.INSTALL);
  }
}
