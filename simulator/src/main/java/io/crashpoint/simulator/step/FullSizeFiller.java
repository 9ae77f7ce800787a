package io.crashpoint.simulator.step;

import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.ValueType;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.recording.RunStatistics;
import io.crashpoint.simulator.run.RunContext;
import java.util.function.Consumer;

/**
 * Adds to a run whatever it lacks to be full-size. Each loop is bounded; a run that still falls
 * short is counted apart.
 */
final class FullSizeFiller {
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final int MAX_TRAFFIC_BATCH_COUNT = 400;
  private static final int BATCH_OPERATION_COUNT = 50;

  private final Cluster cluster;
  private final RunStatistics statistics;
  private final Consumer<Step> runner;
  private final RunContext context;

  FullSizeFiller(
      RunContext context, Cluster cluster, RunStatistics statistics, Consumer<Step> runner) {
    this.context = context;
    this.cluster = cluster;
    this.statistics = statistics;
    this.runner = runner;
  }

  void fillRun() {
    RandomStream random = context.createRandom("fill", 0);
    runStep(Action.HEAL);
    runStep(Action.RESTART);
    for (int attempt = 0;
        statistics.getInstallCount() == 0 && attempt < MAX_ATTEMPT_COUNT;
        attempt++) {
      long node = drawFollower(random);
      runStep(Action.ISOLATE, node);
      runStep(Action.WRITE, (long) BATCH_OPERATION_COUNT << attempt);
      // The returning node may depose the leader, whose successor must have compacted too.
      runStep(
          Action.SNAPSHOT,
          attempt == 0 ? ValueType.Nodes.LEADER : cluster.getSavedVoters() & ~node);
      runStep(Action.HEAL);
      runStep(Action.CATCH_UP, node);
    }
    for (int attempt = 0;
        statistics.getSavedSnapshotCount() < RunStatistics.FULL_SIZE_SNAPSHOT_COUNT
            && attempt < 4 * MAX_ATTEMPT_COUNT;
        attempt++) {
      runStep(Action.WRITE, BATCH_OPERATION_COUNT);
      runStep(Action.SNAPSHOT, drawFollower(random));
    }
    for (int attempt = 0;
        statistics.getCrashCount() == 0 && attempt < MAX_ATTEMPT_COUNT;
        attempt++) {
      runStep(Action.CRASH, drawFollower(random));
    }
    for (int batch = 0;
        !statistics.hasFullSizeTraffic() && batch < MAX_TRAFFIC_BATCH_COUNT;
        batch++) {
      runStep(Action.WRITE, BATCH_OPERATION_COUNT);
    }
  }

  private long drawFollower(RandomStream random) {
    long voters = cluster.getSavedVoters();
    long followers = voters & ~cluster.resolveNodes(ValueType.Nodes.LEADER);
    return random.drawNodes(followers == 0 ? voters : followers, 1);
  }

  private void runStep(Action action, long... arguments) {
    if (!context.queue().isHalted()) {
      runner.accept(Step.create(action, arguments));
    }
  }
}
