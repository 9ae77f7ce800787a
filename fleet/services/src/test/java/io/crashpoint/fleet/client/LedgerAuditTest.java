package io.crashpoint.fleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.SyntheticCampaign;
import io.crashpoint.fleet.coordinator.Coordinator;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.TaskResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LedgerAuditTest {
  @TempDir private Path directory;
  private Ledger ledger;
  private Coordinator coordinator;
  private CoordinatorClient client;

  @BeforeEach
  void startCoordinator() throws Exception {
    CoordinatorSettings settings = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
    coordinator = new Coordinator(settings, ledger, "checker", Duration.ofDays(1));
    client =
        new CoordinatorClient(
            List.of(coordinator.getUrl()), settings.submitterToken(), null, "checker");
  }

  @AfterEach
  void stopCoordinator() {
    coordinator.close();
    ledger.close();
  }

  private Exchange.Response exchangeTasks(
      long sequence, List<Completion> completions, int freeThreadCount) throws Exception {
    return client.exchangeTasks(
        new Exchange.Request(
            "worker", sequence, completions, List.of(), freeThreadCount, 0, Map.of(), false));
  }

  @Test
  void auditFindsLostAndDoubleCountedResults() throws Exception {
    String campaignId = client.submitCampaign("0".repeat(12), SyntheticCampaign.listTasks("0"));
    Lease lease = exchangeTasks(1, List.of(), 1).leases().get(0);
    Completion completed =
        new Completion(lease, new TaskResult(new byte[0], new byte[0], 7, false), null, null);
    Path log = directory.resolve("log");
    Acknowledgement stored =
        new Acknowledgement(
            Acknowledgement.FORMAT_VERSION,
            campaignId,
            0,
            7,
            exchangeTasks(2, List.of(completed), 0).outcomes().get(0),
            0,
            0,
            0,
            0);
    stored.appendLine(log);
    assertThatThrownBy(
            () -> LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO))
        .hasMessageContaining("is running");
    client.changeCampaign(campaignId, "cancel");
    assertThat(LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO))
        .isEqualTo(new LedgerAudit(1, 1, 0, 0, 0, 0));
    stored.appendLine(log);
    new Acknowledgement(
            Acknowledgement.FORMAT_VERSION, campaignId, 1, 7, CompletionOutcome.STORED, 0, 0, 0, 0)
        .appendLine(log);
    assertThat(LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO))
        .isEqualTo(new LedgerAudit(1, 2, 1, 1, 0, 0));

    new Acknowledgement(
            Acknowledgement.FORMAT_VERSION,
            campaignId,
            0,
            8,
            CompletionOutcome.CONFLICT,
            0,
            0,
            0,
            0)
        .appendLine(log);
    assertThat(
            LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO)
                .conflictCount())
        .isOne();
  }
}
