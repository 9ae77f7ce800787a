package io.crashpoint.triage.finding;

import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One cause that a run showed.
 *
 * @param id the hash of {@code signature}
 * @param signature see {@link Cause#signature}
 * @param symptomId names the rule and the way in which it was broken
 * @param seed replays {@code violation}, to {@code traceDigest}
 * @param masks see {@link Cause#masks}
 */
public record RunFinding(
    String id,
    String signature,
    String symptomId,
    Violation violation,
    String seed,
    long traceDigest,
    long eventCount,
    List<Mask> masks) {

  public Scenario createScenario(ScenarioFactory factory) {
    return factory.createScenario(factory.getSchedule(SeedToken.parse(seed)));
  }

  /** Returns a finding file with the unshrunk scenario of {@link #seed}. */
  public String formatFile(ScenarioFactory factory, String target, Map<String, String> origin) {
    SortedMap<String, String> fields = new TreeMap<>(origin);
    fields.put("id", id);
    fields.put("signature", signature);
    fields.put("rule", violation.rule().getId());
    fields.put("message", violation.message());
    return ScenarioWriter.formatScenario(target, createScenario(factory), fields);
  }
}
