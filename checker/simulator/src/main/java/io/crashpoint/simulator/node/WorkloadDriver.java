package io.crashpoint.simulator.node;

import io.crashpoint.target.internal.AttachedState;
import io.crashpoint.target.workload.CapturedState;
import io.crashpoint.target.workload.DurableState;
import io.crashpoint.target.workload.StoreDigest;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives one {@link WorkloadState} the commands and snapshots that it does not include yet, and
 * observes it after each.
 *
 * <p>A snapshot is the applied index (long), for a {@link DurableState} the id of the disk that was
 * flushed (long), and the state's own bytes.
 */
public final class WorkloadDriver implements AttachedState {
  /** The id of a disk whose state is not judged, so that any snapshot may be restored on it. */
  public static final long UNTRACKED_DISK_ID = -1;

  /** What a state has just done. */
  public enum Operation {
    OPEN,
    APPLY,
    RESTORE
  }

  /** What the driver reports. */
  public sealed interface Observation {}

  /** A command is about to be applied. A crash in the apply may leave it in the state. */
  public record CommandGiven(long index, byte[] command) implements Observation {}

  /**
   * The state after an operation.
   *
   * @param expectedIndex the index of the command or the snapshot; {@code appliedIndex} for an open
   */
  public record StateReached(
      Operation operation,
      long expectedIndex,
      long appliedIndex,
      long digest,
      SortedMap<String, StoreDigest> stores)
      implements Observation {}

  /** A flush has returned, so no crash may lower the applied index below {@code index}. */
  public record FlushCompleted(long index) implements Observation {}

  /** A snapshot is about to be restored, which may discard the flushed state first. */
  public record RestoreStarted() implements Observation {}

  /** The library resumes after a flush through {@code snapshotIndex}, which the state lacks. */
  public record LocalSnapshotAhead(long snapshotIndex, long appliedIndex) implements Observation {}

  private interface StateCall {
    void run(WorkloadState current) throws IOException;
  }

  private final Consumer<Observation> observer;
  private final Consumer<Throwable> failureHandler;
  private final LongSupplier diskId;

  /** Null before the state is open, and after it has failed. */
  private @Nullable WorkloadState state;

  private int lastSnapshotBytes;
  private int runningCallCount;
  private boolean closed;

  /**
   * Creates a driver without a state.
   *
   * @param failureHandler must end the incarnation, because a library could hide a throw
   * @param diskId identifies the node's disk among all of the run; a replacement has another id
   */
  public WorkloadDriver(
      Consumer<Observation> observer, Consumer<Throwable> failureHandler, LongSupplier diskId) {
    this.observer = observer;
    this.failureHandler = failureHandler;
    this.diskId = diskId;
  }

  /** Opens the state of {@code workload} in the existing {@code directory}. */
  public void openState(Workload workload, Path directory) throws IOException {
    state = workload.openState(directory);
    callState(current -> observeState(Operation.OPEN, current.getAppliedIndex(), current));
  }

  @Override
  public void applyCommand(long index, byte[] command) {
    callState(
        current -> {
          if (index > current.getAppliedIndex()) {
            observer.accept(new CommandGiven(index, command));
            current.applyCommand(index, command.clone());
            observeState(Operation.APPLY, index, current);
          }
        });
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    AtomicReference<CapturedState> captured = new AtomicReference<>(output -> {});
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    callState(
        current -> {
          long index = current.getAppliedIndex();
          DataOutputStream header = new DataOutputStream(snapshot);
          header.writeLong(index);
          if (current instanceof DurableState durable) {
            header.writeLong(diskId.getAsLong());
            durable.flushState();
            observer.accept(new FlushCompleted(index));
          }
          captured.set(current.captureState());
        });
    return () -> {
      callState(current -> Objects.requireNonNull(captured.get()).writeSnapshot(snapshot));
      lastSnapshotBytes = snapshot.size();
      return snapshot.toByteArray();
    };
  }

  /** Returns the size of the latest snapshot that was written, or 0. */
  public int getLastSnapshotBytes() {
    return lastSnapshotBytes;
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    callState(
        current -> {
          ByteBuffer header = ByteBuffer.wrap(snapshot);
          long index = header.getLong();
          if (index <= current.getAppliedIndex()) {
            return;
          }
          if (current instanceof DurableState && isOwnDisk(header.getLong())) {
            state = null;
            observer.accept(new LocalSnapshotAhead(index, current.getAppliedIndex()));
          } else {
            observer.accept(new RestoreStarted());
            current.restoreSnapshot(
                index, new ByteArrayInputStream(snapshot, header.position(), header.remaining()));
            observeState(Operation.RESTORE, index, current);
          }
        });
  }

  private boolean isOwnDisk(long flushedDiskId) {
    return flushedDiskId != UNTRACKED_DISK_ID && flushedDiskId == diskId.getAsLong();
  }

  /**
   * Closes the state, unless a thread that outlived the library's stop is inside it. A later call
   * is a failure, because it could save a snapshot without the state.
   */
  public void closeState() throws IOException {
    closed = true;
    if (state != null && runningCallCount == 0) {
      state.closeState();
    }
  }

  private void observeState(Operation operation, long index, WorkloadState current)
      throws IOException {
    observer.accept(
        new StateReached(
            operation,
            index,
            current.getAppliedIndex(),
            current.computeDigest(),
            new TreeMap<>(current.computeStoreDigests())));
  }

  private void callState(StateCall call) {
    runningCallCount++;
    try {
      if (closed) {
        throw new IllegalStateException("the workload's state is closed");
      } else if (state != null) {
        call.run(state);
      }
    } catch (IOException | RuntimeException exception) {
      state = null;
      failureHandler.accept(exception);
    } catch (Error error) {
      state = null;
      failureHandler.accept(error);
      // A crash unwinds the library's stack with an Error.
      throw error;
    } finally {
      runningCallCount--;
    }
  }
}
