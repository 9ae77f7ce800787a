package io.crashpoint.explorer.verification;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.NodeTime;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A run with its events and storage calls, and each restart with the disk that it began on. */
record RecordedRun(
    RunOutcome outcome, List<NodeEvent> events, List<Restart> restarts, List<CallAddress> calls) {
  record NodeEvent(int node, Event event) {
    /** An identity hash, or the number or address in the name of a lambda or proxy class. */
    private static final Pattern JVM_IDENTIFIER =
        Pattern.compile("(@|/0x|\\$Lambda\\$|\\$Proxy|jdk\\.proxy)\\p{XDigit}+");

    /** Removes each {@link #JVM_IDENTIFIER} from the reason of a failure. */
    NodeEvent removeJvmIdentifiers() {
      return event instanceof Event.Failed failed
          ? new NodeEvent(
              node,
              new Event.Failed(
                  failed.kind(),
                  JVM_IDENTIFIER.matcher(failed.reason()).replaceAll("$1"),
                  failed.faultInjected()))
          : this;
    }

    @Override
    public String toString() {
      return NodeSet.formatNode(node) + ": " + event;
    }
  }

  record Restart(int node, DiskImage image, RecoveredState state, NodeTime time) {}

  static RecordedRun recordScenario(LoadedTarget target, Scenario scenario, String description) {
    return WatchedTask.callWatched(description, () -> recordScenario(target, scenario));
  }

  private static RecordedRun recordScenario(LoadedTarget target, Scenario scenario) {
    List<NodeEvent> events = new ArrayList<>();
    List<Restart> restarts = new ArrayList<>();
    List<CallAddress> calls = new ArrayList<>();
    Map<Integer, DiskImage> images = new HashMap<>();
    RunOutcome outcome =
        Simulation.runScenario(
            target,
            scenario,
            new RunListener() {
              @Override
              public void onCrashPoint(CrashPoint point) {
                calls.add(point.address());
              }

              @Override
              public void onFault(InjectedFault fault) {
                if (fault.effect().kind() == FaultKind.PROCESS_KILL) {
                  images.put(fault.node(), fault.disk().createImage(DiskModel.PROCESS, Loss.NONE));
                } else {
                  images.remove(fault.node());
                }
              }

              @Override
              public void onEvent(
                  long timeMicros, int node, int incarnation, long sequence, Event event) {
                events.add(new NodeEvent(node, event));
                if (event instanceof Event.Recovered recovered && images.containsKey(node)) {
                  restarts.add(
                      new Restart(
                          node,
                          images.remove(node),
                          recovered.state(),
                          new NodeTime(incarnation, timeMicros, 0)));
                }
              }
            });
    return new RecordedRun(outcome, events, restarts, calls);
  }

  /** Returns why the run did not pass, or null. */
  @Nullable String getProblem() {
    Violation violation = outcome.violation();
    if (violation != null) {
      return violation.rule().getId() + ": " + violation.message();
    }
    return outcome.verdict() == Verdict.PASS ? null : outcome.message();
  }
}
