package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.plan.Round;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.seed.Schedule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalResultStoreTest {
  private static final CampaignConfig CONFIG = ConfigReader.parse("test", "search: {round_lag: 2}");
  private static final Campaign CAMPAIGN = new Campaign("raft", "build", CONFIG);

  @TempDir private Path directory;

  @Test
  void keepsResultsOfDifferentCampaignsApart() {
    saveRounds(CAMPAIGN, Results.createResult(0, 1));
    for (Campaign other :
        List.of(
            new Campaign("raft", "other", CONFIG),
            new Campaign("raft", "build", CONFIG.withOption(Option.SEED, 2)),
            new Campaign("raft", "build", CONFIG.withOption(Option.RUNS, 2)),
            new Campaign("raft", "build", CONFIG.withOption(Option.STRATEGY, Strategy.RANDOM)),
            new Campaign(
                "raft",
                "build",
                ConfigReader.parse("test", CONFIG.text() + "\nfull_size: true")))) {
      try (LocalResultStore store = openStore(other)) {
        assertThat(store.loadResults(createRound(0))).isEmpty();
        store.saveResults(createRound(0), List.of(Results.createResult(0, 2)));
        store.discardResults();
      }
    }
    try (LocalResultStore store = openStore(CAMPAIGN)) {
      assertThat(store.loadResults(createRound(0)).get(0L).traceDigest()).isEqualTo(1);
      store.discardResults();
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void retriesErrorAndDropsRoundsThatWerePlannedFromIt() {
    saveRounds(
        CAMPAIGN,
        RunResult.createError(0, "seed", "out of memory"),
        Results.createResult(1, 1),
        Results.createResult(2, 1));
    try (LocalResultStore store = openStore(CAMPAIGN)) {
      assertThat(store.loadResults(createRound(0))).isEmpty();
      assertThat(store.loadResults(createRound(1))).hasSize(1);
      store.saveResults(createRound(0), List.of(Results.createResult(0, 1)));
      assertThat(store.loadResults(createRound(2))).isEmpty();
    }
  }

  @Test
  void createsNoLedgerForShortCampaign() {
    try (LocalResultStore store = new LocalResultStore(CAMPAIGN, directory, Duration.ofHours(1))) {
      store.saveResults(createRound(0), List.of(Results.createResult(0, 1)));
      assertThat(directory).isEmptyDirectory();
    }
    assertThat(directory.resolve("ledger.db")).as("closing saves an unreported campaign").exists();
  }

  private LocalResultStore openStore(Campaign campaign) {
    return new LocalResultStore(campaign, directory, Duration.ZERO);
  }

  private void saveRounds(Campaign campaign, RunResult... results) {
    try (LocalResultStore store = openStore(campaign)) {
      Arrays.stream(results)
          .forEach(result -> store.saveResults(createRound((int) result.runId()), List.of(result)));
    }
  }

  private static Round createRound(int index) {
    return new Round(
        index, List.of(new RunTask(index, index, Schedule.createFresh(0, index), 0)), new long[0]);
  }
}
