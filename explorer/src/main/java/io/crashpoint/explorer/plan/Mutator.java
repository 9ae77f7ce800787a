package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.FeatureHit;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.scenario.seed.Branch;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.RandomStream;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives schedules that repeat a run of one profile up to a rare feature, and then vary it. */
final class Mutator {
  /** A schedule with more branches is not mutated, so that seeds stay short. */
  private static final int MAX_BRANCH_COUNT = 8;

  private static final int MAX_FAULT_COUNT = 48;

  /** How many steps before the feature's step the variation may begin. */
  private static final int MAX_LEAD_STEP_COUNT = 3;

  private final RandomStream random;
  private final Map<FeatureHit.Signal, MutationCorpus> corpora =
      new EnumMap<>(FeatureHit.Signal.class);

  Mutator(RandomStream random) {
    this.random = random;
  }

  void addHit(RunResult result, FeatureHit hit) {
    corpora
        .computeIfAbsent(hit.signal(), signal -> new MutationCorpus())
        .addParent(new MutationCorpus.Parent(result.seed(), result.feedback().faultSteps(), hit));
  }

  /** Returns a new schedule, or null if the chosen run cannot grow. */
  @Nullable Schedule createSchedule() {
    MutationCorpus.Parent parent =
        corpora.isEmpty()
            ? null
            : random.drawElement(List.copyOf(corpora.values())).chooseParent(random);
    return parent == null ? null : mutateParent(parent);
  }

  private @Nullable Schedule mutateParent(MutationCorpus.Parent parent) {
    Schedule schedule = SeedToken.parse(parent.seed()).schedule();
    int stepCount =
        Math.max(
            schedule.getLastBranchStepCount(),
            parent.hit().stepIndex()
                + (random.nextBoolean() ? 1 : -random.nextInt(MAX_LEAD_STEP_COUNT + 1)));
    List<Fault> faults =
        IntStream.range(0, schedule.faults().size())
            .filter(index -> parent.faultSteps()[index] < stepCount)
            .mapToObj(schedule.faults()::get)
            .toList();
    if (schedule.branches().size() >= MAX_BRANCH_COUNT || faults.size() > MAX_FAULT_COUNT) {
      return null;
    }
    // A redraw changes the seed's own steps, which any other branch has replaced or moved.
    boolean redrawable =
        schedule.branches().stream().allMatch(branch -> branch.kind() == Branch.Kind.REDRAW);
    Branch.Kind kind =
        random.drawElement(
            List.of(
                Branch.Kind.INSERTION,
                redrawable ? Branch.Kind.REDRAW : Branch.Kind.INSERTION,
                stepCount > parent.hit().stepIndex()
                    ? Branch.Kind.FOLLOW_UP
                    : Branch.Kind.INSERTION));
    return schedule
        .withFaults(faults)
        .withBranch(new Branch(kind, stepCount, parent.hit().node(), random.nextInt(1 << 21)))
        .withOptionalFaults();
  }
}
