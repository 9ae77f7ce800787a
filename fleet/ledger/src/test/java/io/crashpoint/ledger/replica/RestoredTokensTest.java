package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.message.TeamToken;
import io.crashpoint.raft.admin.NodeDirectories;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore keeps the teams' tokens only if its source holds every revocation. */
final class RestoredTokensTest {
  @TempDir private Path directory;

  /** A {@code directoryCount} of 0 stands for a backup. */
  @ParameterizedTest
  @CsvSource({"0, 3, false, true", "1, 1, false, true", "2, 5, false, false", "2, 3, true, true"})
  void revokesTokensUnlessMajorityIsRestored(
      int directoryCount, int newMemberCount, boolean isSecondCatchingUp, boolean expectedRevoked)
      throws Exception {
    String hash = TeamTable.computeHash("token");
    Path archive = directory.resolve("backup.zip");
    try (TestReplicas source = new TestReplicas(directory.resolve("source"), 3);
        TestReplicas restored = new TestReplicas(directory.resolve("restored"), newMemberCount)) {
      source.getBackups().formatDirectories();
      ReplicatedDatabase leader = source.startMembers();
      Ledger ledger = Ledger.wrapDatabase(leader);
      ledger.migrateSchema();
      ledger.teams().createToken(new TeamToken.Request(hash, "payments", false));
      // Without the backup's snapshot, only the hard state names the voters.
      if (directoryCount == 0) {
        try (OutputStream output = Files.newOutputStream(archive)) {
          leader.writeBackup(output);
        }
      }
      int leaderId = leader.getMembership().memberId();
      source.close();
      if (isSecondCatchingUp) {
        NodeDirectories.markLost(
            source.getDirectory((leaderId + 1) % 3).resolve(ReplicatedDatabase.RAFT_DIRECTORY));
      }
      if (directoryCount == 0) {
        restored.getBackups().restoreArchive(archive);
      } else {
        restored
            .getBackups()
            .restoreDirectories(
                IntStream.range(0, directoryCount)
                    .mapToObj(index -> source.getDirectory((leaderId + index) % 3))
                    .toList());
      }
      assertThat(
              Ledger.wrapDatabase(restored.startMembers())
                  .teams()
                  .findToken(hash)
                  .orElseThrow()
                  .revoked())
          .isEqualTo(expectedRevoked);
    }
  }
}
