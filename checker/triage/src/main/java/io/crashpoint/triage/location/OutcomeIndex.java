package io.crashpoint.triage.location;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the outcomes of the sites that one finding's shrunk run executes. No other code can be a
 * suspect, so a sample's size does not depend on that of the library.
 */
final class OutcomeIndex {
  /** One more than the index, by {@code siteIndex * OUTCOME_COUNT + outcome}. */
  private int[] numbersByKey = new int[0];

  private final List<Integer> siteIndexes = new ArrayList<>();
  private boolean closed;

  /**
   * Returns the index of the outcome; -1 for one that is first executed after {@link #closeIndex}.
   */
  int findIndex(int siteIndex, int outcome) {
    int key = siteIndex * CoverageRecorder.OUTCOME_COUNT + outcome;
    int index = key < numbersByKey.length ? numbersByKey[key] - 1 : -1;
    return index >= 0 || closed ? index : addOutcome(siteIndex, key);
  }

  private int addOutcome(int siteIndex, int key) {
    if (key >= numbersByKey.length) {
      numbersByKey = Arrays.copyOf(numbersByKey, 2 * key + 1);
    }
    siteIndexes.add(siteIndex);
    numbersByKey[key] = siteIndexes.size();
    return siteIndexes.size() - 1;
  }

  void closeIndex() {
    closed = true;
  }

  int getOutcomeCount() {
    return siteIndexes.size();
  }

  int getSiteIndex(int outcomeIndex) {
    return siteIndexes.get(outcomeIndex);
  }
}
