package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.Feature;
import io.crashpoint.scenario.distribution.Generator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * What each generator of a campaign has cost and found, and the weights that follow from it. A
 * generator's weight is its late weight, scaled by its recent discoveries for each unit of work.
 * Work is counted, so the weights are a function of the merged tasks (journal/generator-shares.md).
 */
public final class GeneratorTotals {
  /** {@code sequenceCount} counts the event sequences that {@code generator} reached first. */
  public record Row(Generator generator, long runCount, long sequenceCount) {}

  /** A campaign keeps its first weights for this many runs, in which shallow bugs are found. */
  private static final long MIN_ADAPTIVE_RUN_COUNT = 1_000;

  /** Bounds the scale both ways, because some bugs show in no event sequence. */
  private static final double MAX_FACTOR = 2;

  /** Damps the factor of a generator from which few discoveries are expected. */
  private static final double PRIOR_DISCOVERY_COUNT = 5;

  /** A new symptom counts as this many event sequences. */
  private static final int SYMPTOM_WEIGHT = 10;

  /** Keeps the integer weights precise. */
  private static final int WEIGHT_SCALE = 100;

  /** The recent counts are divided by this each time that the campaign's runs have doubled. */
  private static final int DECAY_DIVISOR = 4;

  private static final int GENERATOR_COUNT = Generator.values().length;

  private final long[] runCounts = new long[GENERATOR_COUNT];
  private final long[] sequenceCounts = new long[GENERATOR_COUNT];
  private final double[] recentWork = new double[GENERATOR_COUNT];
  private final double[] recentDiscoveryCounts = new double[GENERATOR_COUNT];
  private long decayRunCount;

  /** {@code addKey} adds a key to the campaign's, and returns whether it is new. */
  void addReport(GeneratorReport report, LongPredicate addKey) {
    long runCount = Arrays.stream(runCounts).sum();
    if (runCount > 2 * decayRunCount) {
      decayRunCount = runCount;
      Arrays.setAll(recentWork, index -> recentWork[index] / DECAY_DIVISOR);
      Arrays.setAll(recentDiscoveryCounts, index -> recentDiscoveryCounts[index] / DECAY_DIVISOR);
    }

    int index = report.generator().ordinal();
    runCounts[index] += report.runCount();
    recentWork[index] += (double) report.work();
    for (long key : report.keys()) {
      if (addKey.test(key)) {
        boolean sequence = Feature.getKind(key) == Feature.Kind.EVENT_SEQUENCE;
        sequenceCounts[index] += sequence ? 1 : 0;
        recentDiscoveryCounts[index] += sequence ? 1 : SYMPTOM_WEIGHT;
      }
    }
  }

  /** Returns the weight of each generator, by ordinal. */
  List<Integer> computeWeights() {
    double work = 0;
    double discoveryCount = 0;
    for (Generator generator : Generator.values()) {
      if (generator.lateWeight > 0) {
        work += recentWork[generator.ordinal()];
        discoveryCount += recentDiscoveryCounts[generator.ordinal()];
      }
    }
    if (work == 0 || Arrays.stream(runCounts).sum() < MIN_ADAPTIVE_RUN_COUNT) {
      return Generator.FIRST_WEIGHTS;
    }

    List<Integer> weights = new ArrayList<>();
    for (Generator generator : Generator.values()) {
      double expectedCount = discoveryCount * recentWork[generator.ordinal()] / work;
      double factor =
          (recentDiscoveryCounts[generator.ordinal()] + PRIOR_DISCOVERY_COUNT)
              / (expectedCount + PRIOR_DISCOVERY_COUNT);
      double boundedFactor = Math.max(1 / MAX_FACTOR, Math.min(MAX_FACTOR, factor));
      weights.add((int) (WEIGHT_SCALE * generator.lateWeight * boundedFactor));
    }
    return weights;
  }

  public long countSequences() {
    return Arrays.stream(sequenceCounts).sum();
  }

  /** Returns a row for each generator that had a run. */
  public List<Row> listRows() {
    return Arrays.stream(Generator.values())
        .map(
            generator ->
                new Row(
                    generator, runCounts[generator.ordinal()], sequenceCounts[generator.ordinal()]))
        .filter(row -> row.runCount() > 0)
        .toList();
  }
}
