package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.NestedLockLibrary;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The two threads are an election timeout apart, which no ordinary switch bridges. */
class LockInversionTest {
  private static final LoadedTarget TARGET =
      FakeRuns.loadTarget("threads=simulated", List.of(NestedLockLibrary.class));
  private static final int SEED_COUNT = 20;

  @Test
  void oppositeOrdersDeadlockInManyRuns() {
    assertThat(countDeadlocks(true)).isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void oneOrderNeverDeadlocks() {
    assertThat(countDeadlocks(false)).isZero();
  }

  private static long countDeadlocks(boolean inverted) {
    return LongStream.range(0, SEED_COUNT).filter(seed -> hasDeadlock(inverted, seed)).count();
  }

  private static boolean hasDeadlock(boolean inverted, long seed) {
    RunContext context =
        RunContext.create(
            TARGET,
            FakeRuns.createFactory("steps: [settle]\nthreads: {preemption: random}")
                .createScenario(Schedule.createFresh(0, seed)),
            new PagePool(0));
    List<String> sites = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onFailure(int node, FailureCause cause) {
            sites.add(cause.site());
          }
        };
    Cluster cluster =
        new Cluster(context, new Recorder(context, listener, FaultPolicy.NONE, false));
    cluster.addFirstGroup();
    cluster.startNewNodes(1);
    cluster.getNode(0).findIncarnation().submitTask(() -> startLibrary(inverted));
    context.queue().advanceTime(context.getElectionTimeouts(30));
    cluster.releaseResources();
    return sites.stream().anyMatch(site -> site.contains("deadlock"));
  }

  private static void startLibrary(boolean inverted) {
    try {
      Class.forName(
              NestedLockLibrary.class.getName(),
              true,
              TARGET.getTarget().getClass().getClassLoader())
          .getConstructor(boolean.class)
          .newInstance(inverted);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
