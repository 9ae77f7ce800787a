package io.crashpoint.targets.raft;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.StateMachine;
import io.crashpoint.target.KeyValueStateMachine;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Presents the harness's state machine to the library. */
public final class KeyValueAdapter implements StateMachine {
  private static final byte[] ABSENT = new byte[0];

  private final KeyValueStateMachine stateMachine;

  public KeyValueAdapter(KeyValueStateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  /** Returns the index of the entry whose command produced {@code result}. */
  public static long getResultIndex(byte[] result) {
    return ByteBuffer.wrap(result).getLong();
  }

  /** Returns false if {@code result} is that of a compare-and-set that did not match. */
  public static boolean isResultSuccessful(byte[] result) {
    return result[Long.BYTES] != 0;
  }

  @Override
  public byte[] applyCommand(LogEntry.Command command) {
    boolean successful = stateMachine.applyCommand(command.index(), command.payload());
    return ByteBuffer.allocate(Long.BYTES + 1)
        .putLong(command.index())
        .put((byte) (successful ? 1 : 0))
        .array();
  }

  /** Returns the value of the key {@code query}; empty if it is absent. */
  @Override
  public byte[] executeQuery(byte[] query) {
    return Objects.requireNonNullElse(
        stateMachine.getValue(new String(query, StandardCharsets.UTF_8)), ABSENT);
  }

  @Override
  public StateMachine.SnapshotSource captureSnapshot() {
    return stateMachine.captureSnapshot()::readBytes;
  }

  @Override
  public StateMachine.SnapshotSink beginRestore(SnapshotMetadata metadata) {
    io.crashpoint.target.SnapshotSink sink = stateMachine.beginRestore();
    return new StateMachine.SnapshotSink() {
      @Override
      public void writeBytes(ByteBuffer buffer) {
        sink.writeBytes(buffer);
      }

      @Override
      public void finishRestore() {
        sink.finishRestore();
      }
    };
  }
}
