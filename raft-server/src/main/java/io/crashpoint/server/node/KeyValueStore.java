package io.crashpoint.server.node;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.StateMachine;
import io.crashpoint.target.Command;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.targets.raft.KeyValueAdapter;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.StateDigest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The checker's state machine, with the results that real clients need. That state machine treats
 * an empty value as an absent key, so each stored value starts with its format version.
 */
final class KeyValueStore implements StateMachine {
  private static final byte VALUE_VERSION = 1;
  private static final int RESULT_HEADER_BYTES = 2 * Long.BYTES + 2;

  /** The retained log is held in memory, so large commands trigger a snapshot early. */
  private static final long SNAPSHOT_INTERVAL_BYTES = 64 << 20;

  private final KeyValueStateMachine stateMachine;
  private final KeyValueAdapter adapter;
  private final Runnable snapshotRequester;
  private long commandBytes;
  private volatile long snapshotBytes;

  KeyValueStore(long paddingBytes, Consumer<Event> recorder, Runnable snapshotRequester) {
    this.snapshotRequester = snapshotRequester;
    stateMachine =
        new KeyValueStateMachine(
            paddingBytes,
            event -> {
              if (event instanceof Event.SnapshotRestored restored) {
                snapshotBytes = restored.byteCount();
              }
              recorder.accept(event);
            });
    adapter = new KeyValueAdapter(stateMachine);
  }

  static byte[] encodeValue(byte @Nullable [] value) {
    return value == null
        ? new byte[0]
        : ByteBuffer.allocate(1 + value.length).put(VALUE_VERSION).put(value).array();
  }

  static KeyResult decodeResult(byte[] result) {
    ByteBuffer buffer = ByteBuffer.wrap(result);
    return new KeyResult(
        buffer.getLong(0),
        buffer.get(RESULT_HEADER_BYTES - 1) != 0,
        result.length == RESULT_HEADER_BYTES
            ? null
            : Arrays.copyOfRange(result, RESULT_HEADER_BYTES + 1, result.length));
  }

  /** Returns the state in which {@code result} was computed. */
  static StateDigest decodeDigest(byte[] result) {
    ByteBuffer buffer = ByteBuffer.wrap(result);
    return new StateDigest(buffer.getLong(), buffer.getLong(), buffer.get() != 0);
  }

  KeyValueStateMachine getStateMachine() {
    return stateMachine;
  }

  /** Returns the size of the snapshot that was last captured or restored. */
  long getSnapshotBytes() {
    return snapshotBytes;
  }

  @Override
  public byte[] applyCommand(LogEntry.Command command) {
    commandBytes += command.payload().length;
    if (commandBytes >= SNAPSHOT_INTERVAL_BYTES) {
      commandBytes = 0;
      snapshotRequester.run();
    }
    if (stateMachine.applyCommand(command.index(), command.payload())) {
      return encodeResult(true, null);
    }
    String key = Objects.requireNonNull(Command.decode(command.payload())).key();
    return encodeResult(false, stateMachine.getValue(key));
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return encodeResult(true, adapter.executeQuery(query));
  }

  @Override
  public SnapshotSource captureSnapshot() {
    io.crashpoint.target.SnapshotSource source = stateMachine.captureSnapshot();
    commandBytes = 0;
    snapshotBytes = source.getTotalBytes();
    return source::readBytes;
  }

  @Override
  public SnapshotSink beginRestore(SnapshotMetadata metadata) {
    return adapter.beginRestore(metadata);
  }

  private byte[] encodeResult(boolean successful, byte @Nullable [] storedValue) {
    byte[] value = Objects.requireNonNullElse(storedValue, new byte[0]);
    StateDigest digest = stateMachine.getDigest();
    return ByteBuffer.allocate(RESULT_HEADER_BYTES + value.length)
        .putLong(digest.lastCommandIndex())
        .putLong(digest.digest())
        .put((byte) (digest.intact() ? 1 : 0))
        .put((byte) (successful ? 1 : 0))
        .put(value)
        .array();
  }
}
