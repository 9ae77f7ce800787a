package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.StateDigest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads that only a message orders after another node's reply. */
class CausalReadTest {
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
}
