package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Behaviour that is safe, although a model that predicts one implementation would reject it. */
class LegalBehaviourTest {
  @ParameterizedTest
  @MethodSource("io.crashpoint.model.LegalCases#listCases")
  void acceptsTheTrace(Script script) {
    ValidationResult ordered = script.validateInOrder().finishTrace();
    assertThat(ordered.violations()).isEmpty();
    assertThat(ordered.verdict()).isEqualTo(Verdict.PASS);
    for (List<TraceRecord> records : List.of(script.records, script.listWithoutCrashRecords())) {
      ValidationResult unordered = script.validateByNode(records);
      assertThat(unordered.violations()).isEmpty();
      assertThat(unordered.verdict()).isEqualTo(Verdict.PARTIAL_PASS);
    }
  }

  @ParameterizedTest
  @MethodSource("io.crashpoint.model.LegalCases#listCases")
  void givesNoPassIfAnyOneEventIsMissing(Script script) {
    for (TraceRecord dropped : script.records) {
      List<TraceRecord> kept = script.records.stream().filter(record -> record != dropped).toList();
      // Without a later event of its node, a dropped event leaves a shorter complete trace.
      if (script.records.stream()
          .dropWhile(record -> record != dropped)
          .skip(1)
          .anyMatch(record -> record.node() == dropped.node())) {
        var validator = new TraceValidator(script.profile, script.initial, true);
        kept.forEach(record -> record.sendTo(validator));
        assertThat(validator.finishTrace().verdict()).as("%s", dropped).isNotEqualTo(Verdict.PASS);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("io.crashpoint.model.LegalCases#listCases")
  void acceptsTheTraceWithAnyGaps(Script script) {
    var random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 4000; attempt++) {
      double dropRate = 0.4 * random.nextDouble() * random.nextDouble();
      List<TraceRecord> kept =
          script.records.stream().filter(record -> random.nextDouble() >= dropRate).toList();
      assertThat(script.validateByNode(kept, attempt % 2 == 0).violations())
          .as(
              () ->
                  "without "
                      + script.records.stream().filter(record -> !kept.contains(record)).toList())
          .isEmpty();
    }
  }
}
