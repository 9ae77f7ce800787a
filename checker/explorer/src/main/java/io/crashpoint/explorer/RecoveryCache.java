package io.crashpoint.explorer;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.explorer.SharedRecoveries.Recovery;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.run.NodeTime;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The recoveries of all tasks of a sweep in one process. An entry is a function of its key, so no
 * result depends on which task made it, or on whether it was evicted.
 */
public final class RecoveryCache {
  private static final int MAX_ENTRY_COUNT = 50_000;

  /** A recovery starts at the next multiple of this time, as after a longer downtime. */
  private static final long START_INTERVAL_MICROS = 60_000_000;

  private record TimedKey(SharedRecoveries.Key key, List<Step> steps, NodeTime startTime) {}

  /** In the order of use. */
  private final Map<TimedKey, SoftReference<Recovery>> recoveriesByKey =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /**
   * Returns the recovery of {@code image} that {@code recoverer} gives for a start time after
   * {@code earliestTime}. A disk without a {@code key} is not cached. {@code steps} determine the
   * timeouts.
   */
  public Recovery findRecovery(
      SharedRecoveries.@Nullable Key key,
      DiskImage image,
      List<Step> steps,
      NodeTime earliestTime,
      Function<NodeTime, Recovery> recoverer) {
    if (key == null) {
      return recoverer.apply(earliestTime);
    }
    NodeTime startTime =
        new NodeTime(
            earliestTime.incarnationNumber(),
            (earliestTime.virtualMicros() / START_INTERVAL_MICROS + 1) * START_INTERVAL_MICROS,
            earliestTime.wallClockOffsetMillis());
    TimedKey timedKey = new TimedKey(key, steps, startTime);
    Recovery recovery = getEntry(timedKey);
    if (recovery == null || !image.matches(recovery.modificationTimes())) {
      recovery = recoverer.apply(startTime);
      putEntry(timedKey, recovery);
    }
    return recovery;
  }

  private synchronized @Nullable Recovery getEntry(TimedKey key) {
    SoftReference<Recovery> entry = recoveriesByKey.get(key);
    return entry == null ? null : entry.get();
  }

  private synchronized void putEntry(TimedKey key, Recovery recovery) {
    recoveriesByKey.put(key, new SoftReference<>(recovery));
    if (recoveriesByKey.size() > MAX_ENTRY_COUNT) {
      recoveriesByKey.remove(recoveriesByKey.keySet().iterator().next());
    }
  }
}
