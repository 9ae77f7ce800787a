package io.crashpoint.target;

import io.crashpoint.target.optional.BackupSource;
import io.crashpoint.target.optional.CleanStop;
import io.crashpoint.target.optional.MembershipOperations;
import io.crashpoint.target.optional.MessageReceiver;

/**
 * One replica in one incarnation of a node. Only {@link #proposeCommand} is required. Any method
 * may be called at any time, during recovery too; the library decides what to refuse. Each call is
 * made as a task of {@link NodeEnvironment#getProtocolExecutor}.
 */
public interface TargetNode extends MessageReceiver, MembershipOperations, CleanStop, BackupSource {
  /**
   * Proposes {@code command}; {@code callback} succeeds, with the entry's index, when the library
   * reports it saved.
   */
  void proposeCommand(byte[] command, OperationCallback callback);

  /**
   * Starts a linearizable read. If the library executes queries, the query calls {@link
   * KeyValueStateMachine#executeQuery}, and the library's result goes to {@link
   * OperationCallback#onQueryResult}. If it only grants a read, {@code callback} succeeds, with any
   * index, when the state machine may be read.
   */
  default void requestRead(OperationCallback callback) {
    callback.onFailure();
  }

  /**
   * Asks for a snapshot of the applied state, followed by log compaction. The request may be
   * ignored.
   */
  default void requestSnapshot() {}

  /** Releases native resources after a crash. It must not touch the data directory. */
  default void releaseResources() {}
}
