package io.crashpoint.target;

/** A call at which a real state machine can fail. */
public enum StateMachineCall {
  /** {@link KeyValueStateMachine#applyCommand}. */
  APPLY,
  /** {@link KeyValueStateMachine#executeQuery} and {@link KeyValueStateMachine#getValue}. */
  QUERY,
  /** {@link KeyValueStateMachine#captureSnapshot()}. */
  CAPTURE,
  /** Each read of a {@link SnapshotSource}. */
  SNAPSHOT_READ,
  /** {@link KeyValueStateMachine#beginRestore()}. */
  RESTORE_START,
  /** Each write to a {@link SnapshotSink}. */
  RESTORE_WRITE,
  /** {@link SnapshotSink#finishRestore}. */
  RESTORE_END
}
