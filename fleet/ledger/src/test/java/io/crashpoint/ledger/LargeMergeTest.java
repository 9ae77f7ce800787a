package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.replica.TestReplicas;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import io.crashpoint.task.MergeResult;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Merge results that arrive in parts, on three replicas. */
final class LargeMergeTest extends LedgerFixture {
  private static final int FINDING_COUNT = 50_000;

  private final TestWorker worker = new TestWorker();
  private TestReplicas replicas;

  @Override
  Ledger createLedger(Path directory) throws Exception {
    replicas = new TestReplicas(directory, 3);
    replicas.getBackups().formatDirectories();
    Ledger created = Ledger.wrapDatabase(replicas.startMembers());
    created.migrateSchema();
    return created;
  }

  @AfterEach
  void stopReplicas() {
    replicas.close();
  }

  /** A finding of Ratis has 1.2 kB of state and 0.4 kB of progress. */
  @Test
  void storesMergeOfManyFindingsAndDeletesItsParts() throws Exception {
    String id = submitCampaign(listTasks(0));
    byte[] state = new byte[1_200 * FINDING_COUNT];
    new Random(1).nextBytes(state);
    List<FindingProgress> findings =
        IntStream.range(0, FINDING_COUNT)
            .mapToObj(
                index ->
                    new FindingProgress(
                        "id" + index, "safety", "m".repeat(380), "", 1, false, true))
            .toList();
    Completion completion =
        Completion.createMerge(
            worker.leaseTask(),
            new MergeResult(
                state,
                listTasks(1).tasks(),
                null,
                false,
                new CampaignProgress(0, 0, 0, 0, 0, 0, findings),
                null),
            part -> ledger.artifacts().saveArtifact(id, part));

    assertThat(worker.completeTasks(completion)).containsExactly(CompletionOutcome.STORED);
    assertThat(worker.completeTasks(completion)).containsExactly(CompletionOutcome.IGNORED);

    assertThat(getStatus(id).progress().findings().equals(findings)).isTrue();
    assertThat(TestReplicas.dumpRows(ledger.database())).noneMatch(row -> row.contains("artifact"));
    worker.completeTasks(createResult(worker.leaseTask(), 0));
    assertThat(ArtifactTable.computeHash(worker.runMerge(endCampaign()).state()))
        .isEqualTo(ArtifactTable.computeHash(state));
    assertThat(getStatus(id).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void failsOnlyTheMergeWhosePartsAreMissingMalformedOrTooLarge() {
    String id = submitCampaign(listTasks(0));
    String hash = ledger.artifacts().saveArtifact(id, new byte[] {1, 2, 3});
    for (List<String> hashes :
        List.of(List.of("missing"), List.of(hash), Collections.nCopies(100_000, hash))) {
      Lease lease = worker.leaseTask();
      assertThat(
              worker.completeTasks(new Completion(lease, null, null, null, 0, List.of(), hashes)))
          .containsExactly(CompletionOutcome.FAILED);
    }
    assertThat(getStatus(id).stopCause()).contains("give each coordinator a heap of over");
  }
}
