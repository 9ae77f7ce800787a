package io.crashpoint.simulator.application;

import io.crashpoint.sandbox.concurrent.MonitorCalls;
import io.crashpoint.simulator.application.Observation.Operation;
import io.crashpoint.simulator.application.Observation.StateReached;
import io.crashpoint.target.internal.AttachedState;
import io.crashpoint.target.internal.SnapshotPayload;
import io.crashpoint.target.workload.CapturedState;
import io.crashpoint.target.workload.CheckpointState;
import io.crashpoint.target.workload.DurableState;
import io.crashpoint.target.workload.ServiceState;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives one {@link WorkloadState} the commands and snapshots that it does not include yet, and
 * observes it after each. Only the writing of a captured state overlaps another call.
 *
 * <p>A snapshot is two longs and the state's own bytes: the applied index, and the index through
 * which the log may be compacted. Nothing in it names its node, since a library may download the
 * parts of one snapshot from several.
 */
public final class WorkloadDriver implements AttachedState {
  private static final String CHECKPOINT_DIRECTORY = KEY + "-checkpoints";

  private interface StateCall {
    void run(WorkloadState current) throws IOException;
  }

  private record PendingQuery(long callId, Bytes query, long minimumIndex) {}

  private final List<PendingQuery> pendingQueries = new ArrayList<>();
  private final Consumer<Observation> observer;
  private final Consumer<Throwable> failureHandler;
  private final RepeatedQueries repeatedQueries = new RepeatedQueries();

  /** Null before the state is open, and after it has failed. */
  private @Nullable WorkloadState state;

  private @Nullable CheckpointFiles checkpoints;
  private long lastSnapshotBytes;
  private boolean storeAhead;
  private boolean closed;

  /**
   * Creates a driver without a state.
   *
   * @param failureHandler must end the incarnation, because a library could hide a throw
   */
  public WorkloadDriver(Consumer<Observation> observer, Consumer<Throwable> failureHandler) {
    this.observer = observer;
    this.failureHandler = failureHandler;
  }

  /** Returns whether {@code path}, relative to a replica's directory, belongs to its workload. */
  public static boolean isWorkloadPath(String path) {
    int end = path.indexOf('/');
    String directory = end < 0 ? path : path.substring(0, end);
    return directory.equals(KEY) || directory.startsWith(KEY + "-");
  }

  /**
   * Opens the state of {@code workload} below {@code dataDirectory}.
   *
   * @param namePersister makes a directory's name durable. A sync of its parent would also save the
   *     library's unsynced names
   */
  public void openState(Workload workload, Path dataDirectory, Consumer<Path> namePersister)
      throws IOException {
    Path directory = Files.createDirectories(dataDirectory.resolve(KEY));
    namePersister.accept(directory);
    state = workload.openState(directory);
    if (state instanceof CheckpointState files) {
      Path checkpointDirectory =
          Files.createDirectories(dataDirectory.resolve(CHECKPOINT_DIRECTORY));
      namePersister.accept(checkpointDirectory);
      checkpoints = new CheckpointFiles(files, checkpointDirectory);
    }
    callExclusively(
        current -> observeState(Operation.OPEN, current.getAppliedIndex(), null, current));
  }

  @Override
  public void applyCommand(long index, long callId, byte[] command) {
    callExclusively(
        current -> {
          if (index <= current.getAppliedIndex()) {
            return;
          }
          observer.accept(new Observation.CommandGiven(index, callId, new Bytes(command)));
          Bytes result = null;
          if (current instanceof ServiceState service) {
            result = new Bytes(service.executeCommand(index, command.clone()));
          } else {
            current.applyCommand(index, command.clone());
          }
          // A store that already included the command cannot repeat its result.
          observeState(Operation.APPLY, index, storeAhead ? null : result, current);
        });
  }

  /** Answers {@code query} once the state has {@code minimumIndex} and no store ahead. */
  public void executeQuery(long callId, Bytes query, long minimumIndex) {
    if (closed) {
      return;
    }
    callExclusively(
        current -> {
          pendingQueries.add(new PendingQuery(callId, query, minimumIndex));
          if (!storeAhead && current instanceof ServiceState service) {
            executePendingQueries(service, current.getAppliedIndex());
            observeGoals(current);
          }
        });
  }

  private void executePendingQueries(ServiceState service, long index) throws IOException {
    for (Iterator<PendingQuery> iterator = pendingQueries.iterator(); iterator.hasNext(); ) {
      PendingQuery pending = iterator.next();
      if (index >= pending.minimumIndex()) {
        iterator.remove();
        Bytes result = new Bytes(service.executeQuery(pending.query().toArray()));
        observer.accept(new Observation.QueryAnswered(pending.callId(), index, result));
      }
    }
  }

  /** Executes {@code query} after a later apply or restore that has {@code minimumIndex}. */
  public void repeatQuery(Bytes query, long minimumIndex) {
    repeatedQueries.addQuery(query, minimumIndex);
  }

  @Override
  public Capture captureSnapshot(long minimumIndex) {
    PendingSnapshot snapshot = new PendingSnapshot();
    callExclusively(current -> snapshot.captureState(current, minimumIndex));
    return new Capture(snapshot.coveredIndex, snapshot::writePayload);
  }

  /** A snapshot between its capture and its write. It stays empty if the state fails. */
  private final class PendingSnapshot {
    private final SnapshotPayload payload = new SnapshotPayload();
    private CapturedState captured = output -> {};
    private long coveredIndex = APPLIED_INDEX;

    void captureState(WorkloadState current, long minimumIndex) throws IOException {
      long appliedIndex = current.getAppliedIndex();
      coveredIndex = appliedIndex;
      if (current instanceof DurableState durable) {
        coveredIndex = flushState(durable, appliedIndex, minimumIndex);
        observer.accept(new Observation.FlushCompleted(coveredIndex));
      }
      DataOutputStream header = new DataOutputStream(payload);
      header.writeLong(appliedIndex);
      header.writeLong(coveredIndex);
      captured = checkpoints == null ? current.captureState() : checkpoints.createCheckpoint();
    }

    SnapshotPayload writePayload() {
      callState(current -> captured.writeSnapshot(payload));
      lastSnapshotBytes = payload.getByteCount();
      observer.accept(new Observation.SnapshotWritten(lastSnapshotBytes));
      return payload;
    }
  }

  /** Returns the flushed index. Each snapshot must advance, or a log could grow without a bound. */
  private static long flushState(DurableState durable, long appliedIndex, long minimumIndex)
      throws IOException {
    if (minimumIndex != APPLIED_INDEX) {
      long flushedIndex = Math.min(durable.flushPrefix(), appliedIndex);
      if (flushedIndex >= minimumIndex) {
        return flushedIndex;
      }
    }
    durable.flushState();
    return appliedIndex;
  }

  /** Returns the size of the latest snapshot that was written, or 0. */
  public long getLastSnapshotBytes() {
    return lastSnapshotBytes;
  }

  @Override
  public void restoreSnapshot(InputStream snapshot) {
    callExclusively(
        current -> {
          DataInputStream header = new DataInputStream(snapshot);
          long index = header.readLong();
          long coveredIndex = header.readLong();
          long appliedIndex = current.getAppliedIndex();
          if (appliedIndex >= coveredIndex) {
            return;
          }
          observer.accept(new Observation.RestoreStarted(coveredIndex, appliedIndex));
          if (checkpoints == null) {
            current.restoreSnapshot(index, snapshot);
          } else {
            checkpoints.restoreCheckpoint(index, snapshot);
          }
          observeState(Operation.RESTORE, index, null, current);
        });
  }

  /**
   * Closes the state, after the call of any thread that outlived the library's stop. A later call
   * is a failure, because it could save a snapshot without the state.
   */
  public void closeState() throws IOException {
    MonitorCalls.enterMonitor(this);
    try {
      closed = true;
      if (state != null) {
        state.closeState();
      }
    } finally {
      MonitorCalls.exitMonitorUnlessKilled(this);
    }
  }

  private void observeState(
      Operation operation, long index, @Nullable Bytes result, WorkloadState current)
      throws IOException {
    StateReached reached =
        new StateReached(
            operation,
            index,
            current.getAppliedIndex(),
            current.computeDigest(),
            new TreeMap<>(current.computeStoreDigests()),
            result);
    observer.accept(reached);
    storeAhead = reached.getHighestIndex() > index;
    if (!storeAhead) {
      try {
        current.checkInvariants();
      } catch (AssertionError error) {
        observer.accept(new Observation.InvariantViolated(error));
      }
      if (current instanceof ServiceState service) {
        executePendingQueries(service, index);
        executeRepeatedQueries(service, index, operation == Operation.RESTORE);
      }
    }
    observeGoals(current);
  }

  private void executeRepeatedQueries(ServiceState service, long index, boolean isRestored)
      throws IOException {
    for (Bytes query : repeatedQueries.takeDueQueries(index, isRestored)) {
      Bytes result = new Bytes(service.executeQuery(query.toArray()));
      observer.accept(new Observation.QueryRepeated(query, index, result, isRestored));
    }
  }

  private void observeGoals(WorkloadState current) {
    Set<String> names = current.getReachedSituations();
    if (!names.isEmpty()) {
      observer.accept(new Observation.GoalsReached(Set.copyOf(names)));
    }
  }

  /** A storage call may suspend a simulated thread, so this takes a simulated monitor. */
  private void callExclusively(StateCall call) {
    MonitorCalls.enterMonitor(this);
    try {
      callState(call);
    } finally {
      MonitorCalls.exitMonitorUnlessKilled(this);
    }
  }

  private void callState(StateCall call) {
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
    }
  }
}
