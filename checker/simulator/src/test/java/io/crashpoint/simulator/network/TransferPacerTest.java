package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.ProgressTracker;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferPacerTest {
  private static final int SNAPSHOT_BYTES = 16_000_000;
  private static final long INTERVAL_MICROS = 100_000;

  private long progressMark;

  private static RunContext createContext() {
    return createContext(new FakeTarget(), "disk: {latency: 10ms}\nsteps: [settle]");
  }

  private static RunContext createContext(Target target, String script) {
    Scenario small = FakeRuns.createScenario(script);
    Scenario large =
        small.withSettings(
            small
                .settings()
                .withValue(ClusterSettings.SNAPSHOT_BYTES, (long) SNAPSHOT_BYTES)
                .withValue(ClusterSettings.SNAPSHOT_CHUNK_BYTES, (long) SNAPSHOT_BYTES));
    return RunContext.create(FakeRuns.TARGET.withTarget(target), large, new PagePool(0));
  }

  private Link createLink() {
    return new Link(createContext(), () -> progressMark);
  }

  /** Returns the delay of a chunk that is sent at {@code sendMicros}. */
  private static long transmitChunk(Link link, long byteCount, long sendMicros) {
    return link.transmitBytes(new Link.Size(byteCount, true), sendMicros) - sendMicros;
  }

  @Test
  void repeatedTransferIsPacedUntilProgress() {
    Link link = createLink();

    assertThat(IntStream.range(0, 10).mapToLong(index -> transmitChunk(link, SNAPSHOT_BYTES, 0)))
        .containsOnly(0L);
    assertThat(IntStream.range(0, 3).mapToLong(index -> transmitChunk(link, SNAPSHOT_BYTES, 0)))
        .containsOnly(INTERVAL_MICROS);
    assertThat(link.transmitBytes(new Link.Size(32, false), 0)).isZero();
    assertThat(transmitChunk(link, SNAPSHOT_BYTES / 10, INTERVAL_MICROS))
        .isEqualTo(INTERVAL_MICROS / 10);
    assertThat(transmitChunk(link, SNAPSHOT_BYTES / 10, INTERVAL_MICROS))
        .isEqualTo(INTERVAL_MICROS / 5);

    progressMark++;
    assertThat(transmitChunk(link, SNAPSHOT_BYTES, INTERVAL_MICROS)).isZero();
  }

  @Test
  void pacingEndsAfterAHundredElectionTimeouts() {
    Link link = createLink();
    for (int index = 0; index < 11; index++) {
      transmitChunk(link, SNAPSHOT_BYTES, 0);
    }
    long endMicros = 200 * INTERVAL_MICROS;

    assertThat(transmitChunk(link, SNAPSHOT_BYTES, endMicros - 1)).isEqualTo(INTERVAL_MICROS);
    assertThat(
            IntStream.range(0, 10)
                .mapToLong(index -> transmitChunk(link, SNAPSHOT_BYTES, endMicros)))
        .containsOnly(0L);
    assertThat(transmitChunk(link, SNAPSHOT_BYTES, endMicros)).isEqualTo(INTERVAL_MICROS);
  }

  @Test
  void renewedCreditEndsPacing() {
    Network network = new Network(createContext(), new ProgressTracker(5), packet -> {});
    for (int index = 0; index < 11; index++) {
      network.transmitSegment(0, 1, SNAPSHOT_BYTES);
    }
    assertThat(network.transmitSegment(0, 1, SNAPSHOT_BYTES)).isEqualTo(INTERVAL_MICROS);

    network.renewLinkCredits();

    assertThat(network.transmitSegment(0, 1, SNAPSHOT_BYTES)).isZero();
  }

  @Test
  void oneTransferOfEachGroupIsNotPaced() {
    RunContext context = createContext();
    context.startedSteps().recordGroupCount(32);
    Link link = new Link(context, () -> progressMark);

    assertThat(IntStream.range(0, 32).mapToLong(index -> transmitChunk(link, SNAPSHOT_BYTES, 0)))
        .containsOnly(0L);
  }

  /** One transfer is 16,000 chunks, each of which the setting allows to have 16 MB. */
  @Test
  void transferInSmallerChunksThanTheSettingIsNoRepetition() {
    assertThat(runTransfer(/* readBytes= */ 1_000, 16_000).verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void transferFromMemoryIsNoRepetition() {
    assertThat(runTransfer(/* readBytes= */ 0, 1_000).verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void longTransferFromMemoryInSmallChunksIsNoLivelock() {
    RunOutcome outcome = runTransfer(/* readBytes= */ 0, 16_000);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  /** A refuses writes until B has received {@code chunkCount} chunks, one after another. */
  private static RunOutcome runTransfer(int readBytes, int chunkCount) {
    AtomicInteger remainingCount = new AtomicInteger(chunkCount);
    ForwardingTarget target =
        new ForwardingTarget(new FakeTarget()) {
          @Override
          public SizeLimits getSizeLimits() {
            return new SizeLimits(0, 0, SNAPSHOT_BYTES, 0);
          }

          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            TargetNode node = super.startNode(environment);
            writeChunkFile(environment, readBytes);
            return (TargetNode)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {TargetNode.class},
                    (proxy, method, arguments) -> {
                      if (method.getName().equals("proposeCommand") && remainingCount.get() > 0) {
                        if (remainingCount.compareAndSet(chunkCount, chunkCount - 1)) {
                          sendChunk(environment);
                        }
                        ((OperationCallback) arguments[1]).onFailure();
                        return null;
                      } else if (!method.getName().equals("receiveMessage")) {
                        return method.invoke(node, arguments);
                      } else if (environment.getNodeId() == 1) {
                        environment.sendMessage(0, "acknowledgement");
                      } else if (remainingCount.getAndDecrement() > 1) {
                        sendChunk(environment);
                      }
                      return null;
                    });
          }
        };
    RunContext context =
        createContext(target, "steps: [{change_voters: {to: [A, B], until: requested}}, settle]");
    return Simulation.runScenario(context, RunListener.NONE, FaultPolicy.NONE, false);
  }

  @ParameterizedTest
  @CsvSource({"0, 300", "100, 350"})
  void endlessTransfersAreAStallAfterTheBaseTimeoutAndTheBacklog(
      int writeCount, int expectedTimeoutCount) {
    FakeTarget target =
        new FakeTarget(
            environment -> {
              environment.getObserver().reportClaim(new Event.SteppedDown());
              writeChunkFile(environment, SNAPSHOT_BYTES);
              repeatChunk(environment);
            });
    String burst = writeCount == 0 ? "" : "{burst: {count: " + writeCount + ", nodes: B}}, ";
    RunContext context =
        createContext(
            target, "disk: {latency: 10ms}\nscripted_steps: 0\nsteps: [" + burst + "settle]");

    RunOutcome outcome = Simulation.runScenario(context, RunListener.NONE, FaultPolicy.NONE, false);

    assertThat(outcome.violation().message()).contains("within 300 transfers of a snapshot");
    assertThat(context.queue().getNowMicros())
        .isBetween(
            context.getElectionTimeouts(expectedTimeoutCount),
            context.getElectionTimeouts(expectedTimeoutCount + 10));
  }

  /** No such chunk is paced or counted as a transfer, so another limit must end the wait. */
  @Test
  void endlessTransfersFromMemoryAreAStall() {
    FakeTarget target =
        new FakeTarget(
            environment -> {
              environment.getObserver().reportClaim(new Event.SteppedDown());
              writeChunkFile(environment, 0);
              repeatChunk(environment);
            });
    RunContext context = createContext(target, "disk: {latency: 10ms}\nsteps: [settle]");

    RunOutcome outcome = Simulation.runScenario(context, RunListener.NONE, FaultPolicy.NONE, false);

    assertThat(outcome.violation().message()).contains("snapshot chunks are unanswered");
  }

  /** Each chunk is a copy of the state, which a sender may keep until its timeout. */
  @Test
  void repeatedCopiesFromMemoryAreNotPacedBecauseOfOpenBug() {
    ChunkMeter meter = new ChunkMeter(createContext());

    // The right result is COVERED, which the pacer counts.
    assertThat(meter.measureChunk(/* readBytes= */ 0, new byte[SNAPSHOT_BYTES]))
        .isEqualTo(ChunkMeter.Result.UNKNOWN);
  }

  @Test
  void onlyAPayloadThatIsKnownToBeSmallIsOverestimated() {
    record Chunk(long offset, Object data) {}
    byte[] state = new byte[SNAPSHOT_BYTES];
    Object[] cycle = new Object[1];
    cycle[0] = cycle;
    ChunkMeter meter = new ChunkMeter(createContext());

    assertThat(List.of(new byte[1_000], ByteBuffer.wrap(state, 0, 1_000), List.of("key", 1)))
        .extracting(data -> meter.measureChunk(/* readBytes= */ 0, new Chunk(0, data)))
        .containsOnly(ChunkMeter.Result.OVERESTIMATED);
    assertThat(List.of(state, List.of(state), cycle, new ByteArrayInputStream(state)))
        .extracting(data -> meter.measureChunk(/* readBytes= */ 0, new Chunk(0, data)))
        .containsOnly(ChunkMeter.Result.UNKNOWN);
  }

  private static void repeatChunk(NodeEnvironment environment) {
    sendChunk(environment);
    environment.getProtocolExecutor().schedule(() -> repeatChunk(environment), 100);
  }

  private static void writeChunkFile(NodeEnvironment environment, int byteCount) {
    try {
      Files.write(environment.getDataDirectory().resolve("chunk"), new byte[byteCount]);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void sendChunk(NodeEnvironment environment) {
    try {
      environment.sendMessage(
          1,
          Files.readAllBytes(environment.getDataDirectory().resolve("chunk")).length,
          new Message(Message.Kind.SNAPSHOT_CHUNK, 1, 1, 1, false));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
