package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RuleTest {
  static Stream<RuleCase> listCases() {
    return Stream.concat(ProtocolCases.listCases(), StateCases.listCases());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void rejectsOnlyTheAlteredTrace(RuleCase testCase) {
    assertThat(testCase.trace().apply(false).validateInOrder().finishTrace().violations())
        .isEmpty();
    ValidationResult result = testCase.trace().apply(true).validateInOrder().finishTrace();
    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(result.violations().get(0))
        .extracting(Violation::rule, Violation::cause)
        .containsExactly(testCase.rule(), testCase.cause());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void reportsDifferentValuesExactlyForAnIncorrectAnswer(RuleCase testCase) {
    Violation violation = testCase.trace().apply(true).validateInOrder().getFirstViolation();
    assertComparison(violation.data(), violation.expectedData(), violation.actualData());
    assertComparison(violation.voters(), violation.expectedVoters(), violation.actualVoters());
  }

  private static void assertComparison(Answer answer, String expected, String actual) {
    if (answer != Answer.UNKNOWN) {
      assertThat(expected.equals(actual))
          .as("%s: expected %s, actual %s", answer, expected, actual)
          .isEqualTo(answer == Answer.CORRECT);
    }
  }

  static Stream<RuleCase> listDataLossCases() {
    return listCases().filter(testCase -> testCase.rule().getSeverity() == Severity.DATA_LOSS);
  }

  @ParameterizedTest
  @MethodSource("listDataLossCases")
  void passesNoDataLossWithoutAnOrderAndCrashRecords(RuleCase testCase) {
    Script script = testCase.trace().apply(true);
    assertThat(script.validateByNode(script.listWithoutCrashRecords()).verdict())
        .isNotEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void acceptsTheGoodTraceWithoutAnOrderAndCrashRecords(RuleCase testCase) {
    Script script = testCase.trace().apply(false);
    assertThat(script.validateByNode(script.listWithoutCrashRecords()).violations()).isEmpty();
  }

  @Test
  void hasACaseForEveryRule() {
    assertThat(listCases().map(RuleCase::rule)).contains(Rule.values());
  }

  @Test
  void declaresTheMostSevereRuleFirst() {
    assertThat(Rule.values()).extracting(Rule::getSeverity).isSorted();
  }

  @Test
  void documentsEveryRule() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("crashpoint.root"), "docs", "rules.md"));
    assertThat(Rule.values())
        .allSatisfy(
            rule -> assertThat(page).contains("`" + rule.getId() + "` | " + rule.getPromise()));
  }
}
