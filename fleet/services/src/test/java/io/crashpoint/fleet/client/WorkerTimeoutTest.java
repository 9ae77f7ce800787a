package io.crashpoint.fleet.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.CampaignStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class WorkerTimeoutTest {
  private static CampaignStatus.Activity createActivity(long faultCount, long retriedFaultNumber) {
    return new CampaignStatus.Activity(
        0, false, 0, 0, 0, 1, 2, "disk full", faultCount, retriedFaultNumber);
  }

  @Test
  void expiresOnlyOnceEachRetryingWorkerHasFailedAgain() {
    WorkerTimeout timeout = new WorkerTimeout(Duration.ofNanos(10), 0);

    assertThat(timeout.checkExpiry(createActivity(2, 1), 11)).isFalse();
    assertThat(timeout.checkExpiry(createActivity(5, 1), 12)).isFalse();
    assertThat(timeout.checkExpiry(createActivity(6, 5), 13)).isTrue();
  }
}
