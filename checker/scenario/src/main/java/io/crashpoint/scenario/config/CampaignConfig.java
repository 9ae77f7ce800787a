package io.crashpoint.scenario.config;

import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.PhaseFilter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A parsed configuration file.
 *
 * @param text the file's content, from which {@link ConfigReader#parse} builds an equal
 *     configuration
 * @param target the target that the file names, or null
 * @param options the values that the file or the command line gives, each of its option's type
 * @param finding in a finding file, the recorded id, rule, seed, build, trace_digest and message;
 *     otherwise empty
 * @param corpus the seeds that run before any other, from the baseline
 */
public record CampaignConfig(
    String text,
    @Nullable String target,
    Map<Option<?>, Object> options,
    List<Profile> profiles,
    SortedMap<String, String> finding,
    Policy policy,
    List<String> corpus) {
  /** The version of the file format. */
  public static final int FORMAT_VERSION = 1;

  /** The largest run count, which stands for no limit. */
  static final long OPEN_END_RUN_COUNT = 1_000_000_000_000L;

  @SuppressWarnings("unchecked") // See options.
  public <T> T getValue(Option<T> option) {
    if (option == Option.RUNS && !options.containsKey(option) && getLong(Option.MIN_RUNS) > 0) {
      return (T) getValue(Option.MIN_RUNS);
    }
    return (T) options.getOrDefault(option, option.getDefaultValue());
  }

  public long getLong(Option<Long> option) {
    return getValue(option);
  }

  public int getInt(Option<Long> option) {
    return Math.toIntExact(getLong(option));
  }

  public boolean isEnabled(Option<Boolean> option) {
    return getValue(option);
  }

  public Strategy getStrategy() {
    return isSweep() ? Strategy.EXHAUSTIVE : getValue(Option.STRATEGY);
  }

  /**
   * Returns this configuration with as many runs as its time limit allows, unless it sets a run
   * count.
   */
  public CampaignConfig withOpenEnd() {
    return options.containsKey(Option.RUNS) ? this : withOption(Option.RUNS, OPEN_END_RUN_COUNT);
  }

  /** Returns whether only a time limit ends the campaign. */
  public boolean isOpenEnded() {
    return getLong(Option.RUNS) == OPEN_END_RUN_COUNT && !isSweep();
  }

  /** Returns the runs that a pass needs. */
  public long getRequiredRunCount() {
    return isOpenEnded() ? Math.max(1, getLong(Option.MIN_RUNS)) : getLong(Option.RUNS);
  }

  /**
   * Returns the full-size runs that a pass needs. A share does not apply to runs beyond min_runs.
   */
  public long computeRequiredFullSizeCount(long runCount) {
    long minRunCount = getLong(Option.MIN_RUNS);
    return policy
        .fullSizeRuns()
        .computeRunCount(isOpenEnded() && minRunCount > 0 ? minRunCount : runCount);
  }

  /** Returns whether a pass needs a run of each profile, as it does unless no file names them. */
  public boolean requiresEveryProfile() {
    return !text.equals(ConfigReader.DEFAULT_CAMPAIGN);
  }

  /** Returns whether the file scripts one run, as a finding file does. */
  public boolean isSingleScenario() {
    return profiles.size() == 1 && !isSweep() && profiles.get(0).steps() != null;
  }

  public Nodes getSweepNodes() {
    return getValue(Option.SWEEP_NODES);
  }

  public PhaseFilter getSweepPhase() {
    return getValue(Option.SWEEP_PHASE);
  }

  public boolean isSweep() {
    return !getSweepNodes().isEmpty();
  }

  /** Returns this configuration with {@code option} overridden; {@link #text} does not change. */
  public <T> CampaignConfig withOption(Option<T> option, T value) {
    Map<Option<?>, Object> changed = new LinkedHashMap<>(options);
    changed.put(option, value);
    return new CampaignConfig(text, target, changed, profiles, finding, policy, corpus);
  }

  public CampaignConfig withOption(Option<Long> option, long value) {
    return withOption(option, Long.valueOf(value));
  }

  /**
   * Returns this configuration with {@code option} overridden, unless {@code valueText} is null.
   */
  public <T> CampaignConfig withParsedOption(Option<T> option, @Nullable String valueText) {
    return valueText == null ? this : withOption(option, option.getType().parse(valueText));
  }

  /** Returns the text of each of {@link #options}, by its key. */
  public SortedMap<String, String> formatOptions() {
    SortedMap<String, String> texts = new TreeMap<>();
    options.keySet().forEach(option -> texts.put(option.getKey(), formatOption(option)));
    return texts;
  }

  private <T> String formatOption(Option<T> option) {
    return option.getType().format(getValue(option));
  }

  /**
   * Returns this configuration with {@code profile} as its only one; {@link #text} does not change.
   */
  public CampaignConfig withProfile(Profile profile) {
    return new CampaignConfig(text, target, options, List.of(profile), finding, policy, List.of());
  }

  /** Keeps only the library settings that {@code nameFilter} accepts; {@link #text} stays. */
  public CampaignConfig retainLibrarySettings(Predicate<String> nameFilter) {
    List<Profile> changed =
        profiles.stream().map(profile -> profile.retainLibrarySettings(nameFilter)).toList();
    return new CampaignConfig(text, target, options, changed, finding, policy, corpus);
  }

  public CampaignConfig withCorpus(List<String> seeds) {
    return new CampaignConfig(text, target, options, profiles, finding, policy, seeds);
  }

  /**
   * Returns {@code search.guided_percent} for {@code profile}. Unless it is given, only a script
   * has guided runs: elsewhere they find bugs at a third of the rate of fresh seeds, and only reach
   * more from each recovered state (journal/generator-shares.md).
   */
  public long getGuidedPercent(Profile profile) {
    return profile.steps() != null || options.containsKey(Option.GUIDED_PERCENT)
        ? getLong(Option.GUIDED_PERCENT)
        : 0;
  }
}
