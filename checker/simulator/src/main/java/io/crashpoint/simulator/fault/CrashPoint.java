package io.crashpoint.simulator.fault;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.simulator.run.NodeTime;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The instant before a storage call takes effect. The disk, the roles and the validator are live
 * objects: read them only during the call that receives this point.
 *
 * @param callHash a hash of the call's kind and file role
 * @param previousCallHash the same for the executor's previous call
 * @param previousFault what ended the node's previous incarnation, or was injected into this one;
 *     null for nothing
 * @param allFaultsInjected whether every addressed fault of the scenario lies before this point
 * @param faultDue whether the scenario injects a fault at this call
 * @param validator with several groups, that of the node's latest event
 * @param nextSetup what the node would restart with
 * @param host captures what a host of several groups must recover; null for one group
 */
public record CrashPoint(
    CallAddress address,
    StorageCall call,
    long callHash,
    long previousCallHash,
    @Nullable FaultKind previousFault,
    boolean allFaultsInjected,
    boolean faultDue,
    SimulatedDisk disk,
    FileRoles roles,
    TraceValidator validator,
    WorkloadObligation workload,
    NodeSetup nextSetup,
    NodeTime time,
    Supplier<@Nullable HostObligation> host) {

  /** Returns whether {@code effect} can happen at this call, and so replays from its address. */
  public boolean canInject(FaultEffect effect) {
    return FaultInjector.isApplicable(effect, address, call.needsSpace());
  }
}
