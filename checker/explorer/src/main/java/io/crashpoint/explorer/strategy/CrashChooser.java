package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.explorer.probe.CrashDamageKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.triage.probe.CrashContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Crashes nodes where the crash leaves something behind, and lets the run carry on over it. Each
 * file role and {@link CrashDamageKind} gets a similar number of crashes, however rare its calls
 * are.
 */
final class CrashChooser implements FaultPolicy {
  private static final int MAX_CRASH_COUNT = 8;

  /** Mutating calls that a recovered node makes before it crashes again. */
  private static final int MIN_CALL_COUNT = 15;

  private final DiskModel model;
  private final RandomStream random;
  private final int[] callCounts = new int[NodeSet.MAX_NODE_COUNT];
  private final Map<Long, List<FaultEffect>> crashesByShape = new HashMap<>();
  private final Map<String, int[]> crashCountsByRole = new HashMap<>();
  private int crashCount;

  CrashChooser(DiskModel model, RandomStream random) {
    this.model = model;
    this.random = random;
  }

  @Override
  public @Nullable FaultEffect chooseFault(CrashPoint point) {
    CallAddress address = point.address();
    if (crashCount == MAX_CRASH_COUNT
        || !address.call().isMutation()
        || address.phase() == Phase.RECOVERY
        || ++callCounts[address.node()] < MIN_CALL_COUNT) {
      return null;
    }
    long shape = point.disk().getUnsyncedShape(point.roles().getHashFunction());
    if (shape == 0) {
      return null;
    }
    FaultEffect effect =
        random.drawElement(
            crashesByShape.computeIfAbsent(
                shape, key -> CrashContext.listCrashes(point.disk().captureState(), model)));
    CrashDamageKind damageKind = CrashDamageKind.classifyCrash(effect);
    int[] counts =
        crashCountsByRole.computeIfAbsent(
            address.role(), role -> new int[CrashDamageKind.values().length]);
    long count = counts[damageKind.ordinal()];
    // Few calls can tear, and a tear has the most variants, so tears have the highest sampling
    // rate.
    if (damageKind == CrashDamageKind.NONE
        || random.nextLong(
                1 + count * count * (damageKind == CrashDamageKind.TORN_DATA ? 1 : 20) / 2)
            != 0) {
      return null;
    }
    counts[damageKind.ordinal()]++;
    crashCount++;
    callCounts[address.node()] = 0;
    return effect;
  }
}
