package io.crashpoint.scenario.step;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An immutable list of steps with its totals, which every incarnation and probe asks for. */
final class CountedSteps extends AbstractList<Step> implements RandomAccess {
  final long operationCount;
  final long sizedBytes;
  final long burstEntryCount;
  private final List<Step> steps;

  /** 0 until it is needed. */
  private volatile long smallestChunkBytes;

  CountedSteps(List<Step> steps) {
    this.steps = List.copyOf(steps);
    long total = 0;
    long cycleStart = 0;
    long byteCount = 0;
    long entryCount = 0;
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
      } else if (step instanceof Step.Burst burst) {
        entryCount += burst.count();
      }
    }
    operationCount = total;
    sizedBytes = byteCount;
    burstEntryCount = entryCount;
  }

  /** Returns the smallest snapshot chunk size that a step sets, or {@link Long#MAX_VALUE}. */
  long getSmallestChunkBytes() {
    if (smallestChunkBytes == 0) {
      Setting<Long> setting = Setting.SNAPSHOT_CHUNK_BYTES;
      long minimum = Long.MAX_VALUE;
      for (Step step : steps) {
        if (step instanceof Step.Reconfigure change && change.setting().equals(setting.getKey())) {
          minimum = Math.min(minimum, setting.getType().parse(change.value()));
        }
      }
      smallestChunkBytes = minimum;
    }
    return smallestChunkBytes;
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
