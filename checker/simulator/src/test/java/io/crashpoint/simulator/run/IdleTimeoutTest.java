package io.crashpoint.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The waits of steps, whose timeouts grow with the size of a snapshot. */
class IdleTimeoutTest {
  private static final long SECOND_MICROS = 1_000_000;

  /** The fake library ignores both requests. Its timer keeps the queue busy, as heartbeats do. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{snapshot: {nodes: A, optional: true}}",
        "{change_voters: {to: [A, B], optional: true}}"
      })
  void aStepStopsWaitingForALargeSnapshotThatNoNodeWrites(String step) {
    Scenario small =
        FakeRuns.createScenario("disk: {latency: 10ms}\nsteps: [{write: 1}, " + step + ", settle]");
    Scenario large =
        small.withSettings(small.settings().withValue(ClusterSettings.SNAPSHOT_BYTES, 2L << 30));
    List<Long> startMicros = new ArrayList<>();

    Simulation.runScenario(
        FakeRuns.TARGET.withTarget(new FakeTarget(IdleTimeoutTest::repeatTimer)),
        large,
        new RunListener() {
          @Override
          public void onStep(int stepIndex, long timeMicros) {
            startMicros.add(timeMicros);
          }
        });

    assertThat(startMicros.get(2) - startMicros.get(1))
        .isBetween(60 * SECOND_MICROS, 65 * SECOND_MICROS);
  }

  @ParameterizedTest
  @CsvSource({"false, 2000 s without a storage call", "true, s of virtual time"})
  void aCheckWaitsForALargeSnapshotOnlyWhileSomeNodeStoresData(
      boolean storing, String expectedDetail) {
    Scenario small = FakeRuns.createScenario("disk: {latency: 10ms}\nsteps: [settle]");
    Scenario large =
        small.withSettings(small.settings().withValue(ClusterSettings.SNAPSHOT_BYTES, 1L << 30));
    FakeTarget leaderless =
        new FakeTarget(
            environment -> {
              environment.getObserver().reportClaim(new Event.SteppedDown());
              if (storing) {
                FakeRuns.repeatWrite(environment);
              }
            });

    RunOutcome outcome =
        Simulation.runScenario(FakeRuns.TARGET.withTarget(leaderless), large, RunListener.NONE);

    assertThat(outcome.violation().message()).contains(expectedDetail);
  }

  private static void repeatTimer(NodeEnvironment environment) {
    environment.getProtocolExecutor().schedule(() -> repeatTimer(environment), 1_000);
  }

  static Stream<Arguments> listEvents() {
    return Stream.of(
        Arguments.of(new Event.StorageCalled("WRITE", "snapshot", 0, 1, false), false),
        Arguments.of(createMessage(Message.Kind.SNAPSHOT_CHUNK), false),
        Arguments.of(createMessage(Message.Kind.OTHER), false),
        Arguments.of(createMessage(Message.Kind.HEARTBEAT), true));
  }

  private static Event createMessage(Message.Kind kind) {
    return new Event.MessageSent(1, 1, new Message(kind, 1, 0, 0, false));
  }

  @ParameterizedTest
  @MethodSource("listEvents")
  void onlyAPossibleTransferRestartsTheTimeout(Event event, boolean expectedExpired) {
    RunContext context = FakeRuns.createContext("steps: [settle]");
    WorkBudget budget = new WorkBudget(context);
    BooleanSupplier timeout = context.createIdleTimeout();

    for (int index = 0; index < 3; index++) {
      context.queue().advanceTime(40 * SECOND_MICROS);
      budget.chargeEvent(0, event);
    }

    assertThat(timeout.getAsBoolean()).isEqualTo(expectedExpired);
  }
}
