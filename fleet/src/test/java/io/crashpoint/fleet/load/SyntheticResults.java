package io.crashpoint.fleet.load;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.Signature;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Makes up results with the shape of a full-size run's: two probes, each with three context keys
 * and two signatures, drawn with a power law. Like real ones, they depend only on the task and its
 * round's coverage.
 */
public final class SyntheticResults {
  public static final long CPU_NANOS = 200_000_000;
  private static final double ZIPF_EXPONENT = 1.1;
  private static final double[] VALUE_COUNTS = {1e3, 1e5, 1e8};

  private SyntheticResults() {}

  public static RunResult createResult(RunTask task, String seed, CoverageMap coverage) {
    SplittableRandom random = new SplittableRandom(task.runId());
    LongStream.Builder probedKeys = LongStream.builder();
    List<CorpusCandidate> candidates = new ArrayList<>();
    for (int probe = 0; probe < 2; probe++) {
      Arrays.stream(drawKeys(random, 1))
          .map(hash -> new Feature(Feature.Kind.CRASH_CONTEXT, hash).toKey())
          .filter(key -> !coverage.isKnown(key, task.round()))
          .forEach(probedKeys);
      long[] hashes = drawKeys(random, 2);
      Signature signature = new Signature(hashes[1], hashes[2]);
      if (!coverage.isKnown(signature.toFeature().toKey(), task.round())
          && task.schedule().faults().size() < 4) {
        CallAddress address =
            new CallAddress(
                random.nextInt(5),
                1,
                Phase.RECOVERY,
                "wal/segment",
                CallKind.values()[0],
                1 + random.nextInt(100));
        candidates.add(
            new CorpusCandidate(
                signature,
                new Fault(address, FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL)),
                random.nextInt(20)));
      }
    }
    return new RunResult(
        task.runId(),
        seed,
        Verdict.PASS,
        random.nextLong(),
        60_000,
        true,
        null,
        "",
        List.of(),
        "",
        0,
        new CrashPointCounts(9_000, 2, 2, 0, 0, 0),
        probedKeys.build().toArray(),
        candidates,
        null,
        CPU_NANOS,
        RunFeedback.NONE);
  }

  private static long[] drawKeys(SplittableRandom random, long kind) {
    return Arrays.stream(VALUE_COUNTS)
        .mapToLong(
            valueCount -> {
              double tail = 1 - random.nextDouble() * (1 - Math.pow(valueCount, 1 - ZIPF_EXPONENT));
              return Digests.combine(
                  kind * (long) valueCount, (long) Math.pow(tail, 1 / (1 - ZIPF_EXPONENT)));
            })
        .toArray();
  }
}
