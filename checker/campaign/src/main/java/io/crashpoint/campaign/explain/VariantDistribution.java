package io.crashpoint.campaign.explain;

import io.crashpoint.report.explain.FailureRate;
import io.crashpoint.sandbox.threads.SimulationThreads;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.SwitchFilter;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.triage.shrink.FailingRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Learns which values of some settings make a finding recur often, by Thompson sampling of each
 * setting. Every trial varies all settings, so that each failure teaches something about each.
 */
final class VariantDistribution {
  /** Below this failure rate, the scenario's own settings do not suffice. */
  private static final double SUFFICIENT_SHARE = 0.25;

  private static final String REPETITION_KEY = "repetitions of the steps";
  private static final int OWN_SETTINGS_RUN_COUNT = 16;
  private static final int MAX_FAILURE_COUNT = 60;

  /** One value of a setting, and the trials that had it. */
  private static final class Choice {
    final UnaryOperator<Scenario> change;
    int failureCount;
    double cpuNanos;

    Choice(UnaryOperator<Scenario> change) {
      this.change = change;
    }
  }

  private final FailingRun run;
  private final SortedMap<String, List<Choice>> choicesByKey = new TreeMap<>();
  private final RandomStream random = new RandomStream(0, "variant-distribution", 0);
  private FailureRate ownRate = FailureRate.EMPTY;
  private FailureRate variedRate = FailureRate.EMPTY;
  private double variedCpuNanos;
  private boolean isFixed;

  /** Shrinking has made {@code run} from {@code original}, perhaps at a lower failure rate. */
  VariantDistribution(FailingRun run, Scenario original) {
    this.run = run;
    Scenario scenario = run.getScenario();
    addChoices(EnvironmentSettings.NETWORK_DELAY, "200us", "1ms", "8ms", "30ms");
    addChoices(EnvironmentSettings.DISK_LATENCY, "200us", "10ms", "40ms");
    addChoices(EnvironmentSettings.LOSS_PPM, "10", "30");
    addChoices(EnvironmentSettings.REORDER_PPM, "30");
    addChoices(EnvironmentSettings.DISK_STALL_PPM, "10");
    addChoices(TrafficSettings.CLIENTS, "8");
    for (Setting<?> setting : Settings.listSettings()) {
      if (setting != EnvironmentSettings.PREEMPTION
          && setting != EnvironmentSettings.KEPT_SWITCHES
          && !setting.isGeneratorInput()) {
        addChoices(setting, original.settings().formatValue(setting));
      }
    }
    original
        .library()
        .forEach(
            (name, value) -> {
              if (!value.equals(scenario.library().get(name))) {
                addChoice("library." + name, variant -> variant.withLibrarySetting(name, value));
              }
            });
    // Each repetition is another chance, without the cost of starting and settling a cluster.
    if (scenario.steps().stream().noneMatch(Step.Restore.class::isInstance)) {
      addChoice(REPETITION_KEY, variant -> repeatSteps(variant, 3));
      addChoice(REPETITION_KEY, variant -> repeatSteps(variant, 8));
    }
    if (!run.getSwitches().isEmpty()) {
      addChoices(EnvironmentSettings.PREEMPTION, "random", "pct", "starve");
      // With another seed, a race is at another execution of the same method.
      Set<Integer> ids =
          new HashSet<>(scenario.settings().getValue(EnvironmentSettings.KEPT_SWITCHES).ids());
      run.getSwitches().forEach(each -> ids.add(each.methodId()));
      addChoices(EnvironmentSettings.KEPT_SWITCHES, new SwitchFilter(ids).toString());
    }
  }

  private static Scenario repeatSteps(Scenario scenario, int count) {
    List<Step> body = scenario.steps().subList(0, scenario.steps().size() - 1);
    List<Step> steps = new ArrayList<>(body);
    for (int index = 1; index < count; index++) {
      steps.add(new Step.Heal(Nodes.ALL));
      steps.addAll(body);
    }
    steps.add(new Step.Settle());
    return new Scenario(
        scenario.seed(),
        scenario.settings(),
        scenario.library(),
        steps,
        scenario.script(),
        scenario.faults(),
        scenario.masks());
  }

  private <T> void addChoices(Setting<T> setting, String... texts) {
    for (String text : texts) {
      T value = setting.getType().parse(text);
      if (!value.equals(run.getScenario().settings().getValue(setting))) {
        addChoice(
            setting.getKey(),
            variant -> variant.withSettings(variant.settings().withValue(setting, value)));
      }
    }
  }

  private void addChoice(String key, UnaryOperator<Scenario> change) {
    choicesByKey
        .computeIfAbsent(
            key, unused -> new ArrayList<>(List.of(new Choice(UnaryOperator.identity()))))
        .add(new Choice(change));
  }

  synchronized boolean isLearned() {
    return (ownRate.runCount() >= OWN_SETTINGS_RUN_COUNT && ownRate.getShare() >= SUFFICIENT_SHARE)
        || variedRate.failureCount() >= MAX_FAILURE_COUNT;
  }

  /** Runs one variant, and learns from it. */
  void runTrial() {
    List<Choice> choices;
    long seed;
    synchronized (this) {
      choices = ownRate.runCount() < OWN_SETTINGS_RUN_COUNT ? List.of() : drawChoices();
      seed = random.nextLong();
    }
    long startNanos = SimulationThreads.getCpuNanos();
    boolean failed = false;
    try {
      failed = run.runVariant(seed, combineChoices(choices), null) != null;
    } finally {
      // A choice that ends in an error must not stay untried.
      recordResult(choices, failed, SimulationThreads.getCpuNanos() - startNanos);
    }
  }

  private synchronized void recordResult(List<Choice> choices, boolean failed, long cpuNanos) {
    if (isFixed) {
      return;
    } else if (choices.isEmpty()) {
      ownRate = ownRate.addRun(failed);
    } else {
      variedRate = variedRate.addRun(failed);
      variedCpuNanos += cpuNanos;
      for (Choice choice : choices) {
        choice.failureCount += failed ? 1 : 0;
        choice.cpuNanos += cpuNanos;
      }
    }
  }

  /**
   * Ends the learning, so that all later variants have one distribution. Returns the varied keys.
   */
  synchronized List<String> fixDistribution() {
    isFixed = true;
    if (ownRate.getShare() >= Math.min(SUFFICIENT_SHARE, 2 * variedRate.getShare())) {
      choicesByKey.clear();
    }
    return List.copyOf(choicesByKey.keySet());
  }

  synchronized UnaryOperator<Scenario> drawVariation() {
    return combineChoices(drawChoices());
  }

  synchronized String formatStatus() {
    return "raising the failure rate: "
        + ownRate.formatCounts()
        + " with the run's settings, "
        + variedRate.formatCounts()
        + " with others";
  }

  private List<Choice> drawChoices() {
    List<Choice> drawn = new ArrayList<>();
    for (List<Choice> choices : choicesByKey.values()) {
      List<Double> frequencies = choices.stream().map(this::drawFrequency).toList();
      drawn.add(choices.get(frequencies.indexOf(Collections.max(frequencies))));
    }
    return drawn;
  }

  /** Draws failures per CPU time from a gamma posterior, whose prior is the mean of all choices. */
  private double drawFrequency(Choice choice) {
    double sum = 0;
    for (int index = 0; index <= choice.failureCount; index++) {
      sum -= Math.log(1 - random.nextDouble());
    }
    return sum / (choice.cpuNanos + (1 + variedCpuNanos) / (1 + variedRate.failureCount()));
  }

  private static UnaryOperator<Scenario> combineChoices(List<Choice> choices) {
    return scenario -> {
      Scenario variant = scenario;
      for (Choice choice : choices) {
        variant = choice.change.apply(variant);
      }
      return variant;
    };
  }
}
