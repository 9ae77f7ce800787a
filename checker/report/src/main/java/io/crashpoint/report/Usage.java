package io.crashpoint.report;

/**
 * What a campaign cost.
 *
 * @param cpuSeconds of this process and the JVMs that confirmed findings, from their start
 * @param searchCpuSeconds of this process, from the first run to the end of the search
 * @param retriedRunCount tasks that a fleet handed out more than once
 */
public record Usage(
    double elapsedSeconds, double cpuSeconds, double searchCpuSeconds, long retriedRunCount) {}
