package io.crashpoint.fleet.client;

import io.crashpoint.ledger.message.CampaignStatus;
import java.time.Duration;

/** Decides when a client stops waiting for a worker that can execute its campaign. */
final class WorkerTimeout {
  private final Duration timeout;
  private long contactNanos;

  /** The campaign's fault count when the timeout passed; negative before. */
  private long faultCountAtTimeout = -1;

  WorkerTimeout(Duration timeout, long startNanos) {
    this.timeout = timeout;
    contactNanos = startNanos;
  }

  /** Records the {@code activity} at {@code clockNanos}, and returns whether to stop waiting. */
  boolean checkExpiry(CampaignStatus.Activity activity, long clockNanos) {
    if (activity.fleetSize() > 0 && activity.workerFault().isEmpty()) {
      contactNanos = clockNanos;
      faultCountAtTimeout = -1;
    }
    if (clockNanos - contactNanos <= timeout.toNanos()) {
      return false;
    }
    if (faultCountAtTimeout < 0) {
      faultCountAtTimeout = activity.workerFaultCount();
    }
    // Only the end of its own attempt shows whether a worker has recovered.
    return activity.workerCount() == 0 || activity.retriedFaultNumber() > faultCountAtTimeout;
  }
}
