package io.crashpoint.task;

/**
 * What a task returns.
 *
 * @param summary what the next merge reads
 * @param attachment stored for the client, and read by no merge; usually empty
 * @param digest equal for all executions of one input that were not stopped
 * @param stopped whether it ended early because of {@link TaskContext#isStopRequested}
 */
public record TaskResult(byte[] summary, byte[] attachment, long digest, boolean stopped) {}
