package io.crashpoint.task;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A new campaign.
 *
 * @param key equal for equal commands. While a campaign with this key is not reported or cancelled,
 *     a submission attaches to it
 * @param specification the argument of {@link TaskRunner.Factory#openCampaign}
 * @param artifactHashes what {@code specification} and {@code plan} name; they are already written
 * @param labels describe it in lists, in this order: its target, build, jar, configuration and seed
 * @param timeLimit of the search; only time in which a worker executes one of its tasks counts
 * @param heapBytesPerTask bounds how many of its tasks a worker executes at once
 * @param systemProperties those that the JVM of each of its tasks and merges is started with
 * @param plan the first state and tasks
 */
public record Submission(
    String key,
    byte[] specification,
    List<String> artifactHashes,
    Map<String, String> labels,
    int priority,
    @Nullable Duration timeLimit,
    long heapBytesPerTask,
    Map<String, String> systemProperties,
    MergeResult plan) {}
