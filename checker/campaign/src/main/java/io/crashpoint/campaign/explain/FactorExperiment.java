package io.crashpoint.campaign.explain;

import io.crashpoint.report.explain.FactorTable;
import io.crashpoint.report.explain.FailureRate;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.triage.shrink.Factor;
import io.crashpoint.triage.shrink.FailingRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Measures the failure rate of a run's variants with all of its factors, and without each. */
final class FactorExperiment {
  /** A factor has enough variants once this many would fail if it had no effect. */
  private static final int EXPECTED_FAILURE_COUNT = 40;

  /** A decided factor gets one variant for this many of an undecided one. */
  private static final int DECIDED_WEIGHT = 5;

  /** The variants with all factors take part in each test, so they are this many times as many. */
  private static final int CONTROL_WEIGHT = 2;

  private static final int MAX_FAILING_RUN_COUNT = 12;

  /** The variants without {@code factor}; with null, those with all factors. */
  private static final class Sample {
    final @Nullable Factor factor;
    FailureRate rate = FailureRate.EMPTY;
    long startedCount;

    Sample(@Nullable Factor factor) {
      this.factor = factor;
    }
  }

  private final FailingRun run;
  private final VariantDistribution distribution;
  private final List<String> variedSettings;
  private final Sample control = new Sample(null);
  private final List<Sample> samples;
  private final List<FailingRun> failingRuns = new ArrayList<>();
  private final RandomStream random = new RandomStream(0, "factors", 0);

  FactorExperiment(FailingRun run, VariantDistribution distribution) {
    this.run = run;
    failingRuns.add(run);
    this.distribution = distribution;
    variedSettings = distribution.fixDistribution();
    samples = run.listFactors().stream().map(Sample::new).toList();
  }

  synchronized boolean isComplete() {
    return control.rate.failureCount() >= EXPECTED_FAILURE_COUNT
        && samples.stream()
            .allMatch(
                sample ->
                    sample.rate.runCount() * control.rate.getShare() >= EXPECTED_FAILURE_COUNT);
  }

  void runTrial() {
    Sample sample;
    long seed;
    synchronized (this) {
      sample = selectSample();
      sample.startedCount++;
      seed = random.nextLong();
    }
    FailingRun failure = run.runVariant(seed, distribution.drawVariation(), sample.factor);
    synchronized (this) {
      sample.rate = sample.rate.addRun(failure != null);
      if (failure != null && failingRuns.size() < MAX_FAILING_RUN_COUNT) {
        failingRuns.add(failure);
      }
    }
  }

  private Sample selectSample() {
    long maxRunCount = samples.stream().mapToLong(sample -> sample.startedCount).max().orElse(0);
    return control.startedCount <= CONTROL_WEIGHT * maxRunCount || samples.isEmpty()
        ? control
        : Collections.min(
            samples,
            Comparator.comparingLong(sample -> countWeightedRuns(sample, sample.startedCount)));
  }

  private long countWeightedRuns(Sample sample, long runCount) {
    return control.rate.decideNecessity(sample.rate) == FailureRate.Necessity.UNDECIDED
        ? runCount
        : DECIDED_WEIGHT * runCount;
  }

  /** Returns the run itself, and its first failing variants. */
  synchronized List<FailingRun> listFailingRuns() {
    return List.copyOf(failingRuns);
  }

  synchronized FactorTable getTable() {
    return new FactorTable(
        control.rate,
        samples.stream()
            .map(
                sample ->
                    new FactorTable.Row(
                        Objects.requireNonNull(sample.factor).getDescription(),
                        control.rate.decideNecessity(sample.rate),
                        sample.rate))
            .sorted(Comparator.comparing(FactorTable.Row::necessity))
            .toList(),
        variedSettings);
  }

  String formatStatus() {
    FactorTable table = getTable();
    return "testing factors: %s variants fail; %s of %s factors are undecided"
        .formatted(
            table.with().formatCounts(),
            table.countRows(FailureRate.Necessity.UNDECIDED),
            table.rows().size());
  }
}
