package io.crashpoint.task;

/**
 * A step that has ended the JVM of every attempt that executed it.
 *
 * @param description its argument of {@link TaskContext#startStep}
 */
public record FailedStep(String description, String message) {}
