package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.INCONCLUSIVE;
import static io.crashpoint.model.TraceAssertions.assertUnordered;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class HashCollisionTest {
  /** The hash of the first command that a script proposes. */
  private static final long HASH = 102;

  @Test
  void refusedCommandMayShareItsHashWithAnAppliedOne() {
    assertThat(validateInBothOrders(createTrace(new Event.ClientFailed(2))))
        .allSatisfy(result -> assertThat(result.violations()).isEmpty());
  }

  @Test
  void applyIsWrongIfEveryCallWithItsHashWasRefused() {
    assertThat(validateInBothOrders(createTrace(new Event.WriteRefused(2, HASH))))
        .allSatisfy(
            result ->
                assertThat(result.violations())
                    .extracting(Violation::cause)
                    .contains("refused-command-applied"));
  }

  private static Script createTrace(Event secondReply) {
    return createCluster()
        .emitEvent(A, new Event.ClientCalled(1, HASH))
        .emitEvent(A, new Event.WriteRefused(1, HASH))
        .emitEvent(B, new Event.ClientCalled(2, HASH))
        .emitEvent(B, secondReply)
        .proposeCommand(A)
        .saveEntries(A, B);
  }

  private static List<ValidationResult> validateInBothOrders(Script script) {
    return List.of(script.validateInOrder().finishTrace(), script.validateByNode(script.records));
  }

  @Test
  void leavesARefusalUndecidedIfAForwardedCallFollowsTheEndOfAFile() {
    Script script =
        createCluster()
            .emitEvent(A, new Event.ClientCalled(1, 102))
            .emitEvent(A, new Event.WriteRefused(1, 102))
            .emitEvent(
                A,
                new Event.MessageReceived(7, C, new Message(Message.Kind.OTHER, 1, 0, 0, false)));
    assertUnordered(script.proposeCommand(A).saveEntries(A, B), INCONCLUSIVE);
  }
}
