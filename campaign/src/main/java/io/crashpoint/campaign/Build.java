package io.crashpoint.campaign;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.explorer.attribution.Attributor;
import io.crashpoint.explorer.execution.LocalRunner;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.trace.EventSink;
import java.util.List;

/**
 * The build under test, loaded.
 *
 * @param id the content hash of the jars of {@code bundle}
 */
public record Build(TargetBundle bundle, String id, LoadedTarget target) implements AutoCloseable {
  public static Build loadBuild(TargetBundle bundle) {
    return new Build(bundle, bundle.computeBuildId(), LoadedTarget.load(bundle));
  }

  /** Returns the one scenario of a finding or scenario file. */
  public Scenario createScenario(CampaignConfig config) {
    return createScenario(config, target);
  }

  static Scenario createScenario(CampaignConfig config, LoadedTarget target) {
    return new ScenarioFactory(config, target.getTarget(), target.getEarlierTargets(), "")
        .createScenario(Schedule.createFresh(0, config.getLong(Option.SEED)));
  }

  public Campaign createCampaign(CampaignConfig config) {
    return new Campaign(bundle.name(), id, config);
  }

  /** Runs {@code config} in this process, without a ledger, until {@code listener} stops it. */
  CampaignTotals runLocally(
      CampaignConfig config, int threadCount, LocalRunner.RoundListener listener)
      throws InterruptedException {
    Campaign campaign = createCampaign(config);
    return new InMemoryRunner(campaign, new RunExecutor(campaign, target), threadCount)
        .runCampaign(null, listener);
  }

  public Evidence collectEvidence(Scenario scenario, EventSink sink) {
    return WatchedTask.callWatched(
        "the run with scenario seed " + scenario.seed(),
        () -> Evidence.collectEvidence(target, bundle.libraryJars(), scenario, sink));
  }

  /** Replays the violating run of {@code evidence}, and returns its causes. */
  public List<Cause> findCauses(Evidence evidence) {
    return WatchedTask.callWatched(
        "the attribution of the run with scenario seed " + evidence.scenario().seed(),
        () -> Attributor.findCauses(target, evidence.scenario(), evidence.outcome()));
  }

  @Override
  public void close() {
    target.close();
  }
}
