package io.crashpoint.task;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** What a running task learns from its host, and tells it. Any thread may call it. */
public interface TaskContext {
  /** The context of a task that has no host. */
  TaskContext NONE =
      new TaskContext() {
        @Override
        public boolean isStopRequested() {
          return false;
        }

        @Override
        public void startStep(String description) {}
      };

  /**
   * Returns whether the task should return what it has. It becomes true for a search task when the
   * search ends, and for a task of a series also when its worker is needed elsewhere or leaves.
   */
  boolean isStopRequested();

  /**
   * Names the step that starts now, such as a run by its seed. Timeouts apply to one step. An empty
   * {@code description} says that the task cannot skip the step.
   */
  void startStep(String description);

  /** Reports that the current step advances, which restarts its timeout after the time limit. */
  default void reportProgress() {}

  /** Returns the time that the campaign has used of its time limit, or beyond it. */
  default Duration getCampaignTime() {
    return Duration.ZERO;
  }

  /**
   * Returns whether the host will drop the result, as after another attempt has finished. The task
   * should then end at once, since the host otherwise ends its JVM.
   */
  default boolean isAbandoned() {
    return false;
  }

  /** Called once before each run of a search; returns false if the task should end instead. */
  default boolean requestNextRun() {
    return !isStopRequested();
  }

  /** Returns the steps that the task should record as errors instead of executing them. */
  default List<FailedStep> listFailedSteps() {
    return List.of();
  }

  /**
   * Called before a task returns a result with errors or violations, which the machine may have
   * caused.
   *
   * @throws IOException if the machine has a fault, so that another one should repeat the task
   */
  default void checkMachine() throws IOException {}

  /**
   * Called before a task fails because this machine does not suit it, for {@code reason}.
   *
   * @throws IOException if another machine should repeat the task
   */
  default void rejectMachine(String reason) throws IOException {}
}
