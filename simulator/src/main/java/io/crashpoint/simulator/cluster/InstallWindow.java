package io.crashpoint.simulator.cluster;

import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.run.RunContext;

/**
 * The time after {@link Phase#INSTALL} in which an install may still make storage calls. An
 * appended entry ends that phase for the whole node, even if another executor or a timer has work
 * of the install left.
 */
final class InstallWindow {
  private final RunContext context;
  private long lastInstallCallMicros;
  private boolean open;

  InstallWindow(RunContext context) {
    this.context = context;
  }

  /**
   * Records a call in {@code phase}, and returns whether it is in an install or in the window after
   * one.
   *
   * @param blockedUntilMicros the end of the last pause, disk stall or slow call
   */
  boolean recordCall(Phase phase, long blockedUntilMicros) {
    long nowMicros = context.queue().getNowMicros();
    if (phase == Phase.INSTALL) {
      lastInstallCallMicros = nowMicros;
      open = true;
    } else if (open) {
      long durationMicros =
          context.getElectionTimeouts(1)
              + context.getSnapshotTimeMicros()
              + context.getMicros(Setting.DISK_STALL);
      open = nowMicros <= Math.max(lastInstallCallMicros, blockedUntilMicros) + durationMicros;
    }
    return open;
  }
}
