package io.crashpoint.scenario.generation;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import java.util.List;
import java.util.Map;

/**
 * The settings of a swarm run: most faults and disturbances are off, and a few settings are
 * extreme. A fault that is always present hides the bugs that need its absence, such as a long
 * uptime or an undisturbed transfer. A setting that the profile gives keeps its own choices.
 */
public final class Swarm {
  /** A generated run whose seed has this bit is a swarm run. */
  public static final long SEED_BIT = 1L << 48;

  private static final int MAX_EXTREME_COUNT = 6;

  /** Any other setting is only switched off, if its simplest value is 0. */
  private static final Map<Setting<?>, String> EXTREME_VALUES =
      Map.ofEntries(
          Map.entry(Setting.CLIENTS, "16 32"),
          Map.entry(Setting.READ_PERCENT, "60 90"),
          Map.entry(Setting.VALUE_BYTES, "1 5000 9000"),
          Map.entry(Setting.SNAPSHOT_BYTES, "0 100KB"),
          Map.entry(Setting.SNAPSHOT_INTERVAL, "1 2 4"),
          Map.entry(Setting.DISK_STALL_PERCENT, "4 15"),
          Map.entry(Setting.DUPLICATE_PERCENT, "15 50"),
          Map.entry(Setting.REORDER_PERCENT, "15 50"),
          Map.entry(Setting.CRASHES, "12 30"),
          Map.entry(Setting.PROCESS_KILL_PERCENT, "80"),
          Map.entry(Setting.GROUP_CRASH_PERCENT, "60"),
          Map.entry(Setting.RECOVERY_CRASH_PERCENT, "80"),
          Map.entry(Setting.INSTALL_CRASH_PERCENT, "100"),
          Map.entry(Setting.IO_ERRORS, "8 20"),
          Map.entry(Setting.LOST_DISK_PERCENT, "100"),
          Map.entry(Setting.DISK_ROLLBACK_PERCENT, "100"),
          Map.entry(Setting.PARTITIONS, "4"),
          Map.entry(Setting.PAUSES, "5"),
          Map.entry(Setting.LEADER_CHANGES, "3 6"),
          Map.entry(Setting.INSTALLS, "3 5"),
          Map.entry(Setting.VOTER_CHANGES, "3 6"),
          Map.entry(Setting.SLOW_CALLS, "8 20"),
          Map.entry(Setting.CLEAN_STOPS, "2 5"),
          Map.entry(Setting.RECONFIGURATIONS, "2 4"),
          Map.entry(Setting.RESOURCE_LIMITS, "2 4"),
          Map.entry(Setting.CYCLE_PERCENT, "50"));

  private Swarm() {}

  /** Returns {@code drawn} with each setting in {@code free} off, extreme or unchanged. */
  static Settings drawSettings(Settings drawn, List<Setting<?>> free, long seed) {
    RandomStream random = new RandomStream(seed, "swarm", 0);
    long offPercent = random.drawBetween(20, 80);
    long extremeCount = random.drawBetween(1, MAX_EXTREME_COUNT);
    return Settings.create(
        setting -> {
          if (!free.contains(setting)) {
            return drawn.getValue(setting);
          }
          String extremes = EXTREME_VALUES.get(setting);
          if (extremes != null && random.nextInt(EXTREME_VALUES.size()) < extremeCount) {
            return setting.getType().parse(random.drawElement(List.of(extremes.split(" ", -1))));
          }
          return (hasOffValue(setting) && random.drawPercent(offPercent)
                  ? Settings.SIMPLEST
                  : drawn)
              .getValue(setting);
        });
  }

  private static boolean hasOffValue(Setting<?> setting) {
    return Settings.SIMPLEST.getValue(setting).equals(0L);
  }
}
