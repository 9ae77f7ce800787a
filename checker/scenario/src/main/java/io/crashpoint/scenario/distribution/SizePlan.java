package io.crashpoint.scenario.distribution;

import io.crashpoint.scenario.setting.Settings;
import java.util.SortedMap;

/**
 * What is larger or longer than usual in one generated run.
 *
 * @param settings the run's settings, adjusted to the sizes
 * @param library the run's library settings, adjusted to the load
 * @param commandBytes the size of the large commands, or 0 for none
 * @param entryCount the number of commands of {@code commandBytes}, or else of small ones in a long
 *     series; 0 for none
 * @param underLoad whether the run ends with a catch-up under load
 * @param shortened whether the size is so large that the run has few other steps
 * @param singleSnapshot whether snapshots are so large that the run takes only one
 */
public record SizePlan(
    Settings settings,
    SortedMap<String, String> library,
    long commandBytes,
    long entryCount,
    boolean underLoad,
    boolean shortened,
    boolean singleSnapshot) {}
