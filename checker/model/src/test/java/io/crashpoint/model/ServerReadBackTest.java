package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.ProtocolProfile.CommitQuorum;
import io.crashpoint.trace.ProtocolProfile.ConfigurationEffect;
import io.crashpoint.trace.ProtocolProfile.MembershipChange;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.StateDigest;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks the read-back of a server whose indexes have gaps, and whose voters spread outside the
 * log. The saved history has commands at 10, 20 and 40, and changes from A,B,C to A,B,D at 30.
 */
class ServerReadBackTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final ProtocolProfile PROFILE =
      new ProtocolProfile(
              MembershipChange.JOINT,
              ConfigurationEffect.ON_DISCOVERY,
              CommitQuorum.MAJORITY,
              false)
          .withClaimLevel(ClaimLevel.VOTERS)
          .withIndexGaps();

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          '',
          10 20,
          10 20 40,
          10 15,
          10 20 40 50,
          20, hole-in-log
          10 40, hole-in-log
          10 15 20, commit-not-saved
          20 10, entries-out-of-order
          10 20 99, entry-altered
          """)
  void judgesCommandsThroughTheLastSavedOne(String indexes, String expectedCause) {
    assertThat(recoverNode(indexes, "ABD", "").findCause()).isEqualTo(expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          10 20, ABC, '', CORRECT,
          10 20, ABD, '', CORRECT,
          10 20, BCD, ABC, CORRECT,
          10 20 40, ABD, '', CORRECT,
          10 20 40, ABD, ABC, CORRECT,
          10 20 40, BCD, ABC, UNKNOWN,
          10 20 40, ABC, '', INCORRECT, voters-older-than-history
          10 20, ABCD, '', INCORRECT, voters-not-in-history
          10 20 40, ABD, ABCD, INCORRECT, voters-not-in-history
          """)
  void allowsVotersAheadOfTheDataButNotBehindIt(
      String indexes, String voters, String activeVoters, Answer expected, String expectedCause) {
    Recovery recovery = recoverNode(indexes, voters, activeVoters);

    assertThat(recovery.check().voters()).isEqualTo(expected);
    assertThat(recovery.findCause()).isEqualTo(expectedCause);
  }

  /** The last entry is the library's own. Index 40 was saved in term 2, after 20 in term 1. */
  @ParameterizedTest
  @CsvSource({"10, 15, 1,", "10, 25, 1, hole-in-log", "10 20, 45, 1,", "10 20, 45, 2, hole-in-log"})
  void requiresWhatTheLeaderOfTheLastEntryHeld(
      String indexes, long lastIndex, long lastTerm, String expectedCause) {
    assertThat(recoverNode(indexes, lastIndex, lastTerm, createVoters("ABD", "")).findCause())
        .isEqualTo(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({
    "10 20 40, ABC, 20, true",
    "10 20 40, ABC, 30, true",
    "10 20 40, ABC, 40, false",
    "10 40, ABD, 30, true",
    "20, ABC, 20, false",
    "10 20 40, ABCD, 20, false"
  })
  void tellsWhetherOnlyLaterHistoryMakesARecoveryWrong(
      String indexes, String voters, long savedIndex, boolean expected) {
    Recovery recovery = recoverNode(indexes, voters, "");

    assertThat(recovery.findCause()).isNotNull();
    assertThat(
            recovery
                .validator()
                .isWrongOnlyAfter(
                    savedIndex, recovery.validator().captureObligation(B), recovery.state()))
        .isEqualTo(expected);
  }

  @Test
  void refusesLevelsThatCountEntries() {
    assertThat(PROFILE.findConflict()).isNull();
    assertThat(PROFILE.withClaimLevel(ClaimLevel.MESSAGES).findConflict()).contains("VOTERS");
    assertThat(ProtocolProfile.JOINT_CONSENSUS.withIndexGaps().findConflict()).contains("VOTERS");
  }

  private record Recovery(TraceValidator validator, RecoveredState state) {
    RecoveryCheck check() {
      return validator.checkRecovery(validator.captureObligation(B), state);
    }

    String findCause() {
      return check().violation() == null ? null : check().violation().cause();
    }
  }

  /** The last term is one without a leader, so only the commands show what is saved. */
  private static Recovery recoverNode(String indexes, String voters, String activeVoters) {
    return recoverNode(indexes, 100, 0, createVoters(voters, activeVoters));
  }

  /** A command's hash is its index. Clients proposed all but 99. */
  private static Recovery recoverNode(
      String indexes, long lastIndex, long lastTerm, Configuration voters) {
    Script script = new Script(PROFILE, createVoters("ABC", ""), 3);
    List.of(10L, 15L, 20L, 40L, 50L)
        .forEach(index -> script.emitEvent(A, new Event.ClientCalled(index, index)));
    long digest = Digests.EMPTY_STATE;
    for (long index : List.of(10L, 20L, 40L)) {
      if (index != 20) {
        script.emitEvent(A, new Event.BecameLeader(index == 10 ? 1 : 2));
      }
      digest = Digests.extendState(digest, index);
      script.emitEvent(A, new Event.Applied(index, index, digest));
    }
    script.emitEvent(A, new Event.ConfigurationApplied(30, createVoters("ABD", "")));
    TraceValidator validator = new TraceValidator(PROFILE, script.initial, true);
    script.records.forEach(
        record ->
            validator.accept(
                record.node(), record.incarnation(), record.sequence(), record.event()));
    List<LogEntry> entries =
        Arrays.stream(indexes.split(" "))
            .filter(text -> !text.isEmpty())
            .map(Long::parseLong)
            .map(index -> new LogEntry(index, 1, index, null))
            .toList();
    RecoveredState state =
        new RecoveredState(
            1,
            NodeSet.NO_NODE,
            null,
            1,
            entries,
            lastIndex,
            lastTerm,
            0,
            voters,
            StateDigest.EMPTY);
    return new Recovery(validator, state);
  }

  private static Configuration createVoters(String voters, String outgoingVoters) {
    return new Configuration(parseNodes(voters), parseNodes(outgoingVoters), 0);
  }

  private static long parseNodes(String names) {
    return names.chars().mapToLong(name -> NodeSet.createSingleton(name - 'A')).sum();
  }
}
