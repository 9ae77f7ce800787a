package io.crashpoint.task;

import org.jspecify.annotations.Nullable;

/**
 * A finished task with the input that it really had, from which it can be repeated.
 *
 * @param result null if the task failed. It has a summary only if a release up to 0.4.0 stored it
 */
public record StoredTask(byte[] specification, Task task, @Nullable TaskResult result) {}
