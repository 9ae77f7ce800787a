package io.crashpoint.task;

/** A completed task with the input that it really had, from which it can be repeated. */
public record StoredTask(byte[] specification, Task task, TaskResult result) {}
