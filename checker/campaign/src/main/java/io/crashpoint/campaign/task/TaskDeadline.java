package io.crashpoint.campaign.task;

import io.crashpoint.task.TaskContext;
import java.time.Duration;

/**
 * Decides when one task gives up its work, so that the verdict follows the time limit within two
 * minutes. The timeouts use the campaign's clock, which omits pauses and outages. Any thread may
 * read it. See journal/verdict-deadline.md.
 */
final class TaskDeadline {
  private static final Duration RUN_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHRINK_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(90);

  private final TaskContext context;
  private final Duration timeLimit;
  private volatile Duration runStartTime;

  /** The task starts now. */
  TaskDeadline(long timeLimitNanos, TaskContext context) {
    this.context = context;
    timeLimit = Duration.ofNanos(timeLimitNanos);
    runStartTime = context.getCampaignTime();
  }

  void startRun() {
    runStartTime = context.getCampaignTime();
  }

  /**
   * A run that starts after the limit repeats one of a lost worker, and may use the replays' time.
   */
  boolean isRunOverdue() {
    return isPast(selectLater(timeLimit, runStartTime).plus(RUN_TIMEOUT)) || isTaskOverdue();
  }

  /** Returns whether the task must return without any further run or replay. */
  boolean isTaskOverdue() {
    return isPast(timeLimit.plus(REPLAY_TIMEOUT));
  }

  boolean hasLimitPassed() {
    return isPast(timeLimit);
  }

  /** Returns whether the search of an included file or of the canary starts no further run. */
  boolean isExtraSearchOverdue() {
    return isShrinkingOverdue();
  }

  /**
   * The findings of a rerun must still be shrunk, so it ends with the runs of the search. So do the
   * runs of included files and of the canary.
   */
  boolean isRerunOverdue() {
    return isPast(timeLimit.plus(RUN_TIMEOUT));
  }

  /** Returns whether a finding should be reported as far as it has been shrunk. */
  boolean isShrinkingOverdue() {
    return isPast(timeLimit.plus(SHRINK_TIMEOUT));
  }

  /** Returns whether the task should give up even the replays that its result needs. */
  boolean isReplayOverdue() {
    return isAbandoned() || isTaskOverdue();
  }

  /** A search ignores this: it could only leave its run's thread behind, which may never end. */
  boolean isAbandoned() {
    return context.isAbandoned();
  }

  private boolean isPast(Duration time) {
    return context.getCampaignTime().compareTo(time) > 0;
  }

  private static Duration selectLater(Duration first, Duration second) {
    return first.compareTo(second) > 0 ? first : second;
  }
}
