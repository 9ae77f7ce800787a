package io.crashpoint.simulator.restore;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.fault.FaultInjector;
import io.crashpoint.simulator.run.RunContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What outlives a cluster: the backup file, the tools' armed faults, and the earlier cluster. */
public final class Operator {
  /** A fault that the step at {@code stepIndex} has armed for the tools of {@code nodes}. */
  record ArmedFault<T extends Step>(T step, int stepIndex, long nodes) {}

  /** The cluster before the latest restore, and its nodes' disks at that instant. */
  record EarlierCluster(Cluster cluster, Map<Integer, DiskImage> imagesByNode) {}

  /** A name from a timestamp in seconds differs between two calls of a tool. */
  private static final long TOOL_INTERVAL_MICROS = ValueType.SECOND;

  private final List<ArmedFault<Step.RestoreFault>> armedFaults = new ArrayList<>();
  private int toolProcessCount;
  private long earliestToolStartMicros;
  private long wallClockOffsetMillis;
  BackupFile backup = BackupFile.ABSENT;
  boolean backupSaved;
  @Nullable EarlierCluster earlier;

  /** Returns an incarnation number that no other process of the run has, which seeds its draws. */
  int allocateToolIncarnation() {
    return Integer.MIN_VALUE + toolProcessCount++;
  }

  /** Returns the virtual time at which a tool starts, if the cluster's is {@code nowMicros}. */
  long getNextToolStartMicros(long nowMicros) {
    return Math.max(nowMicros, earliestToolStartMicros);
  }

  /**
   * Returns how far the wall clocks of the tools, and of the newest cluster, have been advanced.
   */
  long getWallClockOffsetMillis() {
    return wallClockOffsetMillis;
  }

  /**
   * The tools have run while the cluster's time stood still. This advances the wall clocks past all
   * that they wrote, even on the fastest clock.
   */
  void advanceWallClocks(RunContext context) {
    long nowMicros = context.queue().getNowMicros();
    long ratePercent =
        (100 + context.getSetting(EnvironmentSettings.CLOCK_SKEW_PERCENT))
            * context.target().getTarget().getTimeScale();
    wallClockOffsetMillis +=
        (getNextToolStartMicros(nowMicros) - nowMicros)
            * ratePercent
            / (100 * ValueType.MILLISECOND);
    earliestToolStartMicros = 0;
  }

  void recordToolEnd(long endMicros) {
    earliestToolStartMicros = endMicros + TOOL_INTERVAL_MICROS;
  }

  void armFault(Step.RestoreFault step, int stepIndex, long nodes) {
    armedFaults.add(new ArmedFault<>(step, stepIndex, nodes));
  }

  /** Removes and returns the oldest fault of {@code type} for any of {@code nodes}, or null. */
  <T extends Step> @Nullable ArmedFault<T> pollFault(Class<T> type, long nodes) {
    for (ArmedFault<Step.RestoreFault> fault : armedFaults) {
      if (type.isInstance(fault.step()) && (fault.nodes() & nodes) != 0) {
        armedFaults.remove(fault);
        return new ArmedFault<>(type.cast(fault.step()), fault.stepIndex(), fault.nodes());
      }
    }
    return null;
  }

  /** Records the faults that no tool has met as skipped, and cancels them. */
  public void disarmFaults(FaultInjector injector) {
    for (ArmedFault<?> fault : armedFaults) {
      injector.recordSkippedStep(
          fault.step(), fault.stepIndex(), "no tool ran for its nodes afterwards");
    }
    armedFaults.clear();
  }
}
