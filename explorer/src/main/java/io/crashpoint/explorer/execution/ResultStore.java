package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.plan.Round;
import java.util.List;
import java.util.Map;

/** Keeps one campaign's results, so that it can resume. */
public interface ResultStore {
  /** Keeps nothing. */
  ResultStore NONE =
      new ResultStore() {
        @Override
        public Map<Long, RunResult> loadResults(Round round) {
          return Map.of();
        }

        @Override
        public void saveResults(Round round, List<RunResult> results) {}
      };

  /** Returns the stored results of {@code round} by run id. */
  Map<Long, RunResult> loadResults(Round round);

  /** Stores the results of {@code round} that were just executed. */
  void saveResults(Round round, List<RunResult> results);
}
