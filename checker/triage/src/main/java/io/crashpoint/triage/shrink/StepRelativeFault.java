package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;

/**
 * A fault located relative to a step. Unlike an address, it keeps its position when earlier faults
 * or steps are removed.
 *
 * @param site a hash of the call's kind, file role and phase, and of the call before it
 * @param step the index, before any reduction, of the step during which it was injected
 * @param callCount the node's calls at {@code site} since that step began, this one included
 * @param address its address in the run where it was observed
 */
record StepRelativeFault(
    int node, long site, int step, int callCount, CallAddress address, FaultEffect effect) {
  StepRelativeFault withEffect(FaultEffect otherEffect) {
    return new StepRelativeFault(node, site, step, callCount, address, otherEffect);
  }
}
