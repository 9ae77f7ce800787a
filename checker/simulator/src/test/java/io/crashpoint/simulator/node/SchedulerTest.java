package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.KeyedRandom;
import io.crashpoint.target.TaskExecutor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchedulerTest implements Scheduler.TaskRunner {
  private final EventQueue queue = new EventQueue();
  private final NodeClock fastClock = new NodeClock(7_000, 200);
  private final Scheduler scheduler =
      new Scheduler(queue, fastClock, new KeyedRandom(1, 1), 0, ThreadMode.NONE, this);
  private final TaskExecutor protocol = scheduler.getProtocolExecutor();
  private final List<String> log = new ArrayList<>();
  private boolean alive = true;

  @Test
  void delayOfATaskDelaysWhatItPostsAndItsSuccessor() {
    TaskExecutor background = scheduler.createBackgroundExecutor("test", key -> 0);
    protocol.execute(
        () -> {
          background.execute(createTask("before"));
          scheduler.delayTask(500);
          background.execute(createTask("after"));
        });
    protocol.execute(createTask("successor"));
    runQueue();

    assertThat(log).containsExactly("before@2", "successor@502", "after@502");
  }

  @Test
  void timerFollowsTheRateOfTheClock() {
    protocol.schedule(createTask("task"), 100);
    runQueue();

    assertThat(log).containsExactly("timer", "task@50001");
    assertThat(fastClock.getTimeMillis(50_001)).isEqualTo(7_100);
  }

  @Test
  void extremeTimerDelaysDoNotOverflow() {
    protocol.schedule(createTask("maximum"), Long.MAX_VALUE);
    protocol.schedule(createTask("negative"), -5);
    runQueue();

    assertThat(log).containsExactly("timer", "negative@1");
  }

  @Test
  void stallBlocksOnlyItsExecutor() {
    for (int number = 1; number <= 6; number++) {
      scheduler.createBackgroundExecutor("test", key -> 0).execute(createTask("executor" + number));
    }
    scheduler.stallExecutors(6, 900);
    runQueue();

    assertThat(log).hasSize(6).endsWith("executor5@1", "executor6@900");
  }

  @Test
  void pauseBlocksEveryExecutor() {
    scheduler.createBackgroundExecutor("test", key -> 0).execute(createTask("background"));
    protocol.execute(createTask("protocol"));
    scheduler.pauseUntil(900);

    runQueue();
    assertThat(log).containsExactly("background@900", "protocol@900");
  }

  @Test
  void noTaskOrTimerRunsAfterTheProcessEnds() {
    protocol.schedule(createTask("timer task"), 1);
    protocol.execute(() -> alive = false);
    protocol.execute(createTask("queued task"));
    runQueue();

    assertThat(alive).isFalse();
    assertThat(log).isEmpty();
  }

  private Runnable createTask(String name) {
    return () -> log.add(name + "@" + queue.getNowMicros());
  }

  private void runQueue() {
    queue.runUntil(() -> false, 1_000_000);
  }

  @Override
  public void renewBudget() {}

  @Override
  public void handleTaskException(Throwable exception) {}

  @Override
  public void handleThreadException(String threadName, Throwable exception) {}

  @Override
  public void noteCaughtException(Throwable exception) {}

  @Override
  public void endWithFailure(FailureClassifier.Failure failure) {}

  @Override
  public boolean isAlive() {
    return alive;
  }

  @Override
  public void runTask(Runnable task) {
    task.run();
  }

  @Override
  public void onTimer() {
    log.add("timer");
  }
}
