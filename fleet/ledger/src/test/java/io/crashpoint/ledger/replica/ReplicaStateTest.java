package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.message.Codec;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.StateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicaStateTest {
  @TempDir private Path directory;
  private ReplicaState leader;
  private ReplicaState follower;

  @BeforeEach
  void createStates() throws Exception {
    leader = new ReplicaState(directory.resolve("leader"), () -> {});
    follower = new ReplicaState(directory.resolve("follower"), () -> {});
    List<ReplicaCommand> commands = prepareUpdate("CREATE TABLE item (content BLOB)");
    applyCommands(leader, commands);
    applyCommands(follower, commands);
  }

  @AfterEach
  void closeStates() throws SQLException, IOException {
    leader.closeConnection();
    follower.closeConnection();
  }

  private List<ReplicaCommand> prepareUpdate(String sql) throws SQLException {
    return leader
        .prepareTransaction(transaction -> transaction.executeUpdate(sql), new UpdateRecorder(null))
        .commands();
  }

  /** Returns whether the last of {@code commands} committed a transaction. */
  private static boolean applyCommands(ReplicaState state, List<ReplicaCommand> commands) {
    byte[] result = null;
    for (ReplicaCommand command : commands) {
      result = state.applyCommand(new LogEntry.Command(1, 1, Codec.encodeValue(command)));
    }
    return result.length > 0;
  }

  private static int countItems(ReplicaState state) throws SQLException {
    return state
        .prepareTransaction(
            transaction ->
                transaction.queryFirst("SELECT count(*) FROM item", row -> row.getInt(1)),
            new UpdateRecorder(null))
        .value()
        .orElseThrow();
  }

  private void restoreFollower(StateMachine.SnapshotSource source) throws IOException {
    StateMachine.SnapshotSink sink = follower.beginRestore(null);
    ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
    while (source.readBytes(buffer.clear()) >= 0) {
      sink.writeBytes(buffer.flip());
    }
    sink.finishRestore();
  }

  @Test
  void appliesOnlyFirstOfTwoTransactionsOnOneVersion() throws Exception {
    List<ReplicaCommand> abandoned = prepareUpdate("INSERT INTO item VALUES (1)");
    List<ReplicaCommand> open = prepareUpdate("INSERT INTO item VALUES (2), (3)");
    for (ReplicaState state : List.of(leader, follower)) {
      assertThat(applyCommands(state, abandoned)).isTrue();
      assertThat(applyCommands(state, open)).isFalse();
      assertThat(countItems(state)).isEqualTo(1);
    }
  }

  @Test
  void snapshotHoldsNeitherOpenTransactionNorLaterCommits() throws Exception {
    List<ReplicaCommand> open = prepareUpdate("INSERT INTO item VALUES (1)");
    StateMachine.SnapshotSource source = leader.captureSnapshot();
    applyCommands(leader, open);
    for (int count = 1; count < 100; count++) {
      applyCommands(leader, prepareUpdate("INSERT INTO item VALUES (zeroblob(50000))"));
    }
    restoreFollower(source);
    assertThat(countItems(leader)).isEqualTo(100);
    assertThat(countItems(follower)).isZero();
    assertThat(applyCommands(follower, open)).isTrue();
  }

  @Test
  void snapshotBetweenPartsHoldsEarlierParts() throws Exception {
    List<Object[]> rows = Collections.nCopies(100, new Object[] {new byte[50_000]});
    List<ReplicaCommand> parts =
        leader
            .prepareTransaction(
                transaction -> transaction.executeBatch("INSERT INTO item VALUES (?)", rows),
                new UpdateRecorder(null))
            .commands();
    assertThat(applyCommands(leader, parts.subList(0, 1))).isFalse();
    restoreFollower(leader.captureSnapshot());
    assertThat(applyCommands(follower, parts.subList(1, parts.size()))).isTrue();
    assertThat(countItems(follower)).isEqualTo(100);
  }

  @Test
  void stopsReplicaThatHasDiverged() throws Exception {
    applyCommands(follower, prepareUpdate("INSERT INTO item VALUES (1), (2)"));
    applyCommands(leader, prepareUpdate("INSERT INTO item VALUES (1)"));
    List<ReplicaCommand> commands = prepareUpdate("UPDATE item SET content = 3");
    assertThatThrownBy(() -> applyCommands(follower, commands))
        .rootCause()
        .hasMessageContaining("changed 2 rows, and 1 on the leader");
  }
}
