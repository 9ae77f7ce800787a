package io.crashpoint.task;

/**
 * What a task returns.
 *
 * @param summary what the next merge reads, after which a fleet drops it
 * @param attachment stored for the client, and read by no merge; usually empty
 * @param digest equal for all executions of one input that were not stopped
 * @param stopped whether it ended early because of {@link TaskContext#isStopRequested}
 * @param runCount the runs that it made, of which {@code errorCount} were errors
 */
public record TaskResult(
    byte[] summary,
    byte[] attachment,
    long digest,
    boolean stopped,
    long runCount,
    long errorCount) {
  /** Creates the result of a task that made no run of a search. */
  public TaskResult(byte[] summary, byte[] attachment, long digest, boolean stopped) {
    this(summary, attachment, digest, stopped, 0, 0);
  }
}
