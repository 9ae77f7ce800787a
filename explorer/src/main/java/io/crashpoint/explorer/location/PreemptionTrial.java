package io.crashpoint.explorer.location;

import io.crashpoint.explorer.attribution.Attributor;
import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.explorer.finding.CodeLocation;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Preemption;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.recording.RunStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tests whether a shrunk finding is a race. Its run must pass without its preemptions. That also
 * shifts the schedule, so as the control, no other schedule without a preemption may show the
 * cause.
 */
public final class PreemptionTrial {
  private static final int MAX_SITE_COUNT = 4;
  private static final Pattern SITE = Pattern.compile("(.+)\\.([^.]+)\\((.*):([0-9]+)\\)");

  private PreemptionTrial() {}

  /** Returns {@code finding} with the preemptions that it needs as part of its cause. */
  public static Finding addPreemptions(LoadedTarget target, Finding finding) {
    Scenario scenario = finding.scenario();
    if (scenario.settings().getValue(Setting.PREEMPTION) == Preemption.NONE) {
      return finding;
    }
    RunStatistics statistics =
        Simulation.runScenario(target, scenario, RunListener.NONE).statistics();
    List<String> sites =
        statistics.getThreadSwitches().stream().map(ThreadSwitch::site).distinct().toList();
    Scenario unpreempted =
        scenario.withSettings(scenario.settings().withValue(Setting.PREEMPTION, Preemption.NONE));
    Cause cause = finding.cause();
    if (sites.isEmpty()
        || sites.size() > MAX_SITE_COUNT
        || Stream.concat(
                Stream.of(unpreempted), NeighbourScenarios.listReseeded(unpreempted).stream())
            .anyMatch(control -> Attributor.showsCause(target, control, cause.id()))) {
      return finding;
    }
    List<Cause.Stack> stacks = new ArrayList<>(cause.stacks());
    for (String site : sites) {
      stacks.add(
          new Cause.Stack(
              "preempted",
              Cause.StackKind.PREEMPTION,
              statistics.getEventCount() - 1,
              parseSite(site)));
    }
    String repair =
        "no preemption at "
            + String.join(" and ", sites)
            + (cause.repair().isEmpty() ? "" : ", or " + cause.repair());
    return finding.withCause(
        new Cause(cause.id(), cause.key(), cause.summary(), repair, cause.unsyncedRole(), stacks));
  }

  private static List<CodeLocation> parseSite(String site) {
    return SITE.matcher(site)
        .results()
        .map(
            match ->
                CodeLocation.convertFrame(
                    new StackTraceElement(
                        match.group(1),
                        match.group(2),
                        match.group(3),
                        Integer.parseInt(match.group(4)))))
        .toList();
  }
}
