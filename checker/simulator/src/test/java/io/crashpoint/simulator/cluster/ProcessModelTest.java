package io.crashpoint.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fake.FakeHostTarget;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A process holds several replicas, or none. */
class ProcessModelTest {
  private static final FaultEffect POWER_LOSS = FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL);

  private final RunContext context =
      RunContext.create(
          FakeRuns.TARGET.withTarget(new FakeHostTarget(FakeHostTarget.Defect.NONE)),
          createScenario(),
          new PagePool(0));
  private final Recorder recorder =
      new Recorder(context, RunListener.NONE, FaultPolicy.NONE, false);
  private final Cluster cluster = new Cluster(context, recorder);
  private final ConsensusGroup first = cluster.addFirstGroup();
  private final ConsensusGroup second = cluster.addHostedGroup(1, 0b1);
  private final Map<ConsensusGroup, Clients> clientsByGroup = new HashMap<>();
  private final ClusterNode node = cluster.getNode(0);

  @AfterEach
  void releaseResources() {
    cluster.releaseResources();
  }

  @Test
  void oneCrashEndsTheReplicasOfBothGroups() {
    List<Event> firstEvents = collectEvents(first);
    List<Event> secondEvents = collectEvents(second);
    writeToBothGroups();

    cluster.crashNodes(List.of(node), POWER_LOSS);

    assertThat(first.getLeader()).isNull();
    assertThat(second.getLeader()).isNull();
    assertThat(firstEvents).endsWith(new Event.Crashed(true));
    assertThat(secondEvents).endsWith(new Event.Crashed(true));
    assertThat(recorder.getStatistics().getCrashCount()).isOne();

    advanceTime();
    writeCommands(first, 1);
    writeCommands(second, 1);

    assertThat(node.getIncarnationNumber()).isEqualTo(2);
    assertThat(first.getAppliedCommandIndex(node)).isEqualTo(4);
    assertThat(second.getAppliedCommandIndex(node)).isEqualTo(2);
    assertThat(first.getValidator().finishTrace().verdict()).isEqualTo(Verdict.PASS);
    assertThat(second.getValidator().finishTrace().verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void lossOfOneGroupsFileViolatesOnlyItsModel() throws IOException {
    writeToBothGroups();
    Files.delete(second.findReplica(node).getDataDirectory().resolve("group-1/state"));

    node.getExits().killProcess();
    advanceTime();

    assertThat(first.getValidator().getFirstViolation()).isNull();
    assertThat(second.getValidator().getFirstViolation()).isNotNull();
    assertThat(context.queue().isHalted()).isTrue();
  }

  @Test
  void messageReachesOnlyTheReplicaOfItsGroup() {
    List<Event> firstEvents = collectEvents(first);
    List<Event> secondEvents = collectEvents(second);
    first.startReplicas(0b11);
    second.startReplicas(0b11);
    advanceTime();

    second.submitCall(node, library -> second.findReplica(node).sendMessage(1, "payload"));
    advanceTime();

    assertThat(secondEvents).filteredOn(Event.MessageReceived.class::isInstance).hasSize(1);
    assertThat(firstEvents).noneMatch(Event.MessageReceived.class::isInstance);
  }

  @Test
  void cleanStopEndsTheProcessOnce() {
    List<Event> secondEvents = collectEvents(second);
    writeToBothGroups();

    node.getExits().requestStop(1_000);
    advanceTime();

    assertThat(secondEvents).containsOnlyOnce(new Event.Crashed(false));
    assertThat(node.getIncarnationNumber()).isEqualTo(2);
    assertThat(second.getLeader()).isSameAs(node);
  }

  @Test
  void processWithoutReplicaOutlivesTheNodes() throws IOException {
    writeToBothGroups();
    List<Event> firstEvents = collectEvents(first);
    Incarnation client = cluster.startClientProcess().getIncarnation();
    List<Object> sandboxedProcesses = new ArrayList<>();
    client.submitTask(
        () -> Files.writeString(client.getDataDirectory().resolve("unsynced"), "kept"));
    assertThat(firstEvents).isEmpty();

    cluster.crashNodes(cluster.getNodes(), POWER_LOSS);
    client.submitTask(() -> sandboxedProcesses.add(context.sandbox().getEnvironment()));
    advanceTime();

    assertThat(sandboxedProcesses).containsExactly(client);
    assertThat(Files.readString(client.getDataDirectory().resolve("unsynced"))).isEqualTo("kept");
    assertThat(node.findIncarnation().getDataDirectory().resolve("unsynced")).doesNotExist();
  }

  @Test
  void failureOfAProcessWithoutReplicaIsAnErrorOfTheRun() {
    cluster
        .startClientProcess()
        .getIncarnation()
        .submitTask(
            () -> {
              throw new IOException("no session");
            });

    assertThat(context.queue().isHalted()).isTrue();
    assertThatThrownBy(recorder::throwCheckerError).hasMessageContaining("no session");
  }

  private static Scenario createScenario() {
    Scenario scenario = FakeRuns.createScenario("steps: [settle]");
    return scenario.withSettings(scenario.settings().withValue(ClusterSettings.GROUPS, 2L));
  }

  /** Both groups write index 1, with different commands. */
  private void writeToBothGroups() {
    first.startReplicas(0b1);
    second.startReplicas(0b1);
    advanceTime();
    writeCommands(first, 3);
    writeCommands(second, 1);
    assertThat(first.getValidator().getSavedIndex()).isEqualTo(3);
    assertThat(second.getValidator().getSavedIndex()).isEqualTo(1);
  }

  private void writeCommands(ConsensusGroup group, int commandCount) {
    clientsByGroup
        .computeIfAbsent(group, key -> new Clients(context, group))
        .addOperations(commandCount);
    advanceTime();
  }

  private void advanceTime() {
    context.queue().runUntil(() -> false, context.getElectionTimeouts(20));
  }

  private static List<Event> collectEvents(ConsensusGroup group) {
    List<Event> events = new ArrayList<>();
    group.getTrace().addObserver((node, event) -> events.add(event));
    return events;
  }
}
