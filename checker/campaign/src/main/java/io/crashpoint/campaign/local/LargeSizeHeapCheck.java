package io.crashpoint.campaign.local;

import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.setting.TrafficSettings;

/**
 * Refuses a heap that the rare large sizes of generated runs exhaust (journal/input-spellings.md).
 */
final class LargeSizeHeapCheck {
  private static final long MIN_HEAP_BYTES = 768L << 20;

  /** About one run in 2,500 needs that heap, so a shorter campaign seldom has one. */
  private static final long MIN_RUN_COUNT = 500;

  private LargeSizeHeapCheck() {}

  static void checkHeap(CampaignConfig config, long heapBytes) {
    if (heapBytes < MIN_HEAP_BYTES
        && config.getLong(Option.RUNS) >= MIN_RUN_COUNT
        && config.profiles().stream().anyMatch(LargeSizeHeapCheck::mayDrawLargeSize)) {
      throw new ConfigException(
          "the campaign's largest runs need a heap of %s MiB, but this JVM has %s MiB; give it -Xmx2g in JAVA_OPTS or in Surefire's argLine, or set maxHeapSize = '2g' in Gradle's test task"
              .formatted(MIN_HEAP_BYTES >> 20, heapBytes >> 20));
    }
  }

  private static boolean mayDrawLargeSize(Profile profile) {
    return profile.isGenerated()
        && !profile.isFullSize()
        && (!profile.choices().containsKey(TrafficSettings.LARGE_SIZE_PERCENT)
            || profile.getChoices(TrafficSettings.LARGE_SIZE_PERCENT).stream()
                .anyMatch(percent -> percent > 0));
  }
}
