package io.crashpoint.cli;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.execution.LocalRunner;
import io.crashpoint.explorer.execution.ResultStore;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.trace.EventSink;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * The build under test, loaded.
 *
 * @param libraryOverrides the jars of --library
 */
record Build(TargetBundle bundle, List<Path> libraryOverrides, String id, LoadedTarget target)
    implements AutoCloseable {
  static Build loadBuild(String targetName, List<Path> libraryOverrides) {
    TargetBundle bundle = TargetBundle.locate(Main.getHome(), targetName, libraryOverrides);
    return new Build(bundle, libraryOverrides, bundle.computeBuildId(), LoadedTarget.load(bundle));
  }

  Campaign createCampaign(CampaignConfig config) {
    return new Campaign(bundle.name(), id, config);
  }

  /** Runs {@code config} in this process, without a ledger, while {@code shouldContinue} holds. */
  CampaignTotals runLocally(
      CampaignConfig config, int threadCount, Predicate<CampaignTotals> shouldContinue)
      throws InterruptedException {
    Campaign campaign = createCampaign(config);
    return new LocalRunner(campaign, new RunExecutor(campaign, target), ResultStore.NONE)
        .runCampaign(threadCount, null, (totals, round, results) -> shouldContinue.test(totals));
  }

  Evidence collectEvidence(Scenario scenario, EventSink sink) {
    return Evidence.collectEvidence(target, bundle.libraryJars(), scenario, sink);
  }

  @Override
  public void close() {
    target.close();
  }
}
