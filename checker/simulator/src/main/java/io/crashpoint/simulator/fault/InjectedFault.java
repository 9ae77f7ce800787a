package io.crashpoint.simulator.fault;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fault that happened.
 *
 * @param address the call at which it was injected, or null for a crash between tasks
 * @param armingStep the index of the step that armed it, or -1
 * @param disk the node's disk at that instant
 * @param model the model under which its loss applies
 * @param keptEffects the effects that a mask exempts from its loss
 * @param halfOpenConnections whether it left connections open that a process kill would close
 */
public record InjectedFault(
    int node,
    @Nullable CallAddress address,
    FaultEffect effect,
    int armingStep,
    DiskState disk,
    DiskModel model,
    List<LostEffect> keptEffects,
    boolean halfOpenConnections) {
  /** Returns what is left of {@link #disk}. */
  public DiskImage createImage() {
    return disk.createImage(model, effect.loss(), keptEffects);
  }
}
