package io.crashpoint.triage.shrink;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.step.RandomStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EditPlannerTest {
  private static final int EDIT_COUNT = 100;
  private static final Set<Long> NEEDED_KEYS = Set.of(7L, 40L, 41L, 93L);

  private final List<Edit> remainingEdits =
      new ArrayList<>(
          LongStream.range(0, EDIT_COUNT)
              .mapToObj(
                  key -> new Edit(Edit.Kind.STEP, key, () -> "step", 1, 0.03, candidate -> {}))
              .toList());
  private Set<Long> neededKeys = NEEDED_KEYS;
  private boolean isBounded;
  private int maxTrialCount = Integer.MAX_VALUE;
  private int trialCount;

  /** A trial fails if it has a needed edit, and otherwise in {@code flakyPercent} of the cases. */
  private void applyEdits(int flakyPercent) {
    RandomStream random = new RandomStream(1, "flaky", 0);
    EditPlanner planner = new EditPlanner(isBounded);
    for (EditPlanner.Plan plan = planner.planTrial(remainingEdits);
        plan.expectedGain() > 0.05 && trialCount < maxTrialCount;
        plan = planner.planTrial(remainingEdits)) {
      trialCount += planner.hasFailed(plan) ? 0 : 1;
      if (plan.edits().stream().anyMatch(edit -> neededKeys.contains(edit.key()))
          || random.drawPercent(flakyPercent)) {
        planner.recordFailure(plan, 0);
      } else {
        remainingEdits.removeAll(plan.edits());
        planner.recordSuccess(plan);
      }
    }
  }

  @Test
  void findsTheNeededEditsInFewerTrialsThanThereAreEdits() {
    applyEdits(0);

    assertThat(remainingEdits)
        .extracting(Edit::key)
        .containsExactlyInAnyOrderElementsOf(NEEDED_KEYS);
    assertThat(trialCount).isLessThan(EDIT_COUNT * 2 / 3);
  }

  @Test
  void retriesHarmlessEditsThatFailedByChance() {
    applyEdits(30);

    // A harmless edit may fail each of its few trials.
    assertThat(remainingEdits)
        .extracting(Edit::key)
        .containsAll(NEEDED_KEYS)
        .hasSizeLessThanOrEqualTo(NEEDED_KEYS.size() + 2);
  }

  @Test
  void boundedPlansProgressWhereAThirdOfTheEditsAreNeeded() {
    neededKeys = Set.copyOf(LongStream.range(0, 33).map(key -> 3 * key).boxed().toList());
    isBounded = true;
    maxTrialCount = 30;
    applyEdits(0);

    assertThat(remainingEdits).hasSizeLessThan(EDIT_COUNT - 8);
  }

  @Test
  void expectsNoGainWithoutEdits() {
    assertThat(new EditPlanner(false).planTrial(List.of()).expectedGain()).isZero();
  }
}
