package io.crashpoint.explorer;

import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.simulator.node.ExceptionText;
import io.crashpoint.trace.Digests;
import io.crashpoint.triage.finding.RunFinding;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run: a function of its task and its {@link SearchState}, except for {@code
 * cpuNanos} and {@code message}.
 *
 * @param seed replays the trace; if a probe found a new violation, it includes that probe's crash
 * @param findingId the symptom of {@code violation}; empty without one
 * @param findings the causes of {@code violation}, and of those that the run or its probes showed
 *     before
 * @param message the cause of an inconclusive or error verdict
 * @param goals the {@link CoverageGoal#getBit} of each coverage goal reached
 * @param workloadGoals those that the workload defines, as WORKLOAD/SITUATION
 * @param preconditions those of the checks that the run reached
 * @param probedKeys the {@link Feature#toKey} of each feature that it added
 * @param recovery set only in a sweep
 */
public record RunResult(
    long runId,
    String seed,
    Verdict verdict,
    long traceDigest,
    long eventCount,
    boolean fullSize,
    @Nullable Violation violation,
    String findingId,
    List<RunFinding> findings,
    String message,
    long goals,
    Set<String> workloadGoals,
    Set<Precondition> preconditions,
    CrashPointCounts crashPoints,
    long[] probedKeys,
    List<CorpusCandidate> corpusCandidates,
    @Nullable RecoveryAnswer recovery,
    long cpuNanos,
    RunFeedback feedback) {

  /**
   * Returns the result of a run that could not be executed. It carries no state keys, and yields to
   * a real result.
   */
  public static RunResult createError(long runId, String seed, String message) {
    return new RunResult(
        runId,
        seed,
        Verdict.ERROR,
        0,
        0,
        false,
        null,
        "",
        List.of(),
        ExceptionText.sanitizeText(message),
        0,
        Set.of(),
        Set.of(),
        CrashPointCounts.ZERO,
        new long[0],
        List.of(),
        null,
        0,
        RunFeedback.NONE);
  }

  /** Returns a hash of what every execution of the run must agree on. */
  public long computeDigest() {
    long[] fields = {
      runId,
      seed.hashCode(),
      verdict.ordinal(),
      traceDigest,
      eventCount,
      findingId.hashCode(),
      goals,
      crashPoints.probed(),
      corpusCandidates.size()
    };
    long digest = extendDigest(extendDigest(0, fields), probedKeys);
    for (CorpusCandidate candidate : corpusCandidates) {
      StateKey key = candidate.stateKey();
      digest = Digests.combine(Digests.combine(digest, key.classHash()), key.stateHash());
    }
    for (RunFinding finding : findings) {
      if (!finding.id().equals(findingId)) {
        digest = Digests.combine(digest, finding.id().hashCode());
      }
    }
    return digest;
  }

  private static long extendDigest(long digest, long[] values) {
    long result = digest;
    for (long value : values) {
      result = Digests.combine(result, value);
    }
    return result;
  }

  /** Returns {@code digest} as reports print it. */
  public static String formatDigest(long digest) {
    return HexFormat.of().toHexDigits(digest);
  }
}
