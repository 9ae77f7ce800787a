package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.trace.Digests;
import java.util.List;
import java.util.TreeMap;

/** A uniform sample of a campaign's runs: those whose ids have the smallest hashes. */
public final class RunSample {
  /** At most one run in this many is repeated, which bounds the cost in a small campaign. */
  private static final int MIN_RUNS_PER_REPEAT = 50;

  /** A run, and the digest that its repetition must give. */
  public record Run(String seed, long traceDigest) {}

  private final TreeMap<Long, Run> runsByHash = new TreeMap<>();

  static long computeHash(long runId) {
    return Digests.combine(1, runId);
  }

  void addResult(RunResult result, int maxCount) {
    addRun(computeHash(result.runId()), new Run(result.seed(), result.traceDigest()), maxCount);
  }

  void addSample(RunSample other, int maxCount) {
    other.runsByHash.forEach((hash, run) -> addRun(hash, run, maxCount));
  }

  private void addRun(long hash, Run run, int maxCount) {
    runsByHash.put(hash, run);
    if (runsByHash.size() > maxCount) {
      runsByHash.pollLastEntry();
    }
  }

  /** Returns the largest hash that can still enter the sample. */
  long getMaxHash(int maxCount) {
    return runsByHash.isEmpty() || runsByHash.size() < maxCount
        ? Long.MAX_VALUE
        : runsByHash.lastKey();
  }

  List<Run> listRuns(long completedCount) {
    return runsByHash.values().stream().limit(completedCount / MIN_RUNS_PER_REPEAT + 1).toList();
  }
}
