package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.SyntheticCampaign;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.TaskResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker must get every instruction of the cycle that recorded its request. */
@Timeout(120)
final class ExchangeDeliveryTest {
  private CoordinatorSettings settings;
  private Ledger ledger;
  private Coordinator coordinator;
  private CoordinatorClient client;
  private long sequence;

  @BeforeEach
  void startCoordinator(@TempDir Path directory) throws Exception {
    settings = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
    coordinator = new Coordinator(settings, ledger, "checker", Duration.ofDays(1));
    client = createClient(coordinator);
    client.submitCampaign("0".repeat(12), SyntheticCampaign.listTasks("0", "0"));
  }

  @AfterEach
  void stopCoordinator() {
    coordinator.close();
    ledger.close();
  }

  private CoordinatorClient createClient(Coordinator server) {
    return new CoordinatorClient(
        List.of(server.getUrl()), settings.submitterToken(), null, "checker");
  }

  private Exchange.Request createRequest(
      List<Exchange.HeldTask> heldTasks, long waitMillis, Completion... completions) {
    return new Exchange.Request(
        "worker", ++sequence, List.of(completions), heldTasks, 1, waitMillis, Map.of(), false);
  }

  private Lease leaseTask(List<Exchange.HeldTask> heldTasks, Completion... completions)
      throws Exception {
    return client.exchangeTasks(createRequest(heldTasks, 0, completions)).leases().get(0);
  }

  private static List<Exchange.HeldTask> holdTask(Lease lease, long stepMillis) {
    return List.of(new Exchange.HeldTask(lease, "run 5", stepMillis, Exchange.HeldTask.ALL_RUNS));
  }

  @Test
  void reportsOverdueRetryToWorkerThatWaitsForAnotherTask() throws Exception {
    Lease first = leaseTask(List.of());
    Lease other = leaseTask(holdTask(first, 0));
    TaskResult result = new TaskResult(new byte[0], new byte[0], 0, false);
    Lease merge = leaseTask(holdTask(first, 0), new Completion(other, result, null, null));
    CampaignProgress progress = new CampaignProgress(0, 0, 0, 0, 0, 0, List.of());
    MergeResult searchEnd = new MergeResult(new byte[0], List.of(), null, true, progress, null);
    Lease nextMerge = leaseTask(holdTask(first, 0), new Completion(merge, null, searchEnd, null));
    Lease retry =
        leaseTask(
            List.of(),
            new Completion(nextMerge, null, searchEnd, null),
            Completion.createFailure(first, "overdue", "run 5"));
    assertThat(retry.getKey()).isEqualTo(first.getKey());

    assertThat(client.exchangeTasks(createRequest(holdTask(retry, 76_000), 2_000)).overdueTasks())
        .containsExactly(first.getKey());
  }

  @Test
  void failsRepeatedRequestThatAnotherCoordinatorRecorded() throws Exception {
    Exchange.Request request = createRequest(holdTask(leaseTask(List.of()), 0), 2_000);
    client.exchangeTasks(request);

    try (Coordinator second = new Coordinator(settings, ledger, "checker", Duration.ofDays(1))) {
      assertThatThrownBy(() -> createClient(second).exchangeTasks(request))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("ignored the request with sequence 2");
    }
  }
}
