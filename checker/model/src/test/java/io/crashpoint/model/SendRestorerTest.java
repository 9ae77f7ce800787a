package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.partial.SendRestorer;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendRestorerTest {
  private static final Message OTHER = new Message(Message.Kind.OTHER, 1, 0, 0, false);

  private static List<TraceRecord> restoreSends(List<TraceRecord> kept) {
    var restorer = new SendRestorer();
    kept.forEach(record -> record.sendTo(restorer::recordInterval));
    kept.forEach(record -> record.sendTo(restorer::recordReceipt));
    List<TraceRecord> restored = new ArrayList<>();
    EventSink sink =
        restorer.createRestoringSink(
            (node, incarnation, sequence, event) ->
                restored.add(
                    new TraceRecord(node, incarnation, sequence, TraceRecord.NO_STEP, event)));
    kept.forEach(record -> record.sendTo(sink));
    return restored;
  }

  @Test
  void restoresOnlyOriginalEventsWhicheverAreMissing() {
    Script script = new Script(Script.createCluster());
    script
        .deliverMessage(A, B, OTHER)
        .deliverMessage(A, C, OTHER)
        .emitEvent(A, new Event.TimerFired());
    script
        .deliverMessage(A, B, OTHER)
        .sendMessage(A, C, OTHER)
        .deliverMessage(A, B, OTHER)
        .crashNode(A)
        .startNode(A);
    script.deliverMessage(A, B, OTHER);
    List<TraceRecord> records = script.records;
    for (int keptMask = 0; keptMask < 1 << records.size(); keptMask++) {
      int mask = keptMask;
      List<TraceRecord> kept =
          IntStream.range(0, records.size())
              .filter(index -> (mask >> index & 1) == 1)
              .mapToObj(records::get)
              .toList();
      assertThat(restoreSends(kept)).doesNotHaveDuplicates().containsAll(kept).isSubsetOf(records);
    }
    // The second and third sends lie on both sides of the timer.
    List<TraceRecord> kept = new ArrayList<>(records);
    kept.removeAll(List.of(records.get(2), records.get(5)));
    assertThat(restoreSends(kept)).containsExactlyInAnyOrderElementsOf(records);
  }

  @Test
  void restoresNothingIfObservedIdsDecrease() {
    var restorer = new SendRestorer();
    restorer.recordInterval(A, 1, 0, new Event.MessageSent(10, B, OTHER));
    restorer.recordInterval(A, 1, 2, new Event.MessageSent(12, B, OTHER));
    assertThat(restorer.hasIntervals()).isTrue();
    restorer.recordInterval(A, 1, 3, new Event.MessageSent(5, B, OTHER));
    assertThat(restorer.hasIntervals()).isFalse();
  }

  /** Unless it is known to be a send, the missing event may be the leader's durability notice. */
  @ParameterizedTest
  @CsvSource({"true,VIOLATION", "false,PARTIAL_PASS"})
  void closesAGapOnlyIfTheManifestDeclaresOrderedIds(boolean orderedMessageIds, Verdict expected) {
    Script script = Script.createCluster().proposeCommand(A).replicateLog(A, B);
    long missingSequence = script.nodes[A].sequence;
    script.deliverMessage(A, C, OTHER).deliverMessage(A, C, OTHER).commitIndex(A, 2);
    script.records.removeIf(record -> record.node() == A && record.sequence() == missingSequence);
    ValidationResult result = script.validateByNode(script.records, orderedMessageIds);
    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.coverage().get(A).missingEventCount()).isEqualTo(1);
  }
}
