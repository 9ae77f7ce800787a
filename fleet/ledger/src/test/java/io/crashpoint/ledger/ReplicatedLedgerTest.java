package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.replica.TestReplicas;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** Runs the ledger's tests on a replica, whose log must then rebuild the same rows. */
final class ReplicatedLedgerTest extends LedgerTest {
  private TestReplicas replicas;

  @Override
  Ledger createLedger(Path directory) throws Exception {
    replicas = new TestReplicas(directory, 1);
    replicas.getBackups().formatDirectories();
    Ledger created = Ledger.wrapDatabase(replicas.startMembers());
    created.migrateSchema();
    return created;
  }

  @AfterEach
  void replayLog() throws Exception {
    List<String> rows = TestReplicas.dumpRows(ledger.database());
    try (TestReplicas restarted = replicas) {
      restarted.close();
      assertThat(TestReplicas.dumpRows(restarted.startMembers())).isEqualTo(rows);
    }
  }
}
