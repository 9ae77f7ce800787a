package io.crashpoint.scenario.step;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An immutable list of steps with its totals, which every incarnation and probe asks for. */
final class CountedSteps extends AbstractList<Step> implements RandomAccess {
  final long operationCount;
  final long sizedBytes;
  private final List<Step> steps;

  CountedSteps(List<Step> steps) {
    this.steps = List.copyOf(steps);
    long total = 0;
    long cycleStart = 0;
    long byteCount = 0;
    for (Step step : steps) {
      if (step instanceof Step.RepeatCycle cycle) {
        total +=
            (total - cycleStart + 1)
                * Math.max(cycle.count(), Step.RepeatCycle.LEAK_REPETITION_COUNT);
      } else if (step instanceof Step.Counted counted) {
        total += counted.count();
      }
      if (step instanceof Step.StartCycle || step instanceof Step.RepeatCycle) {
        cycleStart = total;
      } else if (step instanceof Step.WriteSized write) {
        byteCount += write.bytes() * write.count();
      }
    }
    operationCount = total;
    sizedBytes = byteCount;
  }

  @Override
  public Step get(int index) {
    return steps.get(index);
  }

  @Override
  public int size() {
    return steps.size();
  }
}
