package io.crashpoint.scenario.distribution;

import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.RandomStream;
import java.util.List;
import java.util.Set;

/**
 * The settings of a swarm run: most faults and disturbances are off, and a few settings are
 * extreme. A fault that is always present hides the bugs that need its absence, such as a long
 * uptime or an undisturbed transfer. A setting that the profile gives keeps its own choices.
 */
public final class Swarm {
  private Swarm() {}

  /** Returns {@code drawn} with each setting in {@code free} off, extreme or unchanged. */
  public static Settings drawSettings(Settings drawn, Set<Setting<?>> free, long seed) {
    RandomStream random = new RandomStream(seed, "swarm", 0);
    int offPercent = random.drawElement(Distribution.SWARM_OFF_PERCENTS);
    int extremePercent = random.drawElement(Distribution.SWARM_EXTREME_PERCENTS);
    return Settings.create(
        setting -> {
          if (!free.contains(setting)) {
            return drawn.getValue(setting);
          }
          List<?> extremes = Distribution.listExtremes(setting);
          if (!extremes.isEmpty() && random.drawPercent(extremePercent)) {
            return random.drawElement(extremes);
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
