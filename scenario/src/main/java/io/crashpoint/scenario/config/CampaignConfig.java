package io.crashpoint.scenario.config;

import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.PhaseFilter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A parsed configuration file.
 *
 * @param text the file's content, from which {@link ConfigReader#parse} builds an equal
 *     configuration
 * @param target the target that the file names, or null
 * @param options the options that the file or the command line gives
 * @param finding in a finding file, the recorded id, rule, seed, build, trace_digest and message;
 *     otherwise empty
 * @param corpus the seeds that run before any other, from the baseline
 */
public record CampaignConfig(
    String text,
    @Nullable String target,
    SortedMap<Option, Long> options,
    List<Profile> profiles,
    SortedMap<String, String> finding,
    Policy policy,
    List<String> corpus) {
  /** The version of the file format. */
  public static final int FORMAT_VERSION = 1;

  /** The largest run count, which stands for no limit. */
  static final long OPEN_END_RUN_COUNT = 1_000_000_000;

  public long getLong(Option option) {
    if (option == Option.RUNS && !options.containsKey(option) && isEnabled(Option.MIN_RUNS)) {
      return getLong(Option.MIN_RUNS);
    }
    return options.getOrDefault(option, option.getDefaultValue());
  }

  public int getInt(Option option) {
    return Math.toIntExact(getLong(option));
  }

  public boolean isEnabled(Option option) {
    return getLong(option) != 0;
  }

  public Strategy getStrategy() {
    return isSweep() ? Strategy.EXHAUSTIVE : Strategy.values()[getInt(Option.STRATEGY)];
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

  /** Returns whether the file scripts one run, as a finding file does. */
  public boolean isSingleScenario() {
    return profiles.size() == 1 && !isSweep() && profiles.get(0).steps() != null;
  }

  public Nodes getSweepNodes() {
    return Nodes.decode(getLong(Option.SWEEP_NODES));
  }

  public PhaseFilter getSweepPhase() {
    return PhaseFilter.values()[getInt(Option.SWEEP_PHASE)];
  }

  public boolean isSweep() {
    return isEnabled(Option.SWEEP_NODES);
  }

  /** Returns this configuration with {@code option} overridden; {@link #text} does not change. */
  public CampaignConfig withOption(Option option, long value) {
    SortedMap<Option, Long> changed = new TreeMap<>(options);
    changed.put(option, value);
    return new CampaignConfig(text, target, changed, profiles, finding, policy, corpus);
  }

  /**
   * Returns this configuration with {@code profile} as its only one; {@link #text} does not change.
   */
  public CampaignConfig withProfile(Profile profile) {
    return new CampaignConfig(text, target, options, List.of(profile), finding, policy, List.of());
  }

  public CampaignConfig withCorpus(List<String> seeds) {
    return new CampaignConfig(text, target, options, profiles, finding, policy, seeds);
  }
}
