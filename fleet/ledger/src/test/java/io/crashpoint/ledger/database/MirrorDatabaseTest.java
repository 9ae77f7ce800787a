package io.crashpoint.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

final class MirrorDatabaseTest {
  @Test
  void reportsDelayWhileCommitIsBlocked() throws Exception {
    CountDownLatch diskResponse = new CountDownLatch(1);
    Connection copy = SqliteDatabase.openConnection("jdbc:sqlite::memory:");
    Connection blockedCopy =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) -> {
                  diskResponse.await();
                  return method.invoke(copy, arguments);
                });
    try (Connection primary = SqliteDatabase.openConnection("jdbc:sqlite::memory:");
        MirrorDatabase mirror = new MirrorDatabase(blockedCopy)) {
      Transaction statements = mirror.createTransaction(primary, Transaction.Interceptor.NONE);
      statements.executeUpdate("BEGIN");
      statements.executeUpdate("COMMIT");
      mirror.recordCommit();
      Thread.sleep(20);
      long delayMillis = mirror.getCommitDelayMillis();
      diskResponse.countDown();

      assertThat(delayMillis).isPositive();
      assertThat(mirror.findDifference()).isEmpty();
      assertThat(mirror.getCommitDelayMillis()).isZero();
    }
  }
}
