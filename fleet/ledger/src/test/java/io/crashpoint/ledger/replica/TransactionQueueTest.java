package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transactions that wait for a slow one on the only replica. */
final class TransactionQueueTest {
  @TempDir private Path directory;
  private TestReplicas replicas;
  private ReplicatedDatabase leader;

  @BeforeEach
  void startReplica() throws Exception {
    replicas = new TestReplicas(directory.resolve("cluster"), 1);
    replicas.getBackups().formatDirectories();
    leader = replicas.startMembers();
  }

  @AfterEach
  void stopReplica() {
    replicas.close();
  }

  /** Starts a transaction that waits for {@code release}, and returns its thread once it waits. */
  private Thread startBlockedTransaction(CompletableFuture<Integer> release) throws Exception {
    Thread thread = new Thread(() -> leader.runTransaction(transaction -> release.join()));
    thread.start();
    TestReplicas.waitUntil("the transaction is queued", () -> leader.getQueueProgress(thread) > 0);
    return thread;
  }

  @Test
  void queuedTransactionAdvancesWhenEarlierOneEnds() throws Exception {
    CompletableFuture<Integer> firstRelease = new CompletableFuture<>();
    CompletableFuture<Integer> secondRelease = new CompletableFuture<>();
    try {
      Thread first = startBlockedTransaction(firstRelease);
      TestReplicas.waitUntil("the first runs", () -> firstRelease.getNumberOfDependents() > 0);
      Thread second = startBlockedTransaction(secondRelease);
      long progress = leader.getQueueProgress(second);

      firstRelease.complete(0);

      TestReplicas.waitUntil("the second runs", () -> leader.getQueueProgress(second) > progress);
      first.join();
      assertThat(leader.getQueueProgress(first)).isZero();
      secondRelease.complete(0);
      second.join();
    } finally {
      firstRelease.complete(0);
      secondRelease.complete(0);
    }
  }

  /** The read should be answered without waiting for the other transaction. */
  @Test
  void readWaitsForQueuedTransactionBecauseOfOpenBug() throws Exception {
    CompletableFuture<Integer> release = new CompletableFuture<>();
    Thread blocked = startBlockedTransaction(release);
    TestReplicas.waitUntil("the transaction runs", () -> release.getNumberOfDependents() > 0);

    CompletableFuture<Integer> read =
        CompletableFuture.supplyAsync(() -> leader.runTransaction(transaction -> 1));
    Thread.sleep(200);
    boolean answered = read.isDone();
    release.complete(0);

    assertThat(answered).isFalse();
    assertThat(read.join()).isOne();
    blocked.join();
  }
}
