package io.crashpoint.task;

import org.jspecify.annotations.Nullable;

/**
 * A task that a merge adds to its campaign.
 *
 * @param search whether the end of the search drops it if it has not started, and otherwise asks it
 *     to stop. Every task of a series is a search task
 * @param avoidedTaskId a finished task whose worker must not run this one, unless no other can
 */
public record ListedTask(Task task, boolean search, @Nullable Long avoidedTaskId) {}
