package io.crashpoint.task;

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

  /** Names the step that starts now, such as a run by its seed. Timeouts apply to one step. */
  void startStep(String description);
}
