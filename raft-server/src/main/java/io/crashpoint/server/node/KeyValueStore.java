package io.crashpoint.server.node;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.StateMachine;
import io.crashpoint.server.config.MemoryLimits;
import io.crashpoint.target.Command;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.targets.raft.KeyValueAdapter;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The checker's state machine, with the results that real clients need. That state machine treats
 * an empty value as an absent key, so each stored value starts with its format version.
 */
final class KeyValueStore implements StateMachine {
  private static final byte VALUE_VERSION = 1;
  private static final int RESULT_HEADER_BYTES = 2 * Long.BYTES + 2;

  /** The heap that a log entry needs beside its command. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final KeyValueStateMachine stateMachine;
  private final KeyValueAdapter adapter;
  private final MemoryLimits limits;
  private final LongConsumer snapshotRequester;
  private long capturedIndex;
  private long commandBytes;
  private volatile StoreSize size = new StoreSize();

  /**
   * The log is held in memory, so {@code snapshotRequester} runs whenever it has grown by a
   * backlog. It gets the index of the last command in the previous capture, or 0.
   */
  KeyValueStore(
      long paddingBytes,
      MemoryLimits limits,
      Consumer<Event> recorder,
      LongConsumer snapshotRequester) {
    this.limits = limits;
    this.snapshotRequester = snapshotRequester;
    stateMachine = new KeyValueStateMachine(paddingBytes, recorder);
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

  boolean isFull() {
    return size.exceedsLimits(limits);
  }

  @Override
  public byte[] applyCommand(LogEntry.Command command) {
    commandBytes += command.payload().length + ENTRY_OVERHEAD_BYTES;
    if (commandBytes >= limits.getBacklogBytes()) {
      commandBytes = 0;
      snapshotRequester.accept(capturedIndex);
    }
    String key = Objects.requireNonNull(Command.decode(command.payload())).key();
    byte[] oldValue = stateMachine.getValue(key);
    if (!stateMachine.applyCommand(command.index(), command.payload())) {
      return encodeResult(false, oldValue);
    }
    size.replaceValue(key, oldValue, stateMachine.getValue(key));
    return encodeResult(true, null);
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return encodeResult(true, adapter.executeQuery(query));
  }

  @Override
  public SnapshotSource captureSnapshot() {
    io.crashpoint.target.SnapshotSource source = stateMachine.captureSnapshot();
    commandBytes = 0;
    capturedIndex = stateMachine.getDigest().lastCommandIndex();
    return source::readBytes;
  }

  @Override
  public SnapshotSink beginRestore(SnapshotMetadata metadata) {
    SnapshotSink sink = adapter.beginRestore(metadata);
    return new SnapshotSink() {
      @Override
      public void writeBytes(ByteBuffer buffer) throws IOException {
        sink.writeBytes(buffer);
      }

      @Override
      public void finishRestore() throws IOException {
        sink.finishRestore();
        StoreSize restoredSize = new StoreSize();
        stateMachine.forEachValue((key, value) -> restoredSize.replaceValue(key, null, value));
        size = restoredSize;
      }
    };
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
