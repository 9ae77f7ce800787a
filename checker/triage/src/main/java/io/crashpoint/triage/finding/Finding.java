package io.crashpoint.triage.finding;

import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.step.Scenario;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A group of violations with its shrunk example.
 *
 * @param cause as the shrunk scenario shows it
 * @param seed replays the shrunk scenario
 * @param violation what the shrunk scenario shows
 * @param faultCount the crashes, I/O errors and slow calls in the shrunk run
 */
public record Finding(
    FindingGroup group,
    Cause cause,
    String seed,
    Scenario scenario,
    Violation violation,
    long traceDigest,
    int faultCount) {
  public Finding withCause(Cause otherCause) {
    return new Finding(group, otherCause, seed, scenario, violation, traceDigest, faultCount);
  }

  public Finding withScenario(Scenario otherScenario) {
    return new Finding(group, cause, seed, otherScenario, violation, traceDigest, faultCount);
  }

  public Finding withSeed(String otherSeed) {
    return new Finding(group, cause, otherSeed, scenario, violation, traceDigest, faultCount);
  }

  /** Returns the content of the finding's self-contained file, whose header has {@code origin}. */
  public String formatFile(String target, Map<String, String> origin) {
    SortedMap<String, String> fields = new TreeMap<>(origin);
    fields.put("id", group.id());
    fields.put("signature", cause.signature());
    fields.put("title", cause.title());
    fields.put("rule", violation.rule().getId());
    fields.put("message", violation.message());
    fields.put("seed", seed);
    fields.put("trace_digest", HexFormat.of().toHexDigits(traceDigest));
    return ScenarioWriter.formatScenario(target, scenario, fields);
  }
}
