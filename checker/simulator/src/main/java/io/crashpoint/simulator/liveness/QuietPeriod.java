package io.crashpoint.simulator.liveness;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;

/** Waits for some election timeouts with one leader, and without an election or an install. */
final class QuietPeriod {
  private static final int QUIET_ELECTION_TIMEOUTS = 12;

  private final RunContext context;
  private final ConsensusGroup group;
  private final Recorder recorder;
  private long activityCount = -1;
  private long quietEndMicros = Long.MAX_VALUE;

  QuietPeriod(RunContext context, ConsensusGroup group, Recorder recorder) {
    this.context = context;
    this.group = group;
    this.recorder = recorder;
  }

  /** Returns whether the period has passed, or the run's settings are too slow to require one. */
  boolean isComplete() {
    return context.queue().getNowMicros() >= quietEndMicros || !areHeartbeatsTimely();
  }

  void restartIfActive() {
    long count = group.getHighestLeaderTerm() + recorder.getStatistics().getInstallCount();
    if (count != activityCount || group.getLeader() == null) {
      activityCount = count;
      quietEndMicros =
          context.queue().getNowMicros() + context.getElectionTimeouts(QUIET_ELECTION_TIMEOUTS);
    }
  }

  /**
   * Returns whether a heartbeat of the slowest clock is answered before a timeout of the fastest.
   */
  boolean areHeartbeatsTimely() {
    long skewPercent = context.getSetting(EnvironmentSettings.CLOCK_SKEW_PERCENT);
    return context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL) * 100 / (100 - skewPercent)
            + 4
                * (context.getMicros(EnvironmentSettings.NETWORK_DELAY)
                    + context.getMicros(EnvironmentSettings.DISK_LATENCY))
        < context.getElectionTimeouts(100) / (100 + skewPercent);
  }
}
