package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.sandbox.threads.PreemptionPolicy;
import io.crashpoint.sandbox.threads.ScheduledThread;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run must depend neither on the earlier runs of its JVM nor on the engine of its threads. */
class RunIndependenceTest {
  private final List<Object> observations = new ArrayList<>();

  @TempDir Path home;

  @Test
  void killedThreadsAndSharedInitializersAreNotObserved() throws Exception {
    FixtureNode node = new FixtureNode(1);
    node.getScheduler()
        .setPreemptionPolicy(
            new PreemptionPolicy() {
              @Override
              public boolean noteAccess(ScheduledThread thread, Object object, String site) {
                return true;
              }

              @Override
              public long chooseDelay(
                  ScheduledThread thread,
                  Collection<ScheduledThread> runnableThreads,
                  String site,
                  int methodHash,
                  boolean isContended) {
                observations.add(site);
                return NO_SWITCH;
              }
            });

    try (LoadedTarget target = loadTarget()) {
      CoverageRecorder.getCurrent()
          .restartRecording(
              (index, outcome) -> observations.add(target.getCoverage().getSite(index)));
      node.callMethod(target, "KilledLibrary.leaveThreadInExemptedClass");
    } finally {
      CoverageRecorder.getCurrent().restartRecording(null);
    }

    assertThat(observations).isEmpty();
  }

  @Test
  void exemptedClassSeesTheContextLoaderOfTheSimulation() throws Exception {
    try (LoadedTarget target = loadTarget()) {
      assertThat(new FixtureNode(1).callMethod(target, "ExemptedLibrary.getContextLoader"))
          .isSameAs(Thread.currentThread().getContextClassLoader());
    }
  }

  private LoadedTarget loadTarget() throws Exception {
    return LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED));
  }
}
