package io.crashpoint.model.partial;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Violation;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Node 0 acknowledges writes and sends messages to node 1, which answers reads. */
class CausalReadRulesTest {
  private static final Message MESSAGE = new Message(Message.Kind.OTHER, 1, 0, 0, false);

  private static final class Trace {
    private final MessageGraph.Builder builder = new MessageGraph.Builder();
    private final CausalReadRules rules = new CausalReadRules(builder);
    private long sequence;

    long addEvent(int node, Event event) {
      builder.addEvent(node, event);
      rules.recordEvent(node, 1, ++sequence, event);
      return sequence;
    }

    void revealIndex(long index) {
      addEvent(0, new Event.WriteAcknowledged(index, 1, index));
      addEvent(0, new Event.MessageSent(index, 1, MESSAGE));
      addEvent(1, new Event.MessageReceived(index, 0, MESSAGE));
    }

    long answerRead(long callId, long index) {
      return addEvent(1, new Event.ReadAnswered(callId, new StateDigest(index, 1, true)));
    }

    List<Long> listStaleSequences() {
      List<Violation> violations = new ArrayList<>();
      rules.checkReads(builder.buildGraph(), violations::add);
      return violations.stream().map(Violation::sequence).sorted().toList();
    }
  }

  @Test
  void keepsOneOfTheReadsBetweenTwoReceipts() {
    Trace trace = new Trace();
    trace.revealIndex(2);
    for (int callId = 0; callId < 1_000; callId++) {
      trace.addEvent(1, new Event.ClientCalled(callId, 0));
      trace.answerRead(callId, 1);
    }

    assertThat(trace.listStaleSequences()).hasSize(1);
  }

  @Test
  void findsFirstStaleReadAmongOverlappingCalls() {
    record Call(long id, long revealedIndex) {}
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      Trace trace = new Trace();
      List<Call> calls = new ArrayList<>();
      List<Long> expected = new ArrayList<>();
      long index = 0;
      for (int step = 0; step < 40; step++) {
        int choice = random.nextInt(5);
        if (choice == 0) {
          trace.revealIndex(++index);
        } else if (choice <= 2 || calls.isEmpty()) {
          trace.addEvent(1, new Event.ClientCalled(step, 0));
          calls.add(new Call(step, index));
        } else {
          Call call = calls.remove(random.nextInt(calls.size()));
          long readIndex = Math.max(0, index + 1 - random.nextInt(3));
          long sequence = trace.answerRead(call.id(), readIndex);
          if (readIndex < call.revealedIndex()) {
            expected.add(sequence);
          }
        }
      }
      assertThat(trace.listStaleSequences().stream().findFirst())
          .as("seed %s", seed)
          .isEqualTo(expected.stream().findFirst());
    }
  }
}
