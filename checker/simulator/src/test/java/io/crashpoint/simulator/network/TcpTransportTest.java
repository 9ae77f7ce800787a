package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.names.NameCalls;
import io.crashpoint.sandbox.sockets.SimulatedServerSocket;
import io.crashpoint.sandbox.sockets.SimulatedSocket;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Injects faults into a connection from node A to node B. */
class TcpTransportTest extends ConnectedNodes {
  @Test
  void hostsSeeEachOthersAddresses() throws IOException {
    connectNodes("");

    assertThat(server.getInetAddress()).isEqualTo(NameCalls.getByName("node-a"));
    assertThat(server.getLocalAddress()).isEqualTo(NameCalls.getByName("node-b"));
    assertFailure(
        startCall(nodeA, () -> new SimulatedSocket("localhost", PORT)), "Connection refused");
    assertFailure(
        startCall(nodeA, () -> new SimulatedSocket("elsewhere", PORT)), "No route to host");
  }

  @Test
  void listenerOnLoopbackRefusesOtherHosts() {
    connectNodes("");
    startCall(nodeA, () -> new SimulatedServerSocket(PORT, 0, InetAddress.getLoopbackAddress()))
        .getNow(null);

    assertFailure(
        startCall(nodeB, () -> new SimulatedSocket("node-a", PORT)), "Connection refused");
  }

  @Test
  void killedProcessDeliversItsBytesAndThenCloses() {
    connectNodes("");
    cluster.getNetwork().isolateNodes(0b10);
    writeBytes(nodeB, server, new byte[] {1, 2});
    crashNode(nodeB, FaultKind.PROCESS_KILL);
    cluster.getNetwork().healNodes(0b10);

    assertThat(startCall(nodeA, () -> client.getInputStream().readAllBytes()))
        .isCompletedWithValueMatching(bytes -> bytes.length == 2);
    assertFailure(startCall(nodeA, ConnectedNodes::connectToB), "Connection refused");
  }

  @Test
  void restartedProcessCanListenOnItsPortAgain() {
    connectNodes("");
    crashNode(nodeB, FaultKind.PROCESS_KILL);
    nodeB.start();

    assertThat(startCall(nodeB, () -> new SimulatedServerSocket(PORT))).isCompleted();
    assertThat(startCall(nodeA, ConnectedNodes::connectToB)).isCompleted();
  }

  @Test
  void powerLossLeavesTheConnectionHalfOpenUntilAWrite() throws IOException {
    connectNodes("");
    crashNode(nodeB, FaultKind.POWER_LOSS);
    nodeB.start();
    client.setSoTimeout(1_000);

    assertFailure(readByte(nodeA, client), "Read timed out");
    assertThat(writeBytes(nodeA, client, new byte[1])).isCompleted();
    assertFailure(readByte(nodeA, client), "Connection reset");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unacknowledgedWriteLearnsOfAPowerLossAfterAOneWayPartition(boolean writesFirst) {
    connectNodes("");
    cluster.getNetwork().blockLinks(0b10, 0b01);
    if (writesFirst) {
      writeBytes(nodeA, client, new byte[1]);
    }
    crashNode(nodeB, FaultKind.POWER_LOSS);
    nodeB.start();
    if (!writesFirst) {
      writeBytes(nodeA, client, new byte[1]);
    }
    CompletableFuture<?> read = readByte(nodeA, client);
    advanceSeconds(5);
    assertThat(read).isNotDone();

    cluster.getNetwork().connectNodes(0b11);
    advanceSeconds(5);

    assertFailure(read, "Connection reset");
  }

  @Test
  void connectIsRefusedAfterAOneWayPartition() {
    connectNodes("");
    cluster.getNetwork().blockLinks(0b10, 0b01);
    CompletableFuture<?> connect = startCall(nodeA, () -> new SimulatedSocket("node-b", PORT + 1));
    assertThat(connect).isNotDone();

    cluster.getNetwork().connectNodes(0b11);
    advanceSeconds(5);

    assertFailure(connect, "Connection refused");
  }

  @Test
  void oneWayPartitionKeepsTheConnectionOfLivingPeers() {
    connectNodes("");
    cluster.getNetwork().blockLinks(0b10, 0b01);
    writeBytes(nodeA, client, new byte[] {7});
    advanceSeconds(5);
    cluster.getNetwork().connectNodes(0b11);
    advanceSeconds(5);
    writeBytes(nodeA, client, new byte[] {8});

    assertThat(readByte(nodeB, server)).isCompletedWithValue(7);
    assertThat(readByte(nodeB, server)).isCompletedWithValue(8);
  }

  @Test
  void blockedWriterLearnsOfAPowerLoss() {
    connectNodes("");
    CompletableFuture<?> write = writeBytes(nodeA, client, new byte[8 << 20]);
    crashNode(nodeB, FaultKind.POWER_LOSS);
    advanceSeconds(5);
    assertThat(write).isNotDone();

    nodeB.start();
    advanceSeconds(5);

    assertFailure(write, "Connection reset by peer");
  }

  @Test
  void keepaliveEndsAHalfOpenConnection() throws IOException {
    connectNodes("");
    client
        .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 10)
        .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1)
        .setKeepAlive(true);
    CompletableFuture<?> read = readByte(nodeA, client);
    advanceSeconds(60);
    assertThat(read).isNotDone();

    crashNode(nodeB, FaultKind.POWER_LOSS);
    advanceSeconds(25);

    assertFailure(read, "Connection timed out");
  }

  @Test
  void keepaliveAndConnectTimeoutFollowTheTimeScale() throws IOException {
    Target fastTarget =
        new ForwardingTarget(TARGET.getTarget()) {
          @Override
          public int getTimeScale() {
            return 100;
          }
        };
    connectNodes(TARGET.withTarget(fastTarget), "");
    client.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 900).setKeepAlive(true);
    CompletableFuture<?> read = readByte(nodeA, client);
    crashNode(nodeB, FaultKind.POWER_LOSS);
    CompletableFuture<?> connect = startCall(nodeA, ConnectedNodes::connectToB);
    advanceSeconds(20);

    assertFailure(read, "Connection timed out");
    assertFailure(connect, "Connection timed out");
  }

  @Test
  void partitionDelaysBytesAndEndsConnects() {
    connectNodes("");
    cluster.getNetwork().blockLinks(0b01, 0b10);
    writeBytes(nodeA, client, new byte[] {7});
    CompletableFuture<?> read = readByte(nodeB, server);
    CompletableFuture<?> connect = startCall(nodeA, ConnectedNodes::connectToB);
    advanceSeconds(130);
    assertThat(read).isNotDone();
    assertFailure(connect, "Connection timed out");

    cluster.getNetwork().connectNodes(0b11);
    advanceSeconds(1);

    assertThat(read.getNow(null)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backoffDelaysBytesAfterAPartitionUntilTheFaultsEnd(boolean reliable) {
    connectNodes("network: {backoff: true}");
    cluster.getNetwork().setReliable(reliable);
    int lateCount = 0;
    for (int round = 0; round < 10; round++) {
      cluster.getNetwork().blockLinks(0b01, 0b10);
      writeBytes(nodeA, client, new byte[] {7});
      CompletableFuture<?> read = readByte(nodeB, server);
      cluster.getNetwork().connectNodes(0b11);
      context.queue().advanceTime(context.getElectionTimeouts(1));
      lateCount += read.isDone() ? 0 : 1;
      advanceSeconds(60);
      assertThat(read.getNow(null)).isEqualTo(7);
    }

    assertThat(lateCount).isBetween(reliable ? 0 : 5, reliable ? 0 : 10);
  }

  @Test
  void waitForMessagesCountsBothDirections() {
    connectNodes("");
    long startMicros = context.queue().getNowMicros();
    for (int index = 1; index <= 3; index++) {
      ClusterNode sender = index == 1 ? nodeB : nodeA;
      Socket socket = index == 1 ? server : client;
      context
          .queue()
          .scheduleAt(
              startMicros + index * 1000L,
              () -> sender.findIncarnation().submitTask(() -> writeByte(socket)));
    }

    runStep(
        new Step.WaitFor(
            Trigger.MESSAGE, Nodes.createSingleton(1), 2, Duration.ofSeconds(1), true));

    assertThat(context.queue().getNowMicros() - startMicros).isBetween(2000L, 2999L);
  }

  private static void writeByte(Socket socket) {
    try {
      socket.getOutputStream().write(1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Test
  void serverAcceptsNoConnectionWhoseReplyIsBlocked() throws IOException {
    connectNodes("");
    cluster.getNetwork().blockLinks(0b10, 0b01);
    listener.setSoTimeout(1_000);

    assertThat(startCall(nodeA, ConnectedNodes::connectToB)).isNotDone();
    assertFailure(startCall(nodeB, listener::accept), "Accept timed out");
  }

  @Test
  void lossyLinkKeepsTheOrderOfBytes() {
    connectNodes("network: {loss_percent: 20, reorder_percent: 50, duplicate_percent: 50}");
    byte[] bytes = new byte[6 << 20];
    new Random(1).nextBytes(bytes);

    startCall(
        nodeA,
        () -> {
          for (int offset = 0; offset < bytes.length; offset += 4_096) {
            client.getOutputStream().write(bytes, offset, 4_096);
          }
          return client;
        });
    CompletableFuture<byte[]> read =
        startCall(nodeB, () -> server.getInputStream().readNBytes(bytes.length));
    advanceSeconds(60);

    assertThat(read.getNow(null)).isEqualTo(bytes);
  }

  @Test
  void bandwidthDelaysBytes() {
    connectNodes("network: {bandwidth: 100KB}");
    writeBytes(nodeA, client, new byte[1_000_000]);
    CompletableFuture<byte[]> read =
        startCall(nodeB, () -> server.getInputStream().readNBytes(1_000_000));

    advanceSeconds(5);
    assertThat(read).isNotDone();
    advanceSeconds(5);
    assertThat(read).isCompleted();
  }

  @Test
  void stepResetsAConnectionAtTheChosenByte() {
    connectNodes("");
    context
        .queue()
        .scheduleAfter(
            1_000,
            () ->
                nodeA
                    .findIncarnation()
                    .submitTask(() -> client.getOutputStream().write(new byte[10])));

    runStep(new Step.ResetConnections(Nodes.createSingleton(0), 3));

    assertThat(startCall(nodeB, () -> server.getInputStream().read(new byte[10])))
        .isCompletedWithValue(3);
    assertFailure(readByte(nodeB, server), "Connection reset");
    assertFailure(readByte(nodeA, client), "Connection reset");
  }

  @Test
  void stepResetsIdleConnectionsAtBothEnds() {
    connectNodes("");

    runStep(new Step.ResetConnections(Nodes.createSingleton(1), 0));

    assertFailure(readByte(nodeA, client), "Connection reset");
    assertFailure(readByte(nodeB, server), "Connection reset");
  }

  @Test
  void resetThatIsNeverDueIsCancelled() {
    connectNodes("");
    runStep(new Step.ResetConnections(Nodes.createSingleton(0), 3));

    writeBytes(nodeA, client, new byte[10]);

    assertThat(startCall(nodeB, () -> server.getInputStream().read(new byte[10])))
        .isCompletedWithValue(10);
    assertThat(FakeRuns.runScript("steps: [{write: 1}, {reset_connections: A}]").message())
        .contains("there was no TCP connection");
  }

  @Test
  void clientProcessOutlivesItsServerAndReachesAnIsolatedOne() {
    connectNodes("");
    Incarnation process = cluster.startClientProcess().getIncarnation();
    Socket first = startCall(process, ConnectedNodes::connectToB).getNow(null);
    Socket accepted = startCall(nodeB, listener::accept).getNow(null);
    writeBytes(nodeB, accepted, new byte[] {4});

    crashNode(nodeB, FaultKind.PROCESS_KILL);
    nodeB.start();
    cluster.getNetwork().isolateNodes(0b10);
    startCall(nodeB, () -> new SimulatedServerSocket(PORT));

    assertThat(startCall(process, () -> first.getInputStream().readAllBytes()).getNow(null))
        .containsExactly(4);
    assertThat(startCall(process, ConnectedNodes::connectToB)).isCompleted();
  }

  @Test
  void electionDelaysTheBytesOfTheOldLeader() {
    connectNodes("");
    List<Integer> availableCounts = new ArrayList<>();
    context
        .queue()
        .scheduleAfter(
            1_000,
            () -> nodeA.findIncarnation().submitTask(() -> client.getOutputStream().write(1)));
    context
        .queue()
        .scheduleAfter(
            100_000,
            () ->
                nodeB
                    .findIncarnation()
                    .submitTask(() -> availableCounts.add(server.getInputStream().available())));

    runStep(new Step.Elect(Nodes.createSingleton(1)));

    assertThat(availableCounts).containsExactly(0);
    assertThat(readByte(nodeB, server)).isCompletedWithValue(1);
  }

  @Test
  void traceDigestDependsOnTheWrittenBytes() {
    List<Long> digests = new ArrayList<>();
    for (byte value : new byte[] {1, 1, 2}) {
      connectNodes("");
      writeBytes(nodeA, client, new byte[] {value});
      digests.add(recorder.getDigest());
      cluster.releaseResources();
    }

    assertThat(digests.get(0)).isEqualTo(digests.get(1)).isNotEqualTo(digests.get(2));
  }
}
