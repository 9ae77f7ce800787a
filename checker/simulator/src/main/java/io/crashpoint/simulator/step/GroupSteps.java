package io.crashpoint.simulator.step;

import io.crashpoint.scenario.groups.GroupSupport;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.liveness.LivenessCheck;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.NodeSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a scenario with several groups. A step of a group runs in each selected group
 * in turn. A step of the nodes runs once, with the leader of the first selected group.
 */
public final class GroupSteps {
  private static final int REQUEST_ELECTION_TIMEOUTS = 8;

  private final RunContext context;
  private final Cluster cluster;
  private final Recorder recorder;
  private final StepRunner firstRunner;
  private final ScriptMonitor monitor;
  private final Function<ConsensusGroup, Clients> groupSetup;

  /** The groups that exist, by number. */
  private final SortedMap<Integer, StepRunner> runners = new TreeMap<>();

  /** By group number, the fraction of an operation that it has yet to get. */
  private final double[] operationCredits = new double[Groups.MAX_GROUP_COUNT];

  private Groups selection = Groups.FIRST;

  /**
   * @param firstRunner that of group 0
   * @param groupSetup attaches the checks to a further group, and returns its clients
   */
  public GroupSteps(
      RunContext context,
      Recorder recorder,
      StepRunner firstRunner,
      Function<ConsensusGroup, Clients> groupSetup) {
    this.context = context;
    this.recorder = recorder;
    this.firstRunner = firstRunner;
    this.groupSetup = groupSetup;
    cluster = firstRunner.getGroup().getCluster();
    monitor = firstRunner.getMonitor();
    runners.put(0, firstRunner);
  }

  /** Creates the initial groups after group 0. */
  public void createInitialGroups() {
    for (int number = 1; number < context.getSetting(ClusterSettings.GROUPS); number++) {
      addGroup(number, context.scenario().settings().getInitialVoters());
    }
  }

  private ConsensusGroup addGroup(int number, long voters) {
    ConsensusGroup group = cluster.addHostedGroup(number, voters);
    runners.put(number, firstRunner.createSibling(group, groupSetup.apply(group)));
    group.startReplicas(voters);
    return group;
  }

  public void runStep(Step step, int stepIndex) {
    monitor.startStep(step, stepIndex);
    String cause = dispatchStep(step, stepIndex);
    if (cause != null) {
      monitor.recordIncompleteStep(step, stepIndex, cause);
    }
  }

  private @Nullable String dispatchStep(Step step, int stepIndex) {
    if (step instanceof Step.SelectGroups select) {
      selection = select.groups();
      return null;
    } else if (step instanceof Step.CreateGroup creation) {
      return createGroup(creation);
    } else if (step instanceof Step.DeleteGroup deletion) {
      return deleteGroup(deletion);
    } else if (step instanceof Step.Settle) {
      settleGroups(step, stepIndex);
      return null;
    } else if (!GroupSupport.isSupported(step)) {
      return "it needs cluster.groups: 1";
    }
    List<StepRunner> selected =
        runners.values().stream()
            .filter(runner -> selection.containsGroup(runner.getGroup().getNumber()))
            .toList();
    String cause =
        selection.equals(Groups.ALL) || selected.size() == selection.listNumbers().size()
            ? null
            : "a selected group does not exist";
    if (!isGroupStep(step)) {
      activateGroup(selected.isEmpty() ? firstRunner : selected.get(0)).runStep(step, stepIndex);
      return step instanceof Step.Targeted targeted && targeted.nodes().leader() ? cause : null;
    }
    if (step instanceof Step.Write write) {
      addBackgroundOperations(write.count());
    }

    for (StepRunner runner : selected) {
      String groupCause =
          context.queue().isHalted() ? null : runGroupStep(activateGroup(runner), step, stepIndex);
      cause = cause == null ? groupCause : cause;
    }
    return cause;
  }

  private static boolean isGroupStep(Step step) {
    return step instanceof Step.Hosting
        || step instanceof Step.Write
        || step instanceof Step.WriteSized
        || step instanceof Step.Burst
        || step instanceof Step.Snapshot
        || step instanceof Step.CatchUp
        || step instanceof Step.Elect
        || step instanceof Step.Transfer
        || step instanceof Step.ChangeVoters
        || step instanceof Step.ChangeLearners;
  }

  private StepRunner activateGroup(StepRunner runner) {
    runner.getGroup().activateGroup();
    return runner;
  }

  private @Nullable String runGroupStep(StepRunner runner, Step step, int stepIndex) {
    ConsensusGroup group = runner.getGroup();
    if (step instanceof Step.MoveReplica move) {
      return moveReplica(runner, move);
    } else if (step instanceof Step.DeleteReplica deletion) {
      long nodes = group.resolveNodes(deletion.nodes());
      return deleteReplicas(
          runner,
          deletion.nodes().all() ? nodes & ~LivenessCheck.getMembers(group.getValidator()) : nodes,
          deletion.awaited());
    }
    runner.runStep(step, stepIndex);
    return null;
  }

  /** The shares follow Zipf's law with the exponent 1.5: of 32 groups, three get two thirds. */
  private void addBackgroundOperations(long count) {
    runners.forEach(
        (number, runner) -> {
          if (!selection.containsGroup(number)) {
            operationCredits[number] += count / ((number + 1) * Math.sqrt(number + 1));
            long operationCount = (long) operationCredits[number];
            operationCredits[number] -= operationCount;
            if (operationCount > 0) {
              runner.getClients().addOperations(operationCount);
            }
          }
        });
  }

  private @Nullable String createGroup(Step.CreateGroup step) {
    int number = (int) step.group();
    if (runners.containsKey(number)) {
      return "the group exists";
    }
    long voters =
        step.voters().isEmpty()
            ? context.scenario().settings().getInitialVoters()
            : firstRunner.getGroup().resolveNodes(step.voters());
    int voterCount = Long.bitCount(voters);
    if (voterCount == 0
        || (voterCount < 3
            && voterCount != context.getSetting(ClusterSettings.VOTERS)
            && !cluster.hasCapability(Capability.SMALL_GROUPS))) {
      return "the target does not declare SMALL_GROUPS";
    }
    ConsensusGroup group = addGroup(number, voters);
    return step.awaited() ? waitForHosts(group) : null;
  }

  private @Nullable String deleteGroup(Step.DeleteGroup step) {
    StepRunner runner = runners.remove((int) step.group());
    if (runner == null) {
      return "the group does not exist";
    }
    activateGroup(firstRunner);
    runner.getGroup().deleteGroup();
    runner.getClients().dropBacklog();
    return step.awaited() ? waitForHosts(runner.getGroup()) : null;
  }

  private @Nullable String moveReplica(StepRunner runner, Step.MoveReplica step) {
    ConsensusGroup group = runner.getGroup();
    group.waitForLeader();
    long voters = group.getSavedVoters();
    long from = group.resolveNodes(step.from());
    long to = group.resolveNodes(step.to());
    if (from == 0 || (from & ~voters) != 0 || (to & voters) != 0) {
      return "from must be a voter and to must not, but the saved voters were "
          + NodeSet.formatNodes(voters);
    }
    String cause =
        runner
            .getVoterChangeSteps()
            .changeVoters(
                new Step.ChangeVoters(
                    Nodes.createNamed((voters & ~from) | to), ChangeStage.COMMITTED));
    return cause == null ? deleteReplicas(runner, from, step.awaited()) : cause;
  }

  private @Nullable String deleteReplicas(StepRunner runner, long nodes, boolean awaited) {
    ConsensusGroup group = runner.getGroup();
    Supplier<@Nullable String> refusal =
        () -> group.getMembershipRequests().findDeletionRefusal(nodes);
    String cause = waitUntilNull(refusal);
    if (cause != null) {
      return cause;
    }
    group.deleteReplicas(nodes);
    runner.getVoterChangeSteps().permitRejoin(nodes);
    return awaited ? waitForHosts(group) : null;
  }

  /** Waits for the running nodes; the others get their requests after a restart. */
  private @Nullable String waitForHosts(ConsensusGroup group) {
    return waitUntilNull(
        () ->
            cluster.getNodes().stream()
                    .anyMatch(node -> node.isRunning() && group.hasPendingRequest(node))
                ? "a host had not completed its request"
                : null);
  }

  private @Nullable String waitUntilNull(Supplier<@Nullable String> problem) {
    return monitor.runAttempts(
        () -> {
          context
              .queue()
              .runUntil(
                  () -> problem.get() == null,
                  context.getElectionTimeouts(REQUEST_ELECTION_TIMEOUTS));
          return problem.get();
        });
  }

  /** A crash during the check of one group may have harmed a group that was checked before. */
  private void settleGroups(Step step, int stepIndex) {
    runners.values().forEach(runner -> runner.getClients().dropBacklog());
    long crashCount;
    do {
      crashCount = recorder.getStatistics().getCrashCount();
      for (StepRunner runner : runners.values()) {
        if (!context.queue().isHalted()) {
          activateGroup(runner).runStep(step, stepIndex);
        }
      }
    } while (recorder.getStatistics().getCrashCount() > crashCount && !context.queue().isHalted());
  }
}
