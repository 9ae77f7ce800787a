package io.crashpoint.task;

import java.io.IOException;

/** Executes the tasks and merges of one campaign. Many threads may share it. */
public interface TaskRunner extends AutoCloseable {
  /** Workers find the implementation with {@link java.util.ServiceLoader}, once for each JVM. */
  interface Factory {
    TaskRunner openCampaign(byte[] specification, ArtifactStore artifacts) throws IOException;
  }

  /** An exception fails this attempt. */
  TaskResult runTask(Task task, TaskContext context) throws IOException, InterruptedException;

  /** Returns an outcome or further tasks if {@code input} is drained. */
  MergeResult mergeOutcomes(MergeInput input) throws IOException, InterruptedException;

  /** Releases what is kept only for speed. The host calls this while tasks run. */
  default void releaseMemory() {}

  @Override
  void close() throws IOException;
}
