package io.crashpoint.explorer.attribution;

import io.crashpoint.explorer.finding.CodeLocation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.coverage.CoverageSite;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records which branch outcomes and which stacks one run executes. */
final class RunSpectrum implements RunListener {
  /** Stacks are sampled at the first calls and claims of each kind. */
  private static final int SAMPLE_COUNT = 3;

  /** A site, and whether it jumped. */
  record Branch(CoverageSite site, boolean taken) {}

  private final LoadedTarget target;
  private final int watchedNode;
  private final Map<String, Set<String>> subjectsByMethod;
  private final Map<String, Integer> sampleCounts = new HashMap<>();
  private final Set<Branch> branches = new HashSet<>();
  private final List<Branch> recentBranches = new ArrayList<>();
  private final Map<Branch, Integer> lastEventIndexes = new HashMap<>();
  private int eventCount;
  private int previousNode = NodeSet.NO_NODE;

  /**
   * @param watchedNode the node whose branches are also timed, or {@link NodeSet#NO_NODE}
   * @param subjectsByMethod receives the file roles and claim types in whose stacks a method occurs
   */
  RunSpectrum(LoadedTarget target, int watchedNode, Map<String, Set<String>> subjectsByMethod) {
    this.target = target;
    this.watchedNode = watchedNode;
    this.subjectsByMethod = subjectsByMethod;
  }

  RunOutcome runScenario(Scenario scenario) {
    CoverageRecorder.getCurrent().restartRecording(this::addBranch);
    try {
      return Simulation.runScenario(target, scenario, this);
    } finally {
      CoverageRecorder.getCurrent().restartRecording(null);
    }
  }

  private void addBranch(int siteIndex, int outcome) {
    CoverageSite site = target.getCoverage().getSite(siteIndex);
    Branch branch = new Branch(site, site.isTaken(outcome));
    branches.add(branch);
    recentBranches.add(branch);
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    sampleStack(point.address().role(), point.call().kind().name());
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (event instanceof Event.Claim || event instanceof Event.MessageSent) {
      sampleStack(event.getClass().getName(), "");
    }
    if (watchedNode == NodeSet.NO_NODE) {
      return;
    }
    // The code between two events belongs to the task of the first or of the second.
    if (node == watchedNode || previousNode == watchedNode) {
      eventCount++;
      recentBranches.forEach(branch -> lastEventIndexes.put(branch, eventCount));
    }
    previousNode = node;
    recentBranches.clear();
    CoverageRecorder.getCurrent().restartRecording(this::addBranch);
  }

  private void sampleStack(String subject, String kind) {
    if (sampleCounts.merge(subject + kind, 1, Integer::sum) <= SAMPLE_COUNT) {
      for (CodeLocation frame :
          NodeAction.listLibraryFrames(target, List.of(new Throwable().getStackTrace()))) {
        subjectsByMethod
            .computeIfAbsent(frame.formatMethod(), unused -> new HashSet<>())
            .add(subject);
      }
    }
  }

  Set<Branch> getBranches() {
    return branches;
  }

  /** Returns the watched node's events since it last executed {@code branch}, or -1 if never. */
  int getAge(Branch branch) {
    return eventCount - lastEventIndexes.getOrDefault(branch, eventCount + 1);
  }
}
