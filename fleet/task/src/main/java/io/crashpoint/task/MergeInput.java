package io.crashpoint.task;

import java.util.List;

/**
 * What one merge reads. A campaign has at most one merge open, which starts before any task. One is
 * due when outcomes wait or {@code searchEnded} has become true.
 *
 * @param state that of the previous merge
 * @param outcomes those that no earlier merge has read, in any order; the host bounds their number
 * @param searchEnded whether the time limit has passed, or a merge has ended the search
 * @param drained whether no task is open or can start, and no outcome follows these
 * @param elapsedMillis the time that has counted against the time limit
 * @param retriedTaskCount how many of the campaign's tasks were started more than once
 * @param cpuMillis the CPU time of the executor JVMs during all earlier attempts and merges
 * @param searchCpuMillis the part of {@code cpuMillis} for the tasks of the search
 */
public record MergeInput(
    byte[] state,
    List<TaskOutcome> outcomes,
    boolean searchEnded,
    boolean drained,
    long elapsedMillis,
    long retriedTaskCount,
    long cpuMillis,
    long searchCpuMillis) {}
