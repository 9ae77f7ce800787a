package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.OrderedValidator;
import io.crashpoint.trace.codec.TraceManifest;
import io.crashpoint.trace.codec.TraceRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Asserts the outcome of a trace: the cause of its first violation, or else its verdict. */
final class TraceAssertions {
  static final String PASS = "PASS";
  static final String PARTIAL_PASS = "PARTIAL_PASS";
  static final String INCONCLUSIVE = "INCONCLUSIVE";

  private TraceAssertions() {}

  static void assertOutcome(Script script, String expected) {
    assertOrdered(script, expected);
    assertUnordered(script, expected);
  }

  static void assertOrdered(Script script, String expected) {
    var validator = new OrderedValidator(new TraceManifest(script.profile, script.initial, false));
    script.records.forEach(record -> record.sendTo(validator));
    try {
      assertResult(
          validator.finishTrace(sink -> script.records.forEach(record -> record.sendTo(sink))),
          expected);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A trace that passes with its order gets a partial pass without it. */
  static void assertUnordered(Script script, String expected) {
    String unordered = expected.equals(PASS) ? PARTIAL_PASS : expected;
    validateInEveryNodeOrder(script, script.records)
        .forEach(result -> assertResult(result, unordered));
  }

  private static void assertResult(ValidationResult result, String expected) {
    assertThat(
            result.violations().isEmpty()
                ? result.verdict().name()
                : result.violations().get(0).cause())
        .as("%s %s", result.violations(), result.undecidedReasons())
        .isEqualTo(expected);
  }

  /** The names of the nodes decide only the order in which their events are read. */
  static Stream<ValidationResult> validateInEveryNodeOrder(
      Script script, List<TraceRecord> records) {
    return listPermutations(records.stream().map(TraceRecord::node).distinct().toList())
        .map(
            order ->
                script.validateSorted(
                    records.stream()
                        .sorted(Comparator.comparingInt(record -> order.indexOf(record.node())))
                        .toList(),
                    false));
  }

  private static Stream<List<Integer>> listPermutations(List<Integer> nodes) {
    if (nodes.isEmpty()) {
      return Stream.of(List.of());
    }
    return nodes.stream()
        .flatMap(
            first ->
                listPermutations(nodes.stream().filter(node -> !node.equals(first)).toList())
                    .map(rest -> Stream.concat(Stream.of(first), rest.stream()).toList()));
  }
}
