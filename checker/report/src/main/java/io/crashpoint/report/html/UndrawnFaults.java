package io.crashpoint.report.html;

import io.crashpoint.report.Formats;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.node.ThreadSwitch;
import java.util.ArrayList;
import java.util.List;

/** Names the faults of a run that have no marker in its diagram. */
public final class UndrawnFaults {
  private static final int MAX_SWITCH_COUNT = 10;

  private UndrawnFaults() {}

  public static List<String> describeFaults(Evidence evidence, SpaceTimeDiagram diagram) {
    List<String> descriptions = new ArrayList<>();
    if (diagram.getStartMicros() > 0) {
      descriptions.add(
          "everything before " + Formats.formatDecimal(diagram.getStartMicros() / 1e3) + " ms");
    }
    List<Step> steps = evidence.scenario().steps();
    for (int index = 0; index < steps.size(); index++) {
      if (isUndrawnFault(steps.get(index))) {
        descriptions.add("step " + (index + 1) + " (" + steps.get(index).format() + ")");
      }
    }
    evidence.faults().stream()
        .filter(fault -> fault.fault().effect().kind() == FaultKind.SLOW_CALL)
        .forEach(fault -> descriptions.add(fault.formatFault()));
    List<ThreadSwitch> switches = evidence.outcome().statistics().getThreadSwitches();
    if (switches.size() > MAX_SWITCH_COUNT) {
      descriptions.add(Formats.formatCount(switches.size(), "preemption"));
    } else {
      switches.forEach(each -> descriptions.add("preemption: " + each.formatSwitch()));
    }
    descriptions.add("heartbeats and lost messages");
    return descriptions;
  }

  private static boolean isUndrawnFault(Step step) {
    return step instanceof Step.Isolate
        || step instanceof Step.Block
        || step instanceof Step.SlowDown
        || step instanceof Step.Redeliver
        || step instanceof Step.Suspending
        || step instanceof Step.Lifecycle
        || (step instanceof Step.Injecting && !(step instanceof Step.Crash));
  }
}
