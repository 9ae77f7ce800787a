package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.codec.TraceRecord;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The verdicts of the traces of {@link RuleTest} under edits that keep their evidence. */
class RuleInvarianceTest {
  private static final String CASES = "io.crashpoint.model.RuleTest#listCases";

  /**
   * A gap of any age may hide a second call with a refused hash, or the capture of an old state.
   */
  private static final Set<String> EXPLAINED_BY_A_GAP_OF_THE_LEADER =
      Set.of("refused-command-applied", "index-disagrees-with-content");

  /** An unrecorded incarnation may have replaced the disk, or received a vote request. */
  private static final Set<String> EXPLAINED_BY_AN_UNRECORDED_INCARNATION =
      Set.of("no-configuration", "vote-never-cast");

  @ParameterizedTest
  @MethodSource(CASES)
  void givesOneVerdictForAllNodeNames(RuleCase testCase) {
    for (boolean bad : List.of(false, true)) {
      assertOneVerdict(testCase.trace().apply(bad));
    }
  }

  @ParameterizedTest
  @MethodSource("io.crashpoint.model.LegalCases#listCases")
  void passesLegalBehaviourForAllNodeNames(Script script) {
    assertOneVerdict(script);
  }

  private static void assertOneVerdict(Script script) {
    for (List<TraceRecord> records : List.of(script.records, script.listWithoutCrashRecords())) {
      assertThat(
              TraceAssertions.validateInEveryNodeOrder(script, records)
                  .map(ValidationResult::verdict)
                  .distinct())
          .hasSize(1);
    }
  }

  /** One node lacks events in an earlier term. */
  @ParameterizedTest
  @MethodSource(CASES)
  void keepsTheVerdictWithADistantGap(RuleCase testCase) {
    for (boolean bad : List.of(false, true)) {
      Script script = testCase.trace().apply(bad);
      Verdict expected = script.validateByNode(script.records).verdict();
      boolean explained = bad && EXPLAINED_BY_A_GAP_OF_THE_LEADER.contains(testCase.cause());
      for (int node : explained ? List.of(B, C) : List.of(A, B, C)) {
        for (int missingCount : List.of(1, 5)) {

          assertThat(
                  script
                      .validateByNode(TracePrefixes.prependGap(script, node, missingCount))
                      .verdict())
              .as("%s: node %d lacks %d events", testCase, node, missingCount)
              .isEqualTo(expected);
        }
      }
    }
  }

  /** The recording starts after a restart of every node from a snapshot. */
  @ParameterizedTest
  @MethodSource(CASES)
  void keepsTheVerdictWhenTheTraceBeginsAtASnapshot(RuleCase testCase) {
    boolean explained = EXPLAINED_BY_AN_UNRECORDED_INCARNATION.contains(testCase.cause());
    for (boolean bad : explained ? List.of(false) : List.of(false, true)) {
      Script script = testCase.trace().apply(bad);
      assertThat(script.validateByNode(TracePrefixes.prependSnapshot(script)).verdict())
          .as("%s", testCase)
          .isEqualTo(script.validateByNode(script.records).verdict());
    }
  }
}
