package io.crashpoint.triage.finding;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import java.util.List;
import java.util.Objects;

/**
 * One cause that a run showed.
 *
 * @param id the hash of {@code signature}
 * @param signature see {@link Cause#signature}
 * @param symptomId names the rule and the way in which it was broken
 * @param seed replays {@code violation}, to {@code traceDigest}
 * @param masks see {@link Cause#masks}
 */
@JsonIgnoreProperties("context") // The results that release 0.2.0 stored have it.
public record RunFinding(
    String id,
    String signature,
    String symptomId,
    Violation violation,
    String seed,
    long traceDigest,
    long eventCount,
    List<Mask> masks) {
  /** A result that release 0.2.0 stored has no {@code signature} and {@code masks}. */
  public RunFinding {
    signature = Objects.requireNonNullElse(signature, id);
    masks = Objects.requireNonNullElse(masks, List.of());
  }

  public Scenario createScenario(ScenarioFactory factory) {
    return factory.createScenario(factory.getSchedule(SeedToken.parse(seed)));
  }
}
