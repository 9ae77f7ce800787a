package io.crashpoint.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class ThrottledDatabaseTest {
  private final AtomicInteger startedCount = new AtomicInteger();
  private final Semaphore commits = new Semaphore(0);

  private final Database slowDatabase =
      new Database() {
        @Override
        public String getLockQuery() {
          return "SELECT 1";
        }

        @Override
        public int getConnectionCount() {
          return 8;
        }

        @Override
        public <T> T runTransaction(Work<T> work) {
          startedCount.incrementAndGet();
          commits.acquireUninterruptibly();
          return null;
        }

        @Override
        public void close() {}
      };

  @ParameterizedTest
  @CsvSource({"false, 6", "true, 1"})
  void leavesConnectionsAndLockToScheduler(boolean locked, int expectedCount) throws Exception {
    Database throttled = new ThrottledDatabase(slowDatabase);
    Runnable request =
        locked
            ? () -> throttled.runLockedTransaction(transaction -> 0)
            : () -> throttled.runTransaction(transaction -> 0);
    List<Thread> threads = Stream.generate(() -> new Thread(request)).limit(20).toList();
    threads.forEach(Thread::start);
    while (threads.stream()
                .filter(thread -> thread.getState() == Thread.State.TIMED_WAITING)
                .count()
            + startedCount.get()
        < threads.size()) {
      Thread.sleep(10);
    }
    assertThat(startedCount).hasValue(expectedCount);

    commits.release(threads.size());
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(startedCount).hasValue(threads.size());
  }
}
