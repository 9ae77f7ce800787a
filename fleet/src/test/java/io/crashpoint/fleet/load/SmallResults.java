package io.crashpoint.fleet.load;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.CorpusCandidate;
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
import java.util.List;
import java.util.SplittableRandom;

/**
 * Makes up results with the shape of the default campaign's. At run 5,000 that campaign reports 13
 * new crash contexts and 13 new signatures a run, and the counts fall with the run count to the
 * power 0.3. Here they stop falling at run 100,000, and every key is new.
 */
public final class SmallResults {
  private SmallResults() {}

  public static RunResult createResult(RunTask task, String seed, long cpuNanos) {
    SplittableRandom random = new SplittableRandom(task.runId());
    double scale = Math.pow(Math.max(5_000, Math.min(100_000, task.runId())) / 5_000.0, -0.3);
    long[] probedKeys =
        random
            .longs(drawCount(random, 13 * scale))
            .map(hash -> new Feature(Feature.Kind.CRASH_CONTEXT, hash).toKey())
            .toArray();
    List<CorpusCandidate> candidates = new ArrayList<>();
    for (long stateHash : random.longs(drawCount(random, 13 * scale)).toArray()) {
      CallAddress address =
          new CallAddress(
              random.nextInt(3),
              1 + random.nextInt(5),
              Phase.RECOVERY,
              "log/N.log.tmp",
              CallKind.values()[random.nextInt(4)],
              1 + random.nextInt(20));
      candidates.add(
          new CorpusCandidate(
              new Signature(
                  Digests.combine(1, (long) Math.pow(20_000, random.nextDouble())), stateHash),
              new Fault(address, FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL)),
              random.nextInt(60)));
    }

    return new RunResult(
        task.runId(),
        seed,
        Verdict.PASS,
        random.nextLong(),
        5_000 + random.nextInt(10_000),
        false,
        null,
        "",
        List.of(),
        "",
        random.nextInt(Integer.MAX_VALUE),
        new CrashPointCounts(random.nextInt(10_000), 39, 10, 3, 1, 0),
        probedKeys,
        candidates,
        null,
        cpuNanos,
        new RunFeedback(true, new long[0]));
  }

  private static long drawCount(SplittableRandom random, double mean) {
    return Math.round(2 * mean * random.nextDouble());
  }
}
