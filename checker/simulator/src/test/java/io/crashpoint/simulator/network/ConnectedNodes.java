package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.sockets.SimulatedServerSocket;
import io.crashpoint.sandbox.sockets.SimulatedSocket;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.step.StepRunner;
import io.crashpoint.simulator.workload.Clients;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** A simulated cluster with a connection from node A to node B. */
abstract class ConnectedNodes {
  static final LoadedTarget TARGET =
      FakeRuns.loadTarget("threads=simulated\nsockets=simulated", List.of());
  static final int PORT = 7000;

  RunContext context;
  Recorder recorder;
  Cluster cluster;
  ConsensusGroup group;
  ClusterNode nodeA;
  ClusterNode nodeB;
  ServerSocket listener;
  Socket client;
  Socket server;

  void connectNodes(String yaml) {
    connectNodes(TARGET, yaml);
  }

  void connectNodes(LoadedTarget target, String yaml) {
    connectNodes(target, FakeRuns.createScenario("steps: [settle]\n" + yaml));
  }

  void connectNodes(LoadedTarget target, Scenario scenario) {
    context = RunContext.create(target, scenario, new PagePool(0));
    recorder = new Recorder(context, RunListener.NONE, FaultPolicy.NONE, false);
    cluster = new Cluster(context, recorder);
    group = cluster.addFirstGroup();
    nodeA = cluster.getNode(0);
    nodeB = cluster.getNode(1);
    cluster.startNewNodes(0b11);
    listener = startCall(nodeB, () -> new SimulatedServerSocket(PORT)).getNow(null);
    client = startCall(nodeA, ConnectedNodes::connectToB).getNow(null);
    server = startCall(nodeB, listener::accept).getNow(null);
  }

  @AfterEach
  void releaseResources() {
    cluster.releaseResources();
  }

  void runStep(Step step) {
    new StepRunner(context, group, new Clients(context, group), recorder).runStep(step, 0);
  }

  static Socket connectToB() throws IOException {
    return new SimulatedSocket("node-b", PORT);
  }

  void crashNode(ClusterNode node, FaultKind kind) {
    cluster.crashNodes(
        List.of(node), new FaultEffect(kind, Loss.ALL, Duration.ofHours(1), Nodes.NONE));
  }

  CompletableFuture<Integer> readByte(ClusterNode node, Socket socket) {
    return startCall(node, () -> socket.getInputStream().read());
  }

  CompletableFuture<?> writeBytes(ClusterNode node, Socket socket, byte[] bytes) {
    return startCall(
        node,
        () -> {
          socket.getOutputStream().write(bytes);
          return socket;
        });
  }

  <T> CompletableFuture<T> startCall(ClusterNode node, Callable<T> call) {
    return startCall(node.findIncarnation(), call);
  }

  /** Makes {@code call} in {@code process}, and lets two seconds pass. */
  <T> CompletableFuture<T> startCall(Incarnation process, Callable<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    process.submitTask(
        () -> {
          try {
            result.complete(call.call());
          } catch (Exception exception) {
            result.completeExceptionally(exception);
          }
        });
    advanceSeconds(2);
    return result;
  }

  void advanceSeconds(long seconds) {
    context.queue().advanceTime(seconds * 1_000_000);
    assertThat(context.queue().isHalted()).isFalse();
  }

  static void assertFailure(CompletableFuture<?> result, String expectedMessage) {
    assertThat(result.handle((value, failure) -> String.valueOf(failure)).getNow("blocked"))
        .endsWith(expectedMessage);
  }
}
