package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.names.NameCalls;
import io.crashpoint.sandbox.sockets.SimulatedServerSocket;
import io.crashpoint.sandbox.sockets.SimulatedSocket;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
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
import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Injects faults into a connection from node A to node B. */
class TcpTransportTest {
  private static final LoadedTarget TARGET =
      FakeRuns.loadTarget("threads=simulated\nsockets=simulated", List.of());
  private static final int PORT = 7000;

  private RunContext context;
  private Recorder recorder;
  private Cluster cluster;
  private ConsensusGroup group;
  private ClusterNode nodeA;
  private ClusterNode nodeB;
  private ServerSocket listener;
  private Socket client;
  private Socket server;

  private void connectNodes(String yaml) {
    context =
        RunContext.create(
            TARGET, FakeRuns.createScenario("steps: [settle]\n" + yaml), new PagePool(0));
    recorder = new Recorder(context, RunListener.NONE, FaultPolicy.NONE, false);
    cluster = new Cluster(context, recorder);
    group = cluster.addFirstGroup();
    nodeA = cluster.getNode(0);
    nodeB = cluster.getNode(1);
    cluster.startNewNodes(0b11);
    listener = startCall(nodeB, () -> new SimulatedServerSocket(PORT)).getNow(null);
    client = startCall(nodeA, TcpTransportTest::connectToB).getNow(null);
    server = startCall(nodeB, listener::accept).getNow(null);
  }

  @AfterEach
  void releaseResources() {
    cluster.releaseResources();
  }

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
    assertFailure(startCall(nodeA, TcpTransportTest::connectToB), "Connection refused");
  }

  @Test
  void restartedProcessCanListenOnItsPortAgain() {
    connectNodes("");
    crashNode(nodeB, FaultKind.PROCESS_KILL);
    nodeB.start();

    assertThat(startCall(nodeB, () -> new SimulatedServerSocket(PORT))).isCompleted();
    assertThat(startCall(nodeA, TcpTransportTest::connectToB)).isCompleted();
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
  void partitionDelaysBytesAndEndsConnects() {
    connectNodes("");
    cluster.getNetwork().blockLinks(0b01, 0b10);
    writeBytes(nodeA, client, new byte[] {7});
    CompletableFuture<?> read = readByte(nodeB, server);
    CompletableFuture<?> connect = startCall(nodeA, TcpTransportTest::connectToB);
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
  void decodedMessageIsSentWithItsLastByteAndReceivedWithItsLastWrite() {
    connectNodes("");
    List<Event> events = new ArrayList<>();
    decodeLines(events, () -> false);
    Socket sender = startCall(nodeA, TcpTransportTest::connectToB).getNow(null);
    Socket receiver = startCall(nodeB, listener::accept).getNow(null);

    writeBytes(nodeA, sender, new byte[] {1});
    assertThat(events).isEmpty();
    writeBytes(nodeA, sender, new byte[] {2, '\n'});
    readByte(nodeB, receiver);
    Event.MessageSent sent = (Event.MessageSent) events.get(0);
    assertThat(events).hasSize(1);
    assertThat(cluster.getNetwork().getTraffic().hasSentTo(1, 0)).isTrue();
    readByte(nodeB, receiver);

    assertThat(events)
        .containsExactly(sent, new Event.MessageReceived(sent.messageId(), 0, sent.message()));
  }

  @Test
  void decodedConnectionWaitsForTheRecovery() {
    connectNodes("");
    AtomicBoolean recovering = new AtomicBoolean(true);
    decodeLines(new ArrayList<>(), recovering::get);
    CompletableFuture<Socket> connect = startCall(nodeA, TcpTransportTest::connectToB);
    assertThat(connect).isNotDone();

    recovering.set(false);
    advanceSeconds(1);

    assertThat(connect).isCompleted();
  }

  private void decodeLines(List<Event> events, BooleanSupplier recovering) {
    DecodedStream.Owner owner =
        new DecodedStream.Owner() {
          @Override
          public StreamDecoder createDecoder(int serverPort, boolean isClient) {
            return bytes ->
                bytes[bytes.length - 1] == '\n'
                    ? List.of(new Message(Message.Kind.HEARTBEAT, 1, 0, 0, false))
                    : List.of();
          }

          @Override
          public boolean isRecovering() {
            return recovering.getAsBoolean();
          }

          @Override
          public void recordMessage(Event event) {
            events.add(event);
          }

          @Override
          public void reportError(RuntimeException error) {
            throw error;
          }
        };
    cluster.getNetwork().getTcp().decodeStreams(0, owner);
    cluster.getNetwork().getTcp().decodeStreams(1, owner);
  }

  @Test
  void serverAcceptsNoConnectionWhoseReplyIsBlocked() throws IOException {
    connectNodes("");
    cluster.getNetwork().blockLinks(0b10, 0b01);
    listener.setSoTimeout(1_000);

    assertThat(startCall(nodeA, TcpTransportTest::connectToB)).isNotDone();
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
    Socket first = startCall(process, TcpTransportTest::connectToB).getNow(null);
    Socket accepted = startCall(nodeB, listener::accept).getNow(null);
    writeBytes(nodeB, accepted, new byte[] {4});

    crashNode(nodeB, FaultKind.PROCESS_KILL);
    nodeB.start();
    cluster.getNetwork().isolateNodes(0b10);
    startCall(nodeB, () -> new SimulatedServerSocket(PORT));

    assertThat(startCall(process, () -> first.getInputStream().readAllBytes()).getNow(null))
        .containsExactly(4);
    assertThat(startCall(process, TcpTransportTest::connectToB)).isCompleted();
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

  private void runStep(Step step) {
    new StepRunner(context, group, new Clients(context, group), recorder).runStep(step, 0);
  }

  private static Socket connectToB() throws IOException {
    return new SimulatedSocket("node-b", PORT);
  }

  private void crashNode(ClusterNode node, FaultKind kind) {
    cluster.crashNodes(
        List.of(node), new FaultEffect(kind, Loss.ALL, Duration.ofHours(1), Nodes.NONE));
  }

  private CompletableFuture<Integer> readByte(ClusterNode node, Socket socket) {
    return startCall(node, () -> socket.getInputStream().read());
  }

  private CompletableFuture<?> writeBytes(ClusterNode node, Socket socket, byte[] bytes) {
    return startCall(
        node,
        () -> {
          socket.getOutputStream().write(bytes);
          return socket;
        });
  }

  private <T> CompletableFuture<T> startCall(ClusterNode node, Callable<T> call) {
    return startCall(node.findIncarnation(), call);
  }

  /** Makes {@code call} in {@code process}, and lets two seconds pass. */
  private <T> CompletableFuture<T> startCall(Incarnation process, Callable<T> call) {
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

  private void advanceSeconds(long seconds) {
    context.queue().advanceTime(seconds * 1_000_000);
    assertThat(context.queue().isHalted()).isFalse();
  }

  private static void assertFailure(CompletableFuture<?> result, String expectedMessage) {
    assertThat(result.handle((value, failure) -> String.valueOf(failure)).getNow("blocked"))
        .endsWith(expectedMessage);
  }
}
