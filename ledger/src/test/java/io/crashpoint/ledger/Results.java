package io.crashpoint.ledger;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.Signature;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Phase;
import java.util.List;

/** Builds results for tests. */
final class Results {
  private Results() {}

  static RunResult createResult(long runId, long traceDigest) {
    Fault fault =
        new Fault(
            new CallAddress(1, 2, Phase.RECOVERY, "log", CallKind.values()[0], 3),
            FaultEffect.create(FaultKind.POWER_LOSS, Loss.createRandom(4)));
    return new RunResult(
        runId,
        "seed" + runId,
        Verdict.PASS,
        traceDigest,
        10,
        true,
        null,
        "",
        List.of(),
        "",
        1,
        CrashPointCounts.ZERO,
        new long[] {Long.MIN_VALUE, runId},
        List.of(new CorpusCandidate(new Signature(runId, -1), fault, 5)),
        null,
        7,
        RunFeedback.NONE);
  }
}
