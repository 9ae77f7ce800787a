package io.crashpoint.scenario.generation;

import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a focused run: a short run with little traffic, which has either only the races of a
 * {@link RaceGenerator}, or one kind of fault that other runs seldom have. A setting that the
 * profile gives keeps its own choices.
 */
public record FocusedRun(Settings settings, int raceCount) {
  /** A generated run whose seed has this bit is focused, if its profile permits that. */
  public static final long SEED_BIT = 1L << 49;

  /** In {@code percent} of the focused runs, {@code setting} has {@code value}. */
  private record Topic(int percent, Setting<Long> setting, long value) {}

  private static final List<Topic> TOPICS =
      List.of(
          new Topic(12, Setting.LARGE_SIZE_PERCENT, 100),
          new Topic(12, Setting.CYCLE_PERCENT, 100),
          new Topic(6, Setting.LOAD_PERCENT, 100),
          new Topic(5, Setting.MAJORITY_PERCENT, 100),
          new Topic(1, Setting.STEADY_STATE_PERCENT, 100),
          new Topic(2, Setting.LEARNER_CHANGES, 2),
          new Topic(2, Setting.IDLE_PERCENT, 100),
          new Topic(10, Setting.DISK_ROLLBACK_PERCENT, 100),
          new Topic(3, Setting.LOST_DISK_PERCENT, 100),
          new Topic(3, Setting.REJOIN_PERCENT, 100),
          new Topic(2, Setting.CLEAN_STOPS, 4),
          new Topic(3, Setting.RECONFIGURATIONS, 3),
          new Topic(2, Setting.RESOURCE_LIMITS, 4));

  /** Any other input of the generator is off, except the {@link #CRASH_PROPERTIES}. */
  private static final Map<Setting<?>, List<Long>> CHOICES =
      Map.of(
          Setting.WRITES, List.of(2L, 6L),
          Setting.VOTERS,
              List.of(
                  1L, 2L, 3L, 3L, 3L, 3L, 3L, 3L, 3L, 3L, 3L, 3L, 3L, 3L, 3L, 4L, 4L, 5L, 5L, 5L,
                  5L),
          Setting.DISK_STALL_PERCENT, List.of(0L, 0L, 0L, 1L),
          Setting.CLOCK_SKEW_PERCENT, List.of(0L, 0L, 0L, 5L, 5L, 25L),
          Setting.LOSS_PERCENT, List.of(0L, 0L, 0L, 2L),
          Setting.LEADER_CHANGES, List.of(0L, 0L, 1L),
          Setting.STEADY_STATE_PERCENT, List.of(10L),
          Setting.CRASHES, List.of(0L, 0L, 1L, 2L));

  /** The templates of a topic include these faults only in a run that has them. */
  private static final Map<Setting<?>, List<Long>> TOPIC_CHOICES =
      Map.of(
          Setting.CRASHES, List.of(0L, 1L, 1L, 1L, 2L),
          Setting.WRITES, List.of(2L, 6L, 16L),
          Setting.IO_ERRORS, List.of(0L, 0L, 1L),
          Setting.VOTER_CHANGES, List.of(0L, 0L, 1L));

  private static final Set<Setting<?>> CRASH_PROPERTIES =
      Set.of(
          Setting.PROCESS_KILL_PERCENT,
          Setting.GROUP_CRASH_PERCENT,
          Setting.RECOVERY_CRASH_PERCENT);

  /**
   * Like random steps, races add faults beyond a profile's counts, so the same setting forbids
   * both.
   */
  public static boolean isPermitted(Profile profile) {
    return profile.isGenerated()
        && !profile.isFullSize()
        && Collections.max(profile.getChoices(Setting.RANDOM_STEPS)) > 0;
  }

  public static boolean isFocused(Profile profile, long seed) {
    return (seed & SEED_BIT) != 0 && isPermitted(profile);
  }

  /** Changes those of the {@code drawn} settings that are {@code free}. */
  static FocusedRun drawPlan(Settings drawn, List<Setting<?>> free, long seed) {
    RandomStream random = new RandomStream(seed, "focus", 0);
    Map<Setting<?>, List<Long>> choices = new HashMap<>(CHOICES);
    int raceCount = 3 + random.nextInt(3);
    Topic topic = drawTopic(random);
    if (topic != null && free.contains(topic.setting())) {
      choices.putAll(TOPIC_CHOICES);
      choices.put(topic.setting(), List.of(topic.value()));
      // A large snapshot matters only to a run that takes or installs one.
      raceCount = topic.setting() == Setting.LARGE_SIZE_PERCENT || random.drawPercent(30) ? 1 : 0;
    }
    Settings settings =
        Settings.create(
            setting -> {
              if (!free.contains(setting) || CRASH_PROPERTIES.contains(setting)) {
                return drawn.getValue(setting);
              }
              List<Long> values = choices.get(setting);
              return values != null
                  ? random.drawElement(values)
                  : (setting.isGeneratorInput() ? Settings.SIMPLEST : drawn).getValue(setting);
            });
    return new FocusedRun(settings, raceCount);
  }

  private static @Nullable Topic drawTopic(RandomStream random) {
    int remainingPercent = random.nextInt(100);
    for (Topic topic : TOPICS) {
      remainingPercent -= topic.percent();
      if (remainingPercent < 0) {
        return topic;
      }
    }
    return null;
  }
}
