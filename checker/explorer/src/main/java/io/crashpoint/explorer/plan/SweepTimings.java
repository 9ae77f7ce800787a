package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.seed.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * Retries a sweep's run without a crash with further timing variants, since only a run that passes
 * lists all crash points of its profile. Every attempt counts with its own verdict.
 */
final class SweepTimings {
  /** If one timing in seven fails, all fail in fewer than one of a million profiles. */
  private static final int MAX_TIMING_COUNT = 8;

  private SweepTimings() {}

  /**
   * Returns the retry of {@code run}, or null if it has none. An error is a failure of the checker,
   * and {@code scenario_seed} fixes the timing, so neither is retried.
   */
  static @Nullable Schedule createRetry(CampaignConfig config, RunTask run, Verdict verdict) {
    Schedule schedule = run.schedule();
    long nextVariant = schedule.generation().timingVariant() + 1;
    return isListingRun(config, run)
            && (verdict == Verdict.VIOLATION || verdict == Verdict.INCONCLUSIVE)
            && config.profiles().get(schedule.profileIndex()).scenarioSeed() == null
            && nextVariant < MAX_TIMING_COUNT
        ? schedule.createTimingVariant(nextVariant)
        : null;
  }

  /**
   * Returns whether {@code run} is a retry that did not pass. Its crash points are not swept, so a
   * profile that always fails is swept only as far as its first run reaches.
   */
  static boolean isFailedRetry(CampaignConfig config, RunTask run, Verdict verdict) {
    return isListingRun(config, run)
        && run.schedule().generation().timingVariant() > 0
        && verdict != Verdict.PASS;
  }

  private static boolean isListingRun(CampaignConfig config, RunTask run) {
    return config.isSweep() && run.originClassHash() == 0;
  }
}
