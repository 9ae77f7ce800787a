package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RuleTest {
  static Stream<RuleCase> listCases() {
    return Stream.of(ProtocolCases.listCases(), StateCases.listCases(), RestoreCases.listCases())
        .flatMap(cases -> cases);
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

  /** A sub-case that a correct library cannot cover would always be reported as not covered. */
  @Test
  void legalTracesReachThePreconditionOfEveryTestedSubCase() {
    Set<Precondition> reached = EnumSet.noneOf(Precondition.class);
    listCases()
        .forEach(
            testCase ->
                reached.addAll(testCase.trace().apply(false).validateInOrder().getPreconditions()));

    assertThat(listCases().map(RuleTest::findSubCase).map(SubCase::getPrecondition).distinct())
        .filteredOn(precondition -> precondition.getSimulatorRule() == null)
        .isSubsetOf(reached);
  }

  private static SubCase findSubCase(RuleCase testCase) {
    return Arrays.stream(SubCase.values())
        .filter(
            subCase ->
                subCase.getRule() == testCase.rule() && subCase.getId().equals(testCase.cause()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void emptyTraceReachesNoPrecondition() {
    assertThat(createValidator().getPreconditions()).isEmpty();
  }

  private static TraceValidator createValidator() {
    return new TraceValidator(
        ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b111, 0, 0), true);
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
