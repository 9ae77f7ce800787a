package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.loops.LoopTrial;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.simulator.run.RunContext;
import org.jspecify.annotations.Nullable;

/** Starts the {@link LoopTrial} of a task that runs for long, and ends the task when that ends. */
final class LoopBudget {
  /** In units of {@link Sandbox#BASE_BUDGET}. Comparing states would slow shorter tasks down. */
  private static final int GRANTS_BEFORE_TRIAL = 10;

  private static final int ENTRY_OVERHEAD_BYTES = 100;

  /** Allows for a checksum, a cipher or a compressor that loops over bits. */
  private static final int COST_PER_BYTE = 128;

  /** An endless loop of writes must end before it fills the heap. */
  private static final long MAX_GROWTH_BYTES = 256 << 20;

  /** So must one of messages. */
  private static final long MAX_EVENT_COUNT = 2_000_000;

  private final RunContext context;
  private final long dataBytes;
  private @Nullable LoopTrial trial;
  private int grantCount;
  private long eventCount;
  private long initialDiskBytes;

  LoopBudget(RunContext context) {
    this.context = context;
    dataBytes =
        context.getSetting(ClusterSettings.SNAPSHOT_BYTES)
            + 2 * context.scenario().countSizedBytes()
            + context.scenario().countOperations()
                * (ENTRY_OVERHEAD_BYTES + context.getSetting(TrafficSettings.VALUE_BYTES));
  }

  /** Must follow the start of the task in the sandbox. */
  void startTask() {
    // One task may pass twice over a snapshot and the whole log, byte by byte.
    context.sandbox().extendBudget(2 * dataBytes);
    trial = null;
    grantCount = 0;
    eventCount = 0;
  }

  void chargeEvent() {
    eventCount++;
    context.sandbox().chargeEvent();
  }

  /** Returns whether the task, whose node's files take {@code diskBytes}, gets another budget. */
  boolean grantBudget(long diskBytes) {
    context.queue().countLoopGrant();
    if (++grantCount == 1) {
      initialDiskBytes = diskBytes;
    }
    boolean fillsHeap =
        diskBytes - initialDiskBytes > MAX_GROWTH_BYTES + 2 * dataBytes
            || eventCount > MAX_EVENT_COUNT + dataBytes / ENTRY_OVERHEAD_BYTES;
    if (trial == null
        && (fillsHeap || grantCount == GRANTS_BEFORE_TRIAL || context.shortTimeouts())) {
      long budget =
          context.getSetting(EnvironmentSettings.LOOP_BUDGET)
              + COST_PER_BYTE * (dataBytes + diskBytes);
      trial = context.sandbox().startLoopTrial(budget);
    }
    return trial == null
        || (trial.addCost(Sandbox.BASE_BUDGET) == LoopTrial.Status.RUNNING && !fillsHeap);
  }

  /** Returns the trial of the running task, or null. */
  @Nullable LoopTrial getTrial() {
    return trial;
  }
}
