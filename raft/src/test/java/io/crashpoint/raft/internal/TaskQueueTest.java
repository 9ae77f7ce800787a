package io.crashpoint.raft.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<Exception> failures = new ArrayList<>();
  private final List<String> stepNames = new ArrayList<>();
  private final TaskQueue queue = new TaskQueue(tasks::addLast, new StopSignal(failures::add));

  @Test
  void insertedStepsRunBeforeLaterJobs() {
    queue.submitSteps(
        () -> queue.insertSteps(() -> stepNames.add("sync"), () -> stepNames.add("rename")),
        () -> stepNames.add("notify"));
    queue.submitSteps(() -> stepNames.add("next job"));

    runTasks();

    assertThat(stepNames).containsExactly("sync", "rename", "notify", "next job");
  }

  @Test
  void noStepRunsAfterIoException() {
    IOException failure = new IOException("write failed");
    queue.submitSteps(
        () -> {
          throw failure;
        },
        () -> stepNames.add("notify"));

    runTasks();

    assertThat(stepNames).isEmpty();
    assertThat(failures).containsExactly(failure);
  }

  @Test
  void noStepRunsAfterErrorThatExecutorSwallows() {
    queue.submitSteps(
        () -> {
          throw new OutOfMemoryError();
        },
        () -> stepNames.add("notify"));

    assertThatThrownBy(this::runTasks).isInstanceOf(OutOfMemoryError.class);
    runTasks();

    assertThat(stepNames).isEmpty();
    assertThat(failures).hasSize(1);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }
}
