package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;

import io.crashpoint.scenario.groups.GroupSupport;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Adapts the steps of one group to a run with several. Those steps go to a few primary groups.
 * Between them, and so during their faults, other groups are created, deleted and moved.
 */
final class GroupGenerator {
  private static final int MAX_PRIMARY_COUNT = 4;
  private static final int MAX_TEMPLATE_COUNT = 3;

  /** About the storage calls of one creation or deletion. */
  private static final int REQUEST_CALL_COUNT = 24;

  private final Settings settings;
  private final RandomStream random;
  private final ResolvedProfile profile;
  private final Nodes allNodes;

  /** The voters of each existing group that is not primary, if every earlier step completes. */
  private final NavigableMap<Integer, Nodes> votersByGroup = new TreeMap<>();

  GroupGenerator(Settings settings, ResolvedProfile profile, long seed) {
    this.settings = settings;
    this.profile = profile;
    random = new RandomStream(seed, "groups", 0);
    allNodes = Nodes.createRange(settings.getNodeCount());
  }

  /** Returns {@code generated} itself if the run has one group. */
  List<Step> addGroupSteps(List<Step> generated) {
    if (!settings.hasSeveralGroups()) {
      return generated;
    }
    List<Step> primarySteps = generated.stream().filter(GroupSupport::isSupported).toList();
    Groups drawn = drawPrimaries();
    // The sizes of commands are planned for the memory of one group.
    Groups primaries =
        primarySteps.stream().anyMatch(Step.WriteSized.class::isInstance)
            ? Groups.createSingleton(drawn.listNumbers().get(0))
            : drawn;
    for (int number = 0; number < settings.getInt(ClusterSettings.GROUPS); number++) {
      if (!primaries.containsGroup(number)) {
        votersByGroup.put(number, Nodes.createNamed(settings.getInitialVoters()));
      }
    }
    int[] indexes = new int[1 + random.nextInt(MAX_TEMPLATE_COUNT)];
    Arrays.setAll(indexes, unused -> 1 + random.nextInt(primarySteps.size()));
    Arrays.sort(indexes);
    List<Step> steps = new ArrayList<>();
    int copiedCount = 0;
    for (int index : indexes) {
      steps.add(new Step.SelectGroups(primaries));
      steps.addAll(primarySteps.subList(copiedCount, index));
      copiedCount = index;
      steps.addAll(generateTemplate(primaries));
    }
    steps.add(new Step.SelectGroups(primaries));
    steps.addAll(primarySteps.subList(copiedCount, primarySteps.size()));
    return steps;
  }

  private Groups drawPrimaries() {
    int groupCount = settings.getInt(ClusterSettings.GROUPS);
    long bits = 1L << (random.nextBoolean() ? 0 : random.nextInt(groupCount));
    int extraCount = SOMETIMES.drawOutcome(random) ? MAX_PRIMARY_COUNT - 1 : 0;
    for (int count = 0; count < extraCount; count++) {
      bits |= 1L << random.nextInt(groupCount);
    }
    return new Groups(bits);
  }

  private List<Step> generateTemplate(Groups primaries) {
    StepList steps = new StepList(settings, random, profile);
    List<Integer> absent =
        Groups.ALL.listNumbers().stream()
            .filter(
                number -> !primaries.containsGroup(number) && !votersByGroup.containsKey(number))
            .toList();
    if (votersByGroup.isEmpty() || (!absent.isEmpty() && SOMETIMES.drawOutcome(random))) {
      addCreation(steps, absent.get(0));
    } else {
      int number = random.drawElement(List.copyOf(votersByGroup.keySet()));
      Nodes voters = Objects.requireNonNull(votersByGroup.get(number));
      Nodes node = random.drawNodes(voters, 1);
      steps.addStep(new Step.SelectGroups(Groups.createSingleton(number)));
      steps.addWrites(8, true);
      steps.addStep(SOMETIMES, new Step.Snapshot(Nodes.ALL));
      if (number == 0 || random.nextBoolean()) {
        addMoves(steps, number, voters, node);
      } else {
        addDeletion(steps, number, node);
      }
    }
    return steps.getSteps();
  }

  private void addCreation(StepList steps, int number) {
    Nodes voters = random.drawNodes(allNodes, settings.getInt(ClusterSettings.VOTERS));
    Nodes node = random.drawNodes(voters, 1);
    votersByGroup.put(number, voters);
    addInterruption(steps, node);
    steps.addStep(new Step.CreateGroup(number, voters, USUALLY.drawOutcome(random), false));
    addCrashAfterRequest(steps, node);
    steps.addStep(new Step.SelectGroups(Groups.createSingleton(number)));
    steps.addWrites(8, true);
    // The replica of a deleted group with this number may have left its messages behind.
    steps.addStep(SOMETIMES, new Step.Redeliver(node, random.drawBetween(1, 64)));
    addCrashAfterRequest(steps, node);
  }

  private void addDeletion(StepList steps, int number, Nodes node) {
    votersByGroup.remove(number);
    boolean nodeDown = steps.drawOption(SOMETIMES);
    if (nodeDown) {
      steps.addCrash(node, StepList.UNTIL_RESTART);
    } else if (steps.drawOption(HALF)) {
      addInstallStart(steps, node);
    }
    addInterruption(steps, node);
    steps.addStep(new Step.DeleteGroup(number, !nodeDown && USUALLY.drawOutcome(random), false));
    addCrashAfterRequest(steps, node);
    if (USUALLY.drawOutcome(random)) {
      addCreation(steps, number);
    }
    steps.addStepIf(nodeDown, new Step.Restart(node));
  }

  private void addMoves(StepList steps, int number, Nodes voters, Nodes node) {
    if (allNodes.minus(voters).isEmpty()) {
      return;
    }
    Nodes spare = random.drawNodes(allNodes.minus(voters), 1);
    if (steps.drawOption(HALF)) {
      addInstallStart(steps, node);
      steps.addStep(HALF, new Step.StallDisk(node, steps.drawDuration(), steps.drawExecutor()));
    }
    addMove(steps, node, spare);
    if (USUALLY.drawOutcome(random)) {
      steps.addStep(HALF, new Step.Snapshot(Nodes.ALL));
      addMove(steps, spare, node);
    } else {
      votersByGroup.put(number, voters.minus(node).plus(spare));
    }
  }

  private void addMove(StepList steps, Nodes from, Nodes to) {
    Nodes node = random.nextBoolean() ? from : to;
    if (random.nextBoolean()) {
      addInterruption(steps, node);
    }
    steps.addStep(new Step.MoveReplica(from, to, USUALLY.drawOutcome(random), false));
    addCrashAfterRequest(steps, node);
    steps.addWrites(6, true);
  }

  /** Ends once {@code node} has received a part of a snapshot. */
  private void addInstallStart(StepList steps, Nodes node) {
    steps.addLag(node);
    steps.addStep(new Step.Heal(node));
    steps.addStep(
        new Step.WaitFor(
            Trigger.CHUNK,
            node,
            random.drawBetween(1, settings.getSnapshotChunkCount()),
            steps.drawElectionSpan(),
            false));
  }

  private void addInterruption(StepList steps, Nodes node) {
    if (steps.drawOption(HALF)) {
      FaultEffect crash = steps.drawCrash(steps.drawDuration(), Nodes.NONE);
      steps.addArmedFault(node, crash, REQUEST_CALL_COUNT, PhaseFilter.ANY);
    }
  }

  private static void addCrashAfterRequest(StepList steps, Nodes node) {
    if (steps.drawOption(HALF)) {
      steps.addCrash(node, steps.drawDuration());
    }
  }
}
