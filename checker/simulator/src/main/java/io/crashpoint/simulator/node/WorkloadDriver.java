package io.crashpoint.simulator.node;

import io.crashpoint.target.internal.AttachedState;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives one {@link WorkloadState} the commands and snapshots that it does not include yet, and
 * observes it after each.
 */
public final class WorkloadDriver implements AttachedState {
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
      Operation operation, long expectedIndex, long appliedIndex, long digest)
      implements Observation {}

  private interface StateCall {
    void run(WorkloadState current) throws IOException;
  }

  private final Consumer<Observation> observer;
  private final Consumer<Throwable> failureHandler;

  /** Null before the state is open, and after it has failed. */
  private @Nullable WorkloadState state;

  private int lastSnapshotBytes;

  /** The {@code failureHandler} must end the incarnation, because a library could hide a throw. */
  public WorkloadDriver(Consumer<Observation> observer, Consumer<Throwable> failureHandler) {
    this.observer = observer;
    this.failureHandler = failureHandler;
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
  public byte[] captureSnapshot() {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    callState(
        current -> {
          new DataOutputStream(snapshot).writeLong(current.getAppliedIndex());
          current.writeSnapshot(snapshot);
        });
    lastSnapshotBytes = snapshot.size();
    return snapshot.toByteArray();
  }

  /** Returns the size of the latest result of {@link #captureSnapshot}, or 0. */
  public int getLastSnapshotBytes() {
    return lastSnapshotBytes;
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    callState(
        current -> {
          long index = ByteBuffer.wrap(snapshot).getLong();
          if (index > current.getAppliedIndex()) {
            current.restoreSnapshot(
                index, new ByteArrayInputStream(snapshot, Long.BYTES, snapshot.length));
            observeState(Operation.RESTORE, index, current);
          }
        });
  }

  private void observeState(Operation operation, long index, WorkloadState current)
      throws IOException {
    observer.accept(
        new StateReached(operation, index, current.getAppliedIndex(), current.computeDigest()));
  }

  private void callState(StateCall call) {
    try {
      if (state != null) {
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
    }
  }
}
