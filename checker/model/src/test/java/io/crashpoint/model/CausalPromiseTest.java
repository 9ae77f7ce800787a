package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A receives a promise of B, whose own trace lacks it. A later recovery of B lacks it too. */
class CausalPromiseTest {
  private static final Message MESSAGE = new Message(Message.Kind.OTHER, 1, 0, 0, false);

  /** A step of two letters is a message from the first node to the second. */
  static Stream<Arguments> listSchedules() {
    return Stream.of(
        Arguments.of("lose AB", true),
        Arguments.of("lose AC CB", true),
        Arguments.of("AB lose", true),
        Arguments.of("restart AB lose", true),
        Arguments.of("restart AC CB restart lose", true),
        // B may have sent the promise after the end of its file.
        Arguments.of("restart lose", false),
        Arguments.of("restart CB AC lose", false),
        Arguments.of("restart AB rollback lose", false));
  }

  @ParameterizedTest
  @MethodSource("listSchedules")
  void rejectsALostEntryOnlyIfItsAcknowledgementPrecedesTheRecovery(
      String steps, boolean rejected) {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A);
    runUnrecorded(script, () -> script.replicateLog(A, B).commitIndex(A, 2));
    runSteps(script, steps, started -> started.recoverNode(B, 1));
    assertUnordered(script, rejected ? "acknowledged-entries-missing" : TraceAssertions.PASS);
  }

  @ParameterizedTest
  @MethodSource("listSchedules")
  void rejectsALostVoteOnlyIfItsGrantPrecedesTheRecovery(String steps, boolean rejected) {
    Script script = Script.createCluster().storeVote(A, 2, A);
    runUnrecorded(script, () -> script.grantVote(B, A));
    runSteps(
        script,
        steps,
        started -> started.recoverNode(B, script.nodes[B].log, 0, state -> state.term = 1));
    assertUnordered(script, rejected ? "term-lost" : TraceAssertions.PASS);
  }

  /**
   * The steps before and after A's request, and whether only B's last disk can have answered it.
   */
  static Stream<Arguments> listDiskLosses() {
    return Stream.of(
        Arguments.of("rollback BA", "AB lose", true),
        Arguments.of("rollback BC CA", "restart AC CB lose", true),
        Arguments.of("unknown BA", "lose AB", true),
        Arguments.of("rollback BA rollback restart BA", "AB lose", true),
        // The promise may come from the lost tail of the earlier disk.
        Arguments.of("rollback", "AB lose", false),
        Arguments.of("rollback CA BC", "BA AB lose", false),
        Arguments.of("rollback BA rollback", "AB lose", false),
        Arguments.of("rollback BA", "AB rollback lose", false),
        Arguments.of("rollback BA", "restart lose", false));
  }

  @ParameterizedTest
  @MethodSource("listDiskLosses")
  void rejectsALostEntryOfALaterDisk(String earlierSteps, String laterSteps, boolean rejected) {
    Script script = Script.createCluster();
    runSteps(script, earlierSteps, started -> {});
    script.proposeCommand(A).syncLog(A);
    runUnrecorded(script, () -> script.replicateLog(A, B).commitIndex(A, 2));
    runSteps(script, laterSteps, started -> started.recoverNode(B, 1));
    assertUnordered(script, rejected ? "acknowledged-entries-missing" : TraceAssertions.PASS);
  }

  @ParameterizedTest
  @MethodSource("listDiskLosses")
  void rejectsALostVoteOfALaterDisk(String earlierSteps, String laterSteps, boolean rejected) {
    Script script = Script.createCluster();
    runSteps(script, earlierSteps, started -> {});
    script.storeVote(A, 2, A);
    runUnrecorded(script, () -> script.grantVote(B, A));
    runSteps(
        script,
        laterSteps,
        started -> started.recoverNode(B, script.nodes[B].log, 0, state -> state.term = 1));
    assertUnordered(script, rejected ? "term-lost" : TraceAssertions.PASS);
  }

  /** B's first disk granted the vote. A reports its own vote again before the grant arrives. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsADelayedGrantOfAnEarlierDisk(boolean campaignRecorded) {
    Script script = Script.createCluster().storeVote(A, 2, A);
    if (!campaignRecorded) {
      script.records.remove(script.records.size() - 1);
    }
    runSteps(script.skipEvents(B, 3), "rollback BA", started -> {});
    Message grant = new Message(Message.Kind.VOTE_RESPONSE, 2, 0, 0, true);
    script.storeVote(A, 2, A).emitEvent(A, new Event.MessageReceived(1, B, grant));
    runSteps(script, "AB restart", started -> {});
    assertUnordered(script, TraceAssertions.PASS);
  }

  /** Runs {@code steps}, and drops the events that they add to B. */
  private static void runUnrecorded(Script script, Runnable steps) {
    int firstIndex = script.records.size();
    steps.run();
    script
        .records
        .subList(firstIndex, script.records.size())
        .removeIf(record -> record.node() == B);
  }

  private static void runSteps(Script script, String steps, Consumer<Script> lossyRecovery) {
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "restart" -> script.startNode(B).recoverNode(B, script.nodes[B].log.size());
        case "rollback" -> script.rollBackDisk(B, 1, 1);
        case "unknown" -> script.startNode(B, Event.DiskOrigin.UNKNOWN).recoverNode(B, 1);
        case "lose" -> lossyRecovery.accept(script.startNode(B));
        default -> script.deliverMessage(step.charAt(0) - 'A', step.charAt(1) - 'A', MESSAGE);
      }
    }
  }
}
