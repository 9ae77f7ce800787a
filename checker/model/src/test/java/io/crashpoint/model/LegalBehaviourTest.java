package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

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
    for (ValidationResult result :
        List.of(
            script.validateInOrder().finishTrace(),
            script.validateByNode(script.records),
            script.validateByNode(script.listWithoutCrashRecords()))) {
      assertThat(result.violations()).isEmpty();
      assertThat(result.verdict()).isEqualTo(Verdict.PASS);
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
