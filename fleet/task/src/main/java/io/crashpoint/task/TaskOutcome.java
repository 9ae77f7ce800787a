package io.crashpoint.task;

/**
 * How a started task ended. Merges receive exactly one {@link Completed} or {@link Failed} for
 * each.
 */
public sealed interface TaskOutcome {
  Task task();

  /** The task has a result. */
  record Completed(Task task, byte[] summary) implements TaskOutcome {}

  /**
   * No attempt returned a result.
   *
   * @param lastStep the last argument of {@link TaskContext#startStep}; empty if it is unknown
   */
  record Failed(Task task, String message, String lastStep) implements TaskOutcome {}

  /**
   * A further result of a task that had failed or skipped a step, from a worker that had lost
   * contact.
   */
  record Late(Task task, byte[] summary) implements TaskOutcome {}

  /**
   * Two executions of a completed task had different digests.
   *
   * @param summary that of the second execution
   */
  record Conflict(Task task, byte[] summary) implements TaskOutcome {}
}
