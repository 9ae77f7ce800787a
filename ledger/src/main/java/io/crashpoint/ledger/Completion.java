package io.crashpoint.ledger;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.trace.Digests;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The encoded results of a batch, with their signatures: one row of the ledger.
 *
 * @param digest covers what every execution of the batch must agree on
 */
public record Completion(Batch batch, long digest, boolean hasErrors, byte[] encodedResults) {
  /**
   * Throws {@link IllegalArgumentException} unless {@code results} are those of the runs of {@code
   * batch}.
   */
  public static Completion packResults(Batch batch, List<RunResult> results) {
    return createCompletion(batch, results, Codec.compressValue(results.toArray(RunResult[]::new)));
  }

  /**
   * Returns this completion with the digest and error flag of its encoded results. Throws as {@link
   * #packResults} does, so that a planner can read whatever is stored.
   */
  public Completion validateResults() {
    return createCompletion(batch, unpackResults(encodedResults), encodedResults);
  }

  private static Completion createCompletion(
      Batch batch, List<RunResult> results, byte[] encodedResults) {
    if (!results.stream()
            .map(RunResult::runId)
            .toList()
            .equals(
                LongStream.range(0, results.size())
                    .mapToObj(index -> batch.firstRunId() + index)
                    .toList())
        || results.size() != batch.runCount()) {
      throw new IllegalArgumentException(
          "the " + results.size() + " results are not those of " + batch);
    }
    return new Completion(
        batch,
        computeDigest(results),
        results.stream().anyMatch(result -> result.verdict() == Verdict.ERROR),
        encodedResults);
  }

  public static long computeDigest(List<RunResult> results) {
    return results.stream().mapToLong(RunResult::computeDigest).reduce(0, Digests::combine);
  }

  public static List<RunResult> unpackResults(byte[] encodedResults) {
    return List.of(Codec.decodeValue(encodedResults, RunResult[].class));
  }
}
