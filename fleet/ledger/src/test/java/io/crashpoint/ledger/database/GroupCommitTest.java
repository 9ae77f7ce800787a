package io.crashpoint.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class GroupCommitTest {
  private final BlockingQueue<List<String>> startedGroups = new LinkedBlockingQueue<>();
  private final Semaphore commitPermits = new Semaphore(0);
  private final GroupCommit<String> commits = new GroupCommit<>(this::commitGroup, 10);

  @Test
  void answersEachCallerOnlyWithOutcomeOfItsOwnGroup() throws Exception {
    FutureTask<?> first = startCaller("first", 100);
    FutureTask<?> failing = startCaller("failing", 5);
    FutureTask<?> member = startCaller("member", 5);
    FutureTask<?> last = startCaller("last", 1);
    assertThat(startedGroups.take()).containsExactly("first");

    commitPermits.release();
    first.get();
    assertThat(startedGroups.take()).containsExactly("failing", "member");
    assertThat(member).isNotDone();

    commitPermits.release(2);
    assertThatThrownBy(failing::get).hasMessageContaining("the disk is full");
    assertThatThrownBy(member::get)
        .hasCauseInstanceOf(LedgerException.class)
        .hasMessageContaining("the disk is full");
    last.get();
    assertThat(startedGroups).containsExactly(List.of("last"));
  }

  @Test
  void skipsValueWhoseCallerHasLeftQueue() throws Exception {
    FutureTask<?> first = startCaller("first", 1);
    FutureTask<?> expired = startCaller("expired", 1);
    assertThatThrownBy(expired::get).hasCauseInstanceOf(LedgerException.class);
    FutureTask<?> last = startCaller("last", 1);
    commitPermits.release(2);
    first.get();
    last.get();
    assertThat(startedGroups).containsExactly(List.of("first"), List.of("last"));
  }

  private void commitGroup(List<String> group) {
    startedGroups.add(group);
    commitPermits.acquireUninterruptibly();
    if (group.contains("failing")) {
      throw new IllegalStateException("the disk is full");
    }
  }

  /** Returns once the caller waits, in the queue or in its commit. */
  private FutureTask<?> startCaller(String value, int byteCount) {
    FutureTask<?> call = new FutureTask<>(() -> commits.commitValue(value, byteCount), value);
    Thread thread = new Thread(call);
    thread.start();
    while (thread.getState() != Thread.State.WAITING
        && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.yield();
    }
    return call;
  }
}
