package io.crashpoint.ledger;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.execution.ResultStore;
import io.crashpoint.explorer.plan.Round;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.Option;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a one-process campaign's rounds in a SQLite ledger, under the campaign's fingerprint. It
 * commits about once a second, and creates the ledger only for its first commit. Stored errors are
 * not loaded, so those runs are executed again.
 */
final class LocalResultStore implements ResultStore, AutoCloseable {
  private static final long SAVE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int NO_ROUND = Integer.MAX_VALUE;

  private record UnsavedRound(Round round, List<RunResult> results) {}

  private final Campaign campaign;
  private final Path directory;
  private final Map<Integer, List<RunResult>> loadedRounds = new HashMap<>();
  private final List<UnsavedRound> unsavedRounds = new ArrayList<>();
  private @Nullable Ledger ledger;
  private String campaignId = "";
  private boolean resuming;
  private long nextSaveNanos;

  LocalResultStore(Campaign campaign, Path directory, Duration firstSaveDelay) {
    this.campaign = campaign;
    this.directory = directory;
    resuming = Files.exists(directory.resolve("ledger.db"));
    nextSaveNanos = System.nanoTime() + firstSaveDelay.toNanos();
  }

  @Override
  public Map<Long, RunResult> loadResults(Round round) {
    if (!resuming || round.tasks().isEmpty()) {
      return Map.of();
    }
    List<RunResult> stored =
        getLedger().results().loadRound(campaignId, round.index()).unpackResults();
    resuming = !stored.isEmpty();
    loadedRounds.put(round.index(), stored);
    return stored.stream()
        .filter(result -> result.verdict() != Verdict.ERROR)
        .collect(Collectors.toMap(RunResult::runId, Function.identity()));
  }

  @Override
  public void saveResults(Round round, List<RunResult> results) {
    List<RunResult> stored =
        Objects.requireNonNullElse(loadedRounds.remove(round.index()), List.of());
    if (results.isEmpty()) {
      return;
    }
    SortedMap<Long, RunResult> merged = new TreeMap<>();
    Stream.concat(stored.stream(), results.stream())
        .forEach(result -> merged.put(result.runId(), result));
    unsavedRounds.add(new UnsavedRound(round, List.copyOf(merged.values())));
    if (!stored.isEmpty()
        && results.stream().anyMatch(result -> result.verdict() != Verdict.ERROR)) {
      // A result has replaced an error, so the rounds that were planned from the error hold other
      // runs now.
      flushRounds(round.index() + campaign.config().getInt(Option.ROUND_LAG));
    } else if (System.nanoTime() - nextSaveNanos >= 0) {
      flushRounds(NO_ROUND);
    }
  }

  private void flushRounds(int firstStaleRoundIndex) {
    ResultTable table = getLedger().results();
    table.replaceRounds(
        campaignId,
        unsavedRounds.stream()
            .map(
                unsaved ->
                    Completion.packResults(
                        new Batch(
                            campaignId,
                            unsaved.round().index(),
                            unsaved.round().tasks().get(0).runId(),
                            unsaved.round().tasks().size()),
                        unsaved.results()))
            .toList(),
        firstStaleRoundIndex);
    unsavedRounds.clear();
    nextSaveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
  }

  private Ledger getLedger() {
    if (ledger == null) {
      String checkerId = Fingerprints.computeCheckerId();
      String fingerprint = Fingerprints.computeFingerprint(campaign, checkerId);
      ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
      campaignId =
          ledger
              .campaigns()
              .submitCampaign(
                  new NewCampaign(
                      UUID.randomUUID().toString(),
                      fingerprint,
                      checkerId,
                      campaign.target(),
                      campaign.config().getLong(Option.RUNS),
                      0,
                      0,
                      new byte[0],
                      List.of()));
    }
    return ledger;
  }

  /** Deletes this campaign's results, and the ledger itself if it holds no other campaign. */
  void discardResults() {
    unsavedRounds.clear();
    if (ledger != null) {
      ledger.campaigns().deleteCampaign(campaignId);
      boolean empty = ledger.campaigns().listCampaigns().isEmpty();
      close();
      try {
        if (empty) {
          Files.delete(directory.resolve("ledger.db"));
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  @Override
  public void close() {
    if (!unsavedRounds.isEmpty()) {
      flushRounds(NO_ROUND);
    }
    if (ledger != null) {
      ledger.close();
      ledger = null;
    }
  }
}
