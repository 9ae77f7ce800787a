package io.crashpoint.ledger;

import io.crashpoint.ledger.message.Exchange;

/**
 * Decides what happens to a task whose step makes no progress, although its worker is in contact.
 * The machine may be frozen, or the run may hang. Only another worker can tell which.
 */
final class StalledTasks {
  /** The time without progress after which a task moves to another worker for the first time. */
  private static final long STALL_TIMEOUT_MILLIS = 20_000;

  /** The same for a later attempt, since a step of the first may only have been long. */
  private static final long REPEATED_STALL_TIMEOUT_MILLIS = 75_000;

  /** A run that hangs occupies each of its workers until their run timeout. */
  private static final int MAX_STRAGGLING_ATTEMPT = 2;

  private StalledTasks() {}

  /**
   * Returns whether a second worker should repeat {@code task}. Nothing waits for a task of a
   * series while the search lasts. After it, a search task is repeated only if its worker cannot
   * even fail it, as when its disk hangs.
   */
  static boolean isStraggling(RunningCampaign campaign, OpenTask task, long stepMillis) {
    if (task.search && campaign.schedule.hasSearchEnded()) {
      return task.attemptCount < OpenTask.MAX_EXPIRED_COUNT
          && isOverdue(campaign, task, stepMillis - STALL_TIMEOUT_MILLIS);
    }
    return !task.key.isInSeries()
        && task.failureCount == 0
        && task.attemptCount <= MAX_STRAGGLING_ATTEMPT
        && stepMillis > getTimeoutMillis(task.attemptCount > 1);
  }

  /** Returns whether the attempt at {@code task} must fail, because it delays the verdict. */
  static boolean isOverdue(RunningCampaign campaign, OpenTask task, long stepMillis) {
    return task.search
        && campaign.schedule.hasSearchEnded()
        && stepMillis > getTimeoutMillis(task.failureCount > 0);
  }

  /** Returns whether the machine that sent {@code request} may be frozen. */
  static boolean isWorkerStalled(Exchange.Request request) {
    return request.heldTasks().stream()
        .anyMatch(held -> held.stepMillis() > REPEATED_STALL_TIMEOUT_MILLIS);
  }

  private static long getTimeoutMillis(boolean repeated) {
    return repeated ? REPEATED_STALL_TIMEOUT_MILLIS : STALL_TIMEOUT_MILLIS;
  }
}
