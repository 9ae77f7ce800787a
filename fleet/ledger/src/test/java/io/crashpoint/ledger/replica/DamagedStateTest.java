package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.SqliteDatabase;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.StateMachine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damages the SQLite files of a running replica. */
final class DamagedStateTest {
  private static final String CREATE_STATEMENT = "CREATE TABLE item (label TEXT, content BYTEA)";
  private static final byte[] CONTENT = "stored result".getBytes(StandardCharsets.UTF_8);

  @TempDir private Path directory;
  private ReplicaState state;
  private Path file;

  @BeforeEach
  void createState() throws Exception {
    state = new ReplicaState(directory.resolve("state"), () -> {});
    file = directory.resolve("state/ledger.db");
    executeUpdate(CREATE_STATEMENT);
    executeUpdate("INSERT INTO item VALUES ('first label', ?)", (Object) CONTENT);
    readSnapshot(state.captureSnapshot());
  }

  @AfterEach
  void closeState() throws Exception {
    state.closeConnection();
  }

  @Test
  void snapshotAndBackgroundVerificationFindDamageInEveryPage() throws Exception {
    for (long offset = 2000; offset < Files.size(file); offset += 4096) {
      flipBit(file, offset);
      assertThatThrownBy(() -> readSnapshot(state.captureSnapshot()))
          .hasStackTraceContaining("page " + (offset / 4096 + 1) + " of " + file + " is damaged");
      assertThatThrownBy(state::verifyNextPages).hasMessageContaining("is damaged");
      flipBit(file, offset);
    }
    state.verifyNextPages();
  }

  @Test
  void readReturnsNoDamagedValue() throws Exception {
    flipText(file, "stored result");
    dropPageCache();

    assertThatThrownBy(this::listContents)
        .hasMessageContaining("a stored value of 17 bytes is damaged");
  }

  /** The last three statements return no damaged value, but miss a row. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ledger.db | first label | SELECT label FROM item
          mirror.db | first label | SELECT label FROM item
          ledger.db | ABCD        | SELECT amount FROM counter
          ledger.db | first label | SELECT 1 FROM item WHERE label = 'first label'
          ledger.db | FIRST LABEL | SELECT 1 FROM item WHERE upper(label) = 'FIRST LABEL'
          ledger.db | ABCD        | DELETE FROM counter WHERE amount = 0x41424344
          """)
  void transactionOnDamagedTextOrNumberFails(String fileName, String text, String sql)
      throws Exception {
    executeUpdate("CREATE TABLE counter (amount BIGINT)");
    executeUpdate("CREATE INDEX item_by_label ON item (upper(label))");
    // SQLite stores this number as the big-endian bytes "ABCD".
    executeUpdate("INSERT INTO counter VALUES (?)", 0x41424344L);
    restoreSnapshot(readSnapshot(state.captureSnapshot()));
    flipText(file.resolveSibling(fileName), text);
    dropPageCache();

    assertThatThrownBy(
            () ->
                prepareWork(
                    transaction ->
                        sql.startsWith("SELECT")
                            ? transaction.queryRows(sql, row -> row.getString(1))
                            : transaction.executeUpdate(sql)))
        .hasMessageContaining("is damaged");
  }

  @Test
  void readOfDamagedWriteAheadLogFails() throws Exception {
    executeUpdate("INSERT INTO item VALUES ('second label', NULL)");
    flipText(Path.of(file + "-wal"), "second label");
    dropPageCache();

    assertThatThrownBy(
            () ->
                prepareWork(
                    transaction ->
                        transaction.queryRows("SELECT label FROM item", row -> row.getString(1))))
        .hasMessageContaining("is damaged");
  }

  /** A client would get the exception as the refusal of its request. */
  @Test
  void exceptionOfWorkIsReplacedOnlyIfItReadDamage() throws Exception {
    executeUpdate("INSERT INTO item VALUES ('second label', NULL)");
    readSnapshot(state.captureSnapshot());
    Database.Work<Object> work =
        transaction ->
            transaction.queryRows(
                "SELECT label FROM item",
                row -> {
                  throw new IllegalArgumentException(row.getString(1));
                });
    assertThatThrownBy(() -> prepareWork(work)).hasMessage("first label");
    assertThatThrownBy(() -> executeUpdate("DELETE FROM absent"))
        .hasMessageContaining("no such table");
    assertThat(listContents()).hasSize(2);

    flipText(file, "first label");
    dropPageCache();

    assertThatThrownBy(() -> prepareWork(work)).hasMessageContaining("is damaged");
  }

  /** Callers convert only this exception into a failure that a client retries. */
  @Test
  void transactionAfterCloseThrowsSqlException() throws Exception {
    state.closeConnection();

    assertThatThrownBy(this::listContents).isInstanceOf(SQLException.class);
  }

  @Test
  void installFindsDamageOfReceivedFile() throws Exception {
    byte[] snapshot = readSnapshot(state.captureSnapshot());
    StateMachine.SnapshotSink sink = state.beginRestore(null);
    for (int offset = 0; offset < snapshot.length; offset += 64) {
      sink.writeBytes(ByteBuffer.wrap(snapshot, offset, Math.min(64, snapshot.length - offset)));
    }
    flipText(Path.of(file + ".received"), "first label");

    assertThatThrownBy(sink::finishRestore).hasStackTraceContaining("differs from the installed");
  }

  @Test
  void updateOfDamagedPageDoesNotHideTheDamage() throws Exception {
    flipText(file, "first label");
    dropPageCache();
    executeUpdate("INSERT INTO item VALUES ('second label', NULL)");

    assertThatThrownBy(state::captureSnapshot).hasStackTraceContaining("is damaged");
  }

  @Test
  void checkpointFindsDamageInWriteAheadLog() throws Exception {
    executeUpdate("INSERT INTO item VALUES ('second label', NULL)");
    flipText(Path.of(file + "-wal"), "second label");

    assertThatThrownBy(state::captureSnapshot).hasStackTraceContaining("-wal is damaged");
  }

  @Test
  void growingShrinkingAndSpilledTransactionsAreNoDamage() throws Exception {
    for (int round = 0; round < 100; round++) {
      executeUpdate("INSERT INTO item VALUES ('large', ?)", (Object) new byte[600 * round]);
      if (round % 7 == 0) {
        executeUpdate("DELETE FROM item WHERE label = 'large' AND rowid % 3 = " + round % 3);
      }
      if (round % 40 == 0) {
        // Exceeds the page cache, so its frames reach the write-ahead log before the rollback.
        prepareWork(
            transaction ->
                transaction.executeUpdate("INSERT INTO item VALUES ('', zeroblob(70000000))"));
      }
      state.verifyNextPages();
    }
    List<byte[]> contents = listContents();

    restoreSnapshot(readSnapshot(state.captureSnapshot()));

    state.verifyStructure();
    assertThat(listContents()).containsExactlyElementsOf(contents);
  }

  @Test
  void installEndsOpenSnapshotWithoutError() throws Exception {
    byte[] installed = readSnapshot(state.captureSnapshot());
    StateMachine.SnapshotSource superseded = state.captureSnapshot();
    executeUpdate("DELETE FROM item");

    restoreSnapshot(installed);

    readSnapshot(superseded);
    assertThat(listContents()).containsExactly(CONTENT);
  }

  @Test
  void restoresSnapshotWithoutChecksums() throws Exception {
    Path earlierFile = directory.resolve("earlier.db");
    try (Connection connection = SqliteDatabase.openConnection("jdbc:sqlite:" + earlierFile);
        Statement statement = connection.createStatement()) {
      statement.execute(CREATE_STATEMENT);
      statement.execute("INSERT INTO item VALUES ('a', x'0102'), ('b', x''), ('c', NULL)");
    }
    byte[] content = Files.readAllBytes(earlierFile);

    restoreSnapshot(
        ByteBuffer.allocate(12 + content.length).putInt(1).putLong(7).put(content).array());
    restoreSnapshot(readSnapshot(state.captureSnapshot()));

    assertThat(listContents()).containsExactly(new byte[] {1, 2}, new byte[0], null);
  }

  /** POSIX locks exclude only other processes. */
  @Test
  void fileStaysLockedAfterSnapshot() throws Exception {
    Path program =
        Files.writeString(
            directory.resolve("LockProbe.java"),
            """
            class LockProbe {
              public static void main(String[] paths) throws Exception {
                var channel = new java.io.RandomAccessFile(paths[0], "rw").getChannel();
                System.out.print(channel.tryLock() == null ? "locked" : "unlocked");
              }
            }
            """);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

    Process probe = new ProcessBuilder(java, program.toString(), file.toString()).start();

    assertThat(probe.getInputStream()).hasContent("locked");
  }

  private <T> ReplicaState.Prepared<T> prepareWork(Database.Work<T> work) throws SQLException {
    return state.prepareTransaction(work, new UpdateRecorder(null));
  }

  private void executeUpdate(String sql, Object... parameters) throws SQLException {
    for (ReplicaCommand command :
        prepareWork(transaction -> transaction.executeUpdate(sql, parameters)).commands()) {
      state.applyCommand(new LogEntry.Command(1, 1, Codec.encodeValue(command)));
    }
  }

  private void dropPageCache() throws SQLException {
    prepareWork(transaction -> transaction.executeUpdate("PRAGMA shrink_memory"));
  }

  private List<byte[]> listContents() throws SQLException {
    return prepareWork(
            transaction ->
                transaction.queryRows(
                    "SELECT content FROM item ORDER BY rowid", row -> row.getBytes(1)))
        .value();
  }

  private static byte[] readSnapshot(StateMachine.SnapshotSource source) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    ByteBuffer buffer = ByteBuffer.allocate(1000);
    while (source.readBytes(buffer.clear()) >= 0) {
      content.write(buffer.array(), 0, buffer.position());
    }
    return content.toByteArray();
  }

  private void restoreSnapshot(byte[] content) throws IOException {
    StateMachine.SnapshotSink sink = state.beginRestore(null);
    sink.writeBytes(ByteBuffer.wrap(content));
    sink.finishRestore();
  }

  private static void flipText(Path path, String text) throws IOException {
    flipBit(path, Files.readString(path, StandardCharsets.ISO_8859_1).indexOf(text));
  }

  static void flipBit(Path path, long offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(path.toFile(), "rw")) {
      content.seek(offset);
      int value = content.read();
      content.seek(offset);
      content.write(value ^ 1);
    }
  }
}
