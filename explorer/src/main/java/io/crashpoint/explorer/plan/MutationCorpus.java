package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.FeatureHit;
import io.crashpoint.scenario.step.RandomStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one profile that hit each feature of one signal. The next mutation goes to the
 * feature with the least product of its hits and its mutations, so rare states get the CPU until
 * they are no longer rare.
 */
final class MutationCorpus {
  private static final int MAX_FEATURE_COUNT = 50_000;
  private static final int MAX_PARENT_COUNT = 4;

  /** A passing run with {@code hit}; see {@link RunFeedback#faultSteps}. */
  record Parent(String seed, int[] faultSteps, FeatureHit hit) {}

  private static final class FeatureRecord {
    final long hash;
    final List<Parent> parents = new ArrayList<>(1);
    int levelCount;
    long mutationCount;

    FeatureRecord(long hash) {
      this.hash = hash;
    }

    long getRank() {
      return (mutationCount + 1) << levelCount;
    }
  }

  private final Map<Long, FeatureRecord> recordsByHash = new HashMap<>();
  private final TreeSet<FeatureRecord> records =
      new TreeSet<>(
          Comparator.comparingLong(FeatureRecord::getRank)
              .thenComparingLong(record -> record.hash));

  /** Adds {@code parent}, whose hit has a level that is new for its feature. */
  void addParent(Parent parent) {
    FeatureRecord record = recordsByHash.computeIfAbsent(parent.hit().hash(), FeatureRecord::new);
    records.remove(record);
    if (record.parents.size() < MAX_PARENT_COUNT) {
      record.parents.add(parent);
    } else {
      record.parents.set(record.levelCount % MAX_PARENT_COUNT, parent);
    }
    record.levelCount++;
    records.add(record);
    if (records.size() > MAX_FEATURE_COUNT) {
      recordsByHash.remove(Objects.requireNonNull(records.pollLast()).hash);
    }
  }

  /** Returns the run to mutate next, or null if there is none. */
  @Nullable Parent chooseParent(RandomStream random) {
    FeatureRecord record = records.pollFirst();
    if (record == null) {
      return null;
    }
    record.mutationCount++;
    records.add(record);
    // A shorter prefix costs less to repeat.
    Parent first = random.drawElement(record.parents);
    Parent second = random.drawElement(record.parents);
    return first.hit().stepIndex() <= second.hit().stepIndex() ? first : second;
  }
}
