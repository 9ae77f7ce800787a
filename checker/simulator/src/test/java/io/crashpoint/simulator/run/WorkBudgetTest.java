package io.crashpoint.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.StateDigest;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkBudgetTest {
  private static final long HEARTBEAT_MICROS = 50_000;

  private final RunContext context = FakeRuns.createContext("steps: [{wait: 1s}]");
  private final WorkBudget budget = new WorkBudget(context);

  @Test
  void repeatedInstallOfOneSnapshotExhaustsIt() {
    assertThat(chargeEvents(1_000, 1, index -> createRestore(7, 20_000_000))).isBetween(90L, 110L);

    budget.refillBudget();
    assertThat(context.queue().isHalted()).isFalse();
  }

  @Test
  void answeredOperationsPayForTheirEvents() {
    LongFunction<Event> traffic =
        index ->
            index % 100 == 0
                ? new Event.WriteAcknowledged(index, 1, index)
                : new Event.TimerFired();

    assertThat(chargeEvents(2_000_000, 0, traffic)).isEqualTo(2_000_000);
  }

  @Test
  void heartbeatsDoNotReachTheEventLimit() {
    Event heartbeat =
        new Event.MessageSent(1, 1, new Message(Message.Kind.HEARTBEAT, 1, 0, 0, false));

    chargeEvents(
        6_000_000,
        0,
        index -> index % 100 == 0 ? new Event.WriteAcknowledged(index, 1, index) : heartbeat);
    assertThat(budget.isEventLimitReached()).isFalse();

    chargeEvents(6_000_000, 0, index -> new Event.WriteAcknowledged(index, 1, index));
    assertThat(budget.isEventLimitReached()).isTrue();
  }

  @Test
  void livelockIsConfirmedOnlyByExtensionsWithoutProgress() {
    for (long snapshotIndex : new long[] {7, 8}) {
      for (int count = 0; count < WorkBudget.MAX_EXTENSION_COUNT; count++) {
        chargeEvents(1_000, 1, index -> createRestore(snapshotIndex, 20_000_000));
        assertThat(budget.extendBudget()).isTrue();
      }
    }
    chargeEvents(1_000, 1, index -> createRestore(8, 20_000_000));

    assertThat(budget.extendBudget()).isFalse();
    assertThat(context.queue().isWorkLimitExceeded()).isTrue();
  }

  @Test
  void appliedCommandsMayCostAnyWorkBelowTheCapacity() {
    LongFunction<Event> traffic =
        index -> index % 50 == 0 ? new Event.Applied(index, 1, 1) : createRestore(7, 20_000_000);

    assertThat(chargeEvents(100_000, 0, traffic)).isEqualTo(100_000);
  }

  /** Node 0 applies a command after each chunk of 1 MB that it sends to {@code receiver}. */
  @ParameterizedTest
  @CsvSource({"1, 1, true", "0, 1, false", "1, 100000, false"})
  void onlyItsReceiversProgressAndTimePayForAChunk(
      int receiver, long intervalMicros, boolean expectedLivelock) {
    Scenario scenario = context.scenario();
    Settings settings =
        scenario
            .settings()
            .withValue(ClusterSettings.SNAPSHOT_BYTES, 1_000_000L)
            .withValue(ClusterSettings.SNAPSHOT_CHUNK_BYTES, 1_000_000L);
    RunContext large =
        RunContext.create(FakeRuns.TARGET, scenario.withSettings(settings), new PagePool(0));
    WorkBudget largeBudget = new WorkBudget(large);
    Message chunk = new Message(Message.Kind.SNAPSHOT_CHUNK, 1, 1, 1, false);
    int extensionCount = 0;

    for (int index = 1; index < 50_000 && !large.queue().isHalted(); index++) {
      largeBudget.chargeEvent(0, new Event.MessageSent(index, receiver, chunk));
      largeBudget.chargeEvent(receiver, new Event.MessageReceived(index, 0, chunk));
      largeBudget.chargeEvent(0, new Event.Applied(index, 1, 1));
      large.queue().advanceTime(intervalMicros);
      extensionCount += largeBudget.extendBudget() ? 1 : 0;
    }

    assertThat(large.queue().isWorkLimitExceeded()).isEqualTo(expectedLivelock);
    assertThat(extensionCount).isEqualTo(expectedLivelock ? WorkBudget.MAX_EXTENSION_COUNT : 0);
  }

  @Test
  void entriesOfEndlessElectionsAreNoProgress() {
    LongFunction<Event> traffic =
        index -> new Event.EntryAppended(new LogEntry(index, index, 0, null), index - 1);

    assertThat(chargeEvents(2_000_000, 0, traffic)).isLessThan(2_000_000);
  }

  @Test
  void virtualTimePaysForTimers() {
    assertThat(chargeEvents(2_000_000, HEARTBEAT_MICROS / 10, index -> new Event.TimerFired()))
        .isEqualTo(2_000_000);
  }

  @Test
  void recurringLivelocksEndTheRun() {
    while (chargeEvents(1_000, 1, index -> createRestore(7, 20_000_000)) > 0) {
      budget.refillBudget();
    }

    assertThat(budget.isExhaustionLimitReached()).isTrue();
  }

  /** Returns the number of events before the queue halted. */
  private long chargeEvents(long maxCount, long intervalMicros, LongFunction<Event> events) {
    long count = 0;
    while (count < maxCount && !context.queue().isHalted()) {
      budget.chargeEvent(0, events.apply(count++));
      context.queue().advanceTime(intervalMicros);
    }
    return count;
  }

  private static Event createRestore(long index, long byteCount) {
    return new Event.SnapshotRestored(new StateDigest(index, 1, true), byteCount);
  }
}
