package io.crashpoint.triage.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Answer;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SymptomTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "the cluster saved no write: appends are rejected | appends are rejected",
        "the cluster saved no write: it threw IOException in Log.read: bad size | it threw IOException in Log.read: bad size",
        "the joint configuration was not left | the joint configuration was not left",
        "earlier IOException in Log.read: bad size | earlier IOException in Log.read: bad size"
      })
  void stallIsNamedByItsMechanismIfItHasOne(String site, String expected) {
    Violation stall =
        new Violation(
            Rule.NO_PROGRESS,
            0,
            1,
            1,
            "",
            "stalled",
            Answer.CORRECT,
            Answer.CORRECT,
            "",
            "",
            "",
            "");

    assertThat(new Symptom(stall, site).formatKey()).isEqualTo("no-progress: " + expected);
  }
}
