package io.crashpoint.explorer;

import io.crashpoint.model.Violation;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Scenario;

/**
 * One cause that a run showed.
 *
 * @param id that of the cause
 * @param context that of the cause in this run
 * @param symptomId names the rule and the way in which it was broken
 * @param seed replays {@code violation}, to {@code traceDigest}
 */
public record RunFinding(
    String id,
    long context,
    String symptomId,
    Violation violation,
    String seed,
    long traceDigest,
    long eventCount) {
  public RunFinding withId(String otherId) {
    return new RunFinding(otherId, context, symptomId, violation, seed, traceDigest, eventCount);
  }

  public Scenario createScenario(ScenarioFactory factory) {
    return factory.createScenario(factory.getSchedule(SeedToken.parse(seed)));
  }
}
