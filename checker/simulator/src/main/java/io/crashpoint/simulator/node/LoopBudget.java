package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.simulator.run.RunContext;

/**
 * Decides when a task is hung. Its first budget allows for the sizes of the scenario. Exhausting
 * that is only a suspicion: the task gets many more, and then some passes over all of its files,
 * whose sizes the library chooses. The bytes that it reads or writes earn further budgets.
 */
final class LoopBudget {
  static final int MAX_GRANT_COUNT = 16;

  private static final int ENTRY_OVERHEAD_BYTES = 100;
  private static final int PASSES_PER_FILE = 4;

  /** Allows for a checksum, a cipher or a compressor that loops over bits. */
  private static final int UNITS_PER_ACCESSED_BYTE = 128;

  /** An endless loop of writes must end before it fills the heap. */
  private static final long MAX_GROWTH_BYTES = 256 << 20;

  /** A budget with more events was spent on them, and not on the bytes of its files. */
  private static final int MAX_SCAN_EVENT_COUNT = 50_000;

  private final RunContext context;
  private final long extraIterations;
  private int grantCount;
  private long eventCount;
  private long initialDiskBytes;
  private long eventCountAtGrant;
  private long accessedBytes;
  private long earnedGrantCount;

  LoopBudget(RunContext context) {
    this.context = context;
    // One task may pass twice over a snapshot and the whole log, byte by byte.
    extraIterations =
        2
            * (context.getSetting(ClusterSettings.SNAPSHOT_BYTES)
                + 2 * context.scenario().countSizedBytes()
                + context.scenario().countOperations()
                    * (ENTRY_OVERHEAD_BYTES + context.getSetting(TrafficSettings.VALUE_BYTES)));
  }

  /** Must follow the start of the task in the sandbox. */
  void startTask() {
    context.sandbox().extendBudget(extraIterations);
    grantCount = 0;
    eventCount = 0;
    eventCountAtGrant = 0;
    accessedBytes = 0;
    earnedGrantCount = 0;
  }

  void recordAccess(long byteCount) {
    accessedBytes += byteCount;
  }

  void chargeLookup() {
    eventCount++;
    context.sandbox().chargeLookup();
  }

  void chargeEvent() {
    eventCount++;
    context.sandbox().chargeEvent();
  }

  /** Returns whether the task, whose node's files take {@code diskBytes}, gets another budget. */
  boolean grantBudget(long diskBytes) {
    context.queue().countLoopGrant();
    if (grantCount + earnedGrantCount == 0) {
      initialDiskBytes = diskBytes;
    }
    boolean computing = eventCount - eventCountAtGrant <= MAX_SCAN_EVENT_COUNT;
    eventCountAtGrant = eventCount;
    long earnedUnits =
        UNITS_PER_ACCESSED_BYTE * Math.min(accessedBytes, PASSES_PER_FILE * diskBytes);
    if (computing && earnedGrantCount < earnedUnits / Sandbox.BASE_BUDGET) {
      earnedGrantCount++;
    } else if (++grantCount == MAX_GRANT_COUNT && eventCount <= MAX_SCAN_EVENT_COUNT) {
      // The two passes over the run's data may loop over bits, before any of it is in a file.
      context.sandbox().extendBudget(PASSES_PER_FILE * diskBytes + Byte.SIZE * extraIterations);
    }
    return grantCount <= MAX_GRANT_COUNT
        && diskBytes - initialDiskBytes <= MAX_GROWTH_BYTES + extraIterations;
  }
}
