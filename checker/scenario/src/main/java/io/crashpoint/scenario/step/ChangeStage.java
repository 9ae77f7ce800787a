package io.crashpoint.scenario.step;

/** How far a voter change gets before the next step runs. */
public enum ChangeStage {
  REQUESTED,
  /**
   * The leader has appended an entry that changes the voters: the joint configuration, where the
   * library has one.
   */
  FIRST_APPENDED,
  /** That entry is committed. */
  FIRST_COMMITTED,
  /** The requested voters are committed. */
  COMMITTED
}
