package io.crashpoint.model.linearizability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Event.OperationKind;
import io.crashpoint.trace.Event.OperationResult;
import io.crashpoint.trace.ProtocolProfile;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request is "ID KIND [EXPECTED] [VALUE]", and a response "ID RESULT [VALUE]". */
class ClientHistoryRulesTest {
  private static final String WRITE_A = "1 WRITE a; 1 SUCCEEDED; ";

  @ParameterizedTest
  @CsvSource({
    "completed-write-missing, 2 READ; 2 SUCCEEDED",
    "completed-write-missing, 2 WRITE b; 2 SUCCEEDED; 3 READ; 3 SUCCEEDED a",
    "completed-write-missing, 2 WRITE b; 2 SUCCEEDED; 3 COMPARE_AND_SET a c; 3 SUCCEEDED",
    "refused-write-visible, 2 WRITE b; 2 REFUSED; 3 READ; 3 SUCCEEDED b",
    "refused-write-visible, 2 WRITE b; 3 READ; 3 SUCCEEDED b; 2 REFUSED",
    "refused-write-visible, 2 COMPARE_AND_SET a b; 2 MISMATCH b",
    "value-never-written, 2 READ; 2 SUCCEEDED z",
    "no-valid-order, 2 WRITE b; 3 READ; 3 SUCCEEDED b; 4 READ; 4 SUCCEEDED a",
    "no-valid-order, 2 WRITE b; 2 UNKNOWN; 3 READ; 3 SUCCEEDED b; 4 WRITE c; 4 SUCCEEDED; 5 READ; 5 SUCCEEDED b",
  })
  void namesTheAnomalyAtItsResponse(String expectedCause, String history) {
    Violation violation = validateHistory(WRITE_A + history).getFirstViolation();

    assertThat(violation.cause()).isEqualTo(expectedCause);
    assertThat(violation.sequence()).isEqualTo(history.split("; ").length + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "2 WRITE b; 2 UNKNOWN; 3 READ; 3 SUCCEEDED a; 4 WRITE c; 4 SUCCEEDED; 5 READ; 5 SUCCEEDED b",
    "2 WRITE b; 3 READ; 3 SUCCEEDED b",
    "2 READ; 3 WRITE b; 3 SUCCEEDED; 2 SUCCEEDED a",
    "2 COMPARE_AND_SET z b; 2 MISMATCH a; 3 WRITE; 3 SUCCEEDED; 4 READ; 4 SUCCEEDED",
  })
  void acceptsLateAndConcurrentEffects(String history) {
    assertThat(validateHistory(WRITE_A + history).finishTrace().verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void historyWithoutAReadOfAWriteIsInconclusive() {
    assertThat(validateHistory("2 READ; " + WRITE_A + "2 SUCCEEDED").finishTrace().verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void endOfTraceNamesTheFirstWrongResponseAfterTheLastCheck() {
    for (int readCount = 100; readCount < 104; readCount++) {
      String reads =
          IntStream.range(2, readCount)
              .mapToObj(id -> id + " READ; " + id + " SUCCEEDED a; ")
              .collect(Collectors.joining());
      ValidationResult result =
          validateHistory(WRITE_A + reads + "500 READ; 500 SUCCEEDED; 501 READ; 501 SUCCEEDED a")
              .finishTrace();

      assertThat(result.violations())
          .singleElement()
          .extracting(Violation::message)
          .asString()
          .contains("(call 500) that found nothing", "(call 1) that succeeded");
    }
  }

  @Test
  void refusesARepeatedValue() {
    assertThatThrownBy(() -> validateHistory(WRITE_A + "2 WRITE a"))
        .hasMessage("value 'a' is written to key 'key' twice");
  }

  private static TraceValidator validateHistory(String history) {
    TraceValidator validator =
        new TraceValidator(
            ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.CLIENTS),
            new Configuration(1, 0, 0),
            true);
    String[] events = history.split("; ");
    for (int sequence = 0; sequence < events.length; sequence++) {
      validator.accept(25, 1, sequence, parseEvent(events[sequence].split(" ")));
    }
    return validator;
  }

  private static Event parseEvent(String[] fields) {
    long callId = Long.parseLong(fields[0]);
    String value = fields.length > 2 ? fields[fields.length - 1] : "";
    return fields[1].matches("READ|WRITE|COMPARE_AND_SET")
        ? new Event.OperationStarted(
            callId,
            0,
            OperationKind.valueOf(fields[1]),
            "key",
            fields.length > 3 ? fields[2] : "",
            value)
        : new Event.OperationEnded(callId, OperationResult.valueOf(fields[1]), value);
  }
}
