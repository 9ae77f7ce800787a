package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.StateDigest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads that only a message orders after another node's reply. */
class CausalReadTest {
  private static final Message MESSAGE = new Message(Message.Kind.OTHER, 1, 0, 0, false);

  /** The steps are A's reply, its message to C, and the call at C. */
  @ParameterizedTest
  @CsvSource({
    "reply message call,completed-operation-missing",
    "message reply call,PASS",
    "reply call message,PASS"
  })
  void rejectsAStaleReadOnlyIfAMessageOrdersIt(String steps, String expected) {
    Script script = Scenarios.createSavedWrite();
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "reply" -> script.emitEvent(A, new Event.WriteAcknowledged(1, 102, 2));
        case "message" -> script.deliverLeaderMessage(A, C, Message.Kind.HEARTBEAT, 0);
        default -> script.emitEvent(C, new Event.ClientCalled(2, 0));
      }
    }
    assertUnordered(script.emitEvent(C, new Event.ReadAnswered(2, StateDigest.EMPTY)), expected);
  }

  /** A step of two letters is a message from the first node to the second. */
  @ParameterizedTest
  @CsvSource({
    "reply AB BC call,completed-operation-missing",
    "reply AE ED DB BC call,completed-operation-missing",
    "AC reply AB BA AD DC call,completed-operation-missing",
    "reply AB restart BC call,completed-operation-missing",
    "reply AB gap BC call,completed-operation-missing",
    "read BD DC call,completed-operation-missing",
    "reply BC AB call,PASS",
    "AB reply BC call,PASS",
    "reply AB call BC,PASS",
    "reply AE DB ED BC call,PASS"
  })
  void rejectsAStaleReadOnlyIfAChainOfMessagesOrdersIt(String steps, String expected) {
    Script script = Scenarios.createSavedWrite();
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "reply" -> script.emitEvent(A, new Event.WriteAcknowledged(1, 102, 2));
        case "read" ->
            script
                .emitEvent(B, new Event.ClientCalled(1, 0))
                .emitEvent(B, new Event.ReadAnswered(1, script.getState(B, 2)));
        case "call" -> script.emitEvent(C, new Event.ClientCalled(2, 0));
        case "restart" -> script.restartNode(B);
        case "gap" -> script.skipEvents(B, 2);
        default -> script.deliverMessage(step.charAt(0) - 'A', step.charAt(1) - 'A', MESSAGE);
      }
    }
    assertUnordered(script.emitEvent(C, new Event.ReadAnswered(2, StateDigest.EMPTY)), expected);
  }

  @Test
  void ordersNothingByARepeatedSend() {
    assertUnordered(
        Scenarios.createSavedWrite()
            .emitEvent(A, new Event.MessageSent(7, C, MESSAGE))
            .emitEvent(C, new Event.MessageReceived(7, A, MESSAGE))
            .emitEvent(C, new Event.ClientCalled(2, 0))
            .emitEvent(A, new Event.WriteAcknowledged(1, 102, 2))
            .emitEvent(A, new Event.MessageSent(7, C, MESSAGE))
            .emitEvent(C, new Event.ReadAnswered(2, StateDigest.EMPTY)),
        TraceAssertions.PASS);
  }
}
