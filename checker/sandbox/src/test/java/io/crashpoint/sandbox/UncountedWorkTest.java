package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxThread;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import io.crashpoint.sandbox.threads.UncountedWorkWatch;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UncountedWorkTest {
  private static final Duration CPU_TIMEOUT = Duration.ofMillis(200);

  @ParameterizedTest
  @ValueSource(strings = {"jdk", "copies"})
  void loopThatNoBudgetCountsIsOverdue(String shape, @TempDir Path home) throws Exception {
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home))) {
      assertThat(
              becomesOverdue(
                  stopped ->
                      new FixtureNode(1)
                          .callMethod(target, "LoopLibrary.computeUntil", shape, stopped),
                  Duration.ofSeconds(30)))
          .isTrue();
    }
  }

  @Test
  void tasksThatEndAreNeverOverdue() throws InterruptedException {
    Consumer<AtomicBoolean> tasks =
        stopped -> {
          SandboxedProcess process = FixtureBundle.createEnvironment(Path.of("/"), 1);
          while (!stopped.get()) {
            Sandbox.getCurrent().enterTask(process);
          }
        };

    assertThat(becomesOverdue(tasks, CPU_TIMEOUT.multipliedBy(3))).isFalse();
  }

  private static boolean becomesOverdue(Consumer<AtomicBoolean> work, Duration maxCpuTime)
      throws InterruptedException {
    AtomicBoolean stopped = new AtomicBoolean();
    Thread thread = new SandboxThread(() -> work.accept(stopped), "simulation");
    UncountedWorkWatch watch = new UncountedWorkWatch(CPU_TIMEOUT);
    thread.start();
    boolean overdue = false;
    while (!overdue
        && thread.isAlive()
        && ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId())
            < maxCpuTime.toNanos()) {
      thread.join(10);
      overdue = watch.isOverdue(thread);
    }
    stopped.set(true);
    thread.join();
    return overdue;
  }
}
