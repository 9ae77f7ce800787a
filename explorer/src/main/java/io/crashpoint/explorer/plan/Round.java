package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunTask;
import java.util.List;

/**
 * Runs that were planned together. A round may be empty.
 *
 * @param newKeys what this round adds to the {@link CoverageMap} of the round before
 */
public record Round(int index, List<RunTask> tasks, long[] newKeys) {}
