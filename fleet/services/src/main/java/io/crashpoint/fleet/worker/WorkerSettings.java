package io.crashpoint.fleet.worker;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a worker runs.
 *
 * @param directory holds the spool and the cached jars; workers on one machine may share it
 * @param threadCount the most tasks at once; a campaign with large snapshots gets fewer
 * @param memoryBytes that of the machine or container
 * @param runTimeout the wall-clock time after which the JVM is killed in one step of a task, such
 *     as a run
 * @param jvmOptions for the JVM that executes runs
 * @param acknowledgementLog the file that gets a line for each answered task, or null
 */
public record WorkerSettings(
    Path directory,
    int threadCount,
    long memoryBytes,
    Duration runTimeout,
    List<String> jvmOptions,
    @Nullable Path acknowledgementLog,
    TimingLog timingLog) {}
