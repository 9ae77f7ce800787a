package io.crashpoint.explorer.finding;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.step.Scenario;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A group of violations with its shrunk example.
 *
 * @param cause as the shrunk scenario shows it
 * @param seed replays the shrunk scenario
 * @param violation what the shrunk scenario shows
 * @param mildestModel the mildest disk model under which it was seen
 * @param faultCount the crashes, I/O errors and slow calls in the shrunk run
 */
public record Finding(
    FindingGroup group,
    Cause cause,
    String seed,
    Scenario scenario,
    Violation violation,
    long traceDigest,
    DiskModel mildestModel,
    int faultCount) {
  public Finding withCause(Cause otherCause) {
    return new Finding(
        group, otherCause, seed, scenario, violation, traceDigest, mildestModel, faultCount);
  }

  /** Returns the content of the finding's self-contained file. */
  public String formatFile(Campaign campaign) {
    SortedMap<String, String> fields = new TreeMap<>();
    fields.put("id", group.id());
    fields.put("rule", violation.rule().getId());
    fields.put("message", violation.message());
    fields.put("seed", seed);
    fields.put("build", campaign.buildId());
    fields.put("trace_digest", RunResult.formatDigest(traceDigest));
    return ScenarioWriter.formatScenario(campaign.target(), scenario, fields);
  }
}
