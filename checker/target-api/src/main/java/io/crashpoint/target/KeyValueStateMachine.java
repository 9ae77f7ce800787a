package io.crashpoint.target;

import io.crashpoint.target.internal.AttachedState;
import io.crashpoint.target.internal.SharedValues;
import io.crashpoint.target.internal.SnapshotContent;
import io.crashpoint.target.internal.SnapshotPayload;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.StateDigest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that the harness gives every library. It reports each apply, snapshot and
 * restore as a fact, and never throws on wrong input: the model judges it. A call at which the
 * harness injects a failure has no effect.
 *
 * <p>With a {@link io.crashpoint.target.workload.Workload}, it passes each command to the
 * workload's state and carries that state in its snapshots, so every adapter runs every workload.
 */
public final class KeyValueStateMachine {
  private static final byte[] ABSENT = new byte[0];
  private static final int QUERY_RESULT_BYTES = 2 * Long.BYTES + 1;

  private final long snapshotBytes;
  private final Consumer<Event> recorder;
  private final Consumer<StateMachineCall> callListener;
  private final @Nullable AttachedState workload;

  /** With a workload, the digest after each command since the last capture or restore. */
  private final NavigableMap<Long, StateDigest> digestsByIndex = new TreeMap<>();

  private Map<String, byte[]> values = new LinkedHashMap<>();
  private StateDigest digest = StateDigest.EMPTY;
  private UnaryOperator<byte[]> valueInterner = UnaryOperator.identity();

  /** Creates an empty state machine whose snapshots are padded to {@code snapshotBytes}. */
  public KeyValueStateMachine(long snapshotBytes, Consumer<Event> recorder) {
    this(snapshotBytes, recorder, null, call -> {});
  }

  /**
   * Creates an empty state machine that also drives {@code workload}, unless that is null.
   *
   * @param callListener runs before each call has any effect, and throws to make it fail
   */
  public KeyValueStateMachine(
      long snapshotBytes,
      Consumer<Event> recorder,
      @Nullable AttachedState workload,
      Consumer<StateMachineCall> callListener) {
    this.callListener = callListener;
    this.workload = workload;
    this.snapshotBytes = snapshotBytes;
    this.recorder = recorder;
  }

  /** Stores each later value as the equal array that {@code sharedValues} has. For the harness. */
  public synchronized void setSharedValues(SharedValues sharedValues) {
    valueInterner = sharedValues::internValue;
  }

  /**
   * Applies the command in the entry at {@code index}; returns false if it was a compare-and-set
   * that did not match.
   */
  public boolean applyCommand(long index, byte[] commandBytes) {
    callListener.accept(StateMachineCall.APPLY);
    Command command = Command.decode(commandBytes);
    boolean successful = updateValues(index, commandBytes, command);
    // A workload's storage calls may suspend the thread, which must not hold the monitor then.
    if (workload != null && command != null) {
      workload.applyCommand(index, command.id(), command.value());
    }
    return successful;
  }

  private synchronized boolean updateValues(
      long index, byte[] commandBytes, @Nullable Command command) {
    long commandHash = Digests.hashCommand(commandBytes);
    long stateDigest = Digests.extendState(digest.digest(), commandHash);
    recorder.accept(new Event.Applied(index, commandHash, stateDigest));
    digest = new StateDigest(index, stateDigest, digest.intact());
    if (workload != null) {
      digestsByIndex.put(index, digest);
    }
    if (commandHash == Digests.CLEAR_COMMAND_HASH) {
      values.clear();
    }
    if (command == null) {
      return false;
    }
    if (command.operation() == Command.Operation.COMPARE_AND_SET
        && !Arrays.equals(values.getOrDefault(command.key(), ABSENT), command.expectedValue())) {
      return false;
    }
    if (command.operation() == Command.Operation.DELETE) {
      values.remove(command.key());
    } else {
      values.put(command.key(), valueInterner.apply(command.value()));
    }
    return true;
  }

  /** Returns the value of {@code key}, which must not be modified, or null if it is absent. */
  public synchronized byte @Nullable [] getValue(String key) {
    callListener.accept(StateMachineCall.QUERY);
    return values.get(key);
  }

  /** Returns the result of a read: the encoded {@link #getDigest}. */
  public synchronized byte[] executeQuery() {
    callListener.accept(StateMachineCall.QUERY);
    return ByteBuffer.allocate(QUERY_RESULT_BYTES)
        .putLong(digest.lastCommandIndex())
        .putLong(digest.digest())
        .put((byte) (digest.intact() ? 1 : 0))
        .array();
  }

  /**
   * Decodes a {@code result} of {@link #executeQuery}. Bytes of another length are no intact state.
   */
  public static StateDigest decodeQueryResult(byte[] result) {
    if (result.length != QUERY_RESULT_BYTES) {
      return new StateDigest(0, Digests.EMPTY_STATE, false);
    }
    ByteBuffer buffer = ByteBuffer.wrap(result);
    return new StateDigest(buffer.getLong(), buffer.getLong(), buffer.get() == 1);
  }

  /** Passes each key and its value, which must not be modified, to {@code action}. */
  public synchronized void forEachValue(BiConsumer<String, byte[]> action) {
    values.forEach(action);
  }

  /** Returns the size to which snapshots are padded. */
  public long getSnapshotBytes() {
    return snapshotBytes;
  }

  /** Returns the digest of all commands that this state includes. */
  public synchronized StateDigest getDigest() {
    return digest;
  }

  /** Captures the present state. Later commands do not change what the source returns. */
  public SnapshotSource captureSnapshot() {
    return captureState(AttachedState.APPLIED_INDEX);
  }

  /**
   * Captures a snapshot for a library that can save one below its applied index. It covers the
   * commands of {@link SnapshotSource#getState}: all of them, unless a workload has flushed fewer.
   */
  public SnapshotSource captureFlushedSnapshot() {
    return captureState(getFirstUncapturedIndex());
  }

  private synchronized long getFirstUncapturedIndex() {
    return digestsByIndex.isEmpty() ? AttachedState.APPLIED_INDEX : digestsByIndex.firstKey();
  }

  private SnapshotSource captureState(long minimumIndex) {
    callListener.accept(StateMachineCall.CAPTURE);
    AttachedState.Capture capture =
        workload == null ? null : workload.captureSnapshot(minimumIndex);
    synchronized (this) {
      Map.Entry<Long, StateDigest> covered =
          capture == null || minimumIndex == AttachedState.APPLIED_INDEX
              ? null
              : digestsByIndex.floorEntry(capture.coveredIndex());
      StateDigest captured = covered == null ? digest : covered.getValue();
      digestsByIndex.headMap(captured.lastCommandIndex(), true).clear();
      recorder.accept(new Event.SnapshotCaptured(captured));
      if (capture != null) {
        return new SnapshotSource(captured, () -> writeWorkload(captured, capture), callListener);
      }
      SnapshotSource.Content content = encodeContent(captured, values, new SnapshotPayload());
      return new SnapshotSource(captured, () -> content, callListener);
    }
  }

  private SnapshotSource.Content writeWorkload(StateDigest state, AttachedState.Capture capture) {
    SnapshotPayload payload = capture.writer().get();
    return encodeContent(state, Map.of(AttachedState.KEY, payload.createDescriptor()), payload);
  }

  private SnapshotSource.Content encodeContent(
      StateDigest state, Map<String, byte[]> stateValues, SnapshotPayload payload) {
    return new SnapshotSource.Content(
        new SnapshotContent(state, stateValues).encode(snapshotBytes, payload.getByteCount()),
        payload);
  }

  /**
   * Captures the state for a snapshot at {@code index}. If the command at {@code index} emptied the
   * state, the snapshot has zero bytes, which only {@link #beginRestore(long)} accepts.
   */
  public SnapshotSource captureSnapshot(long index) {
    SnapshotSource source = captureSnapshot();
    if (source.getState().equals(createClearedState(index))) {
      source.discardBytes();
    }
    return source;
  }

  /** Starts a restore. The state changes only in {@link SnapshotSink#finishRestore}. */
  public SnapshotSink beginRestore() {
    return new SnapshotSink(this, null, callListener);
  }

  /** Starts a restore of what {@link #captureSnapshot(long)} returned for {@code index}. */
  public SnapshotSink beginRestore(long index) {
    return new SnapshotSink(this, createClearedState(index), callListener);
  }

  private static StateDigest createClearedState(long index) {
    return new StateDigest(index, Digests.EMPTY_STATE, true);
  }

  boolean hasWorkload() {
    return workload != null;
  }

  void replaceState(SnapshotContent content, @Nullable SnapshotPayload payload, long byteCount) {
    synchronized (this) {
      recorder.accept(new Event.SnapshotRestored(content.digest(), byteCount));
      values = content.values();
      values.replaceAll((key, value) -> valueInterner.apply(value));
      digest = content.digest();
      digestsByIndex.clear();
    }
    if (workload != null && payload != null && content.digest().intact()) {
      workload.restoreSnapshot(payload.openStream());
    }
  }
}
