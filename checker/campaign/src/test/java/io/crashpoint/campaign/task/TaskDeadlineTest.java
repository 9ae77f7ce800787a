package io.crashpoint.campaign.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.task.TaskContext;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are in seconds, and -1 stands for never. */
class TaskDeadlineTest {
  private static final class ManualClock implements TaskContext {
    long seconds;
    boolean abandoned;

    @Override
    public boolean isAbandoned() {
      return abandoned;
    }

    @Override
    public Duration getCampaignTime() {
      return Duration.ofSeconds(seconds);
    }

    @Override
    public boolean isStopRequested() {
      return false;
    }

    @Override
    public void startStep(String description) {}
  }

  private static long findOverdueSeconds(
      long limitSeconds, long startSeconds, Predicate<TaskDeadline> overdue) {
    ManualClock clock = new ManualClock();
    clock.seconds = startSeconds;
    TaskDeadline deadline =
        new TaskDeadline(
            limitSeconds < 0 ? Long.MAX_VALUE : Duration.ofSeconds(limitSeconds).toNanos(), clock);
    for (; clock.seconds < 10_000; clock.seconds++) {
      if (overdue.test(deadline)) {
        return clock.seconds;
      }
    }
    return -1;
  }

  @ParameterizedTest
  @CsvSource({"1000, 0, 1061", "1000, 1020, 1081", "1000, 1050, 1091", "10, 0, 71", "-1, 0, -1"})
  void aRunGetsAMinuteAfterTheLimit(long limitSeconds, long startSeconds, long expectedSeconds) {
    assertThat(findOverdueSeconds(limitSeconds, startSeconds, TaskDeadline::isRunOverdue))
        .isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1046", "10, 56", "-1, -1"})
  void shrinkingEndsBeforeTheReplays(long limitSeconds, long expectedSeconds) {
    assertThat(findOverdueSeconds(limitSeconds, 0, TaskDeadline::isShrinkingOverdue))
        .isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"1000, 0, 1091", "1000, 1080, 1091", "1000, 1100, 1100", "10, 0, 101", "-1, 0, -1"})
  void replaysEndWheneverTheirTaskStarts(
      long limitSeconds, long startSeconds, long expectedSeconds) {
    assertThat(findOverdueSeconds(limitSeconds, startSeconds, TaskDeadline::isReplayOverdue))
        .isEqualTo(expectedSeconds);
  }

  @Test
  void taskThatStartsAfterTheDeadlineIsOverdue() {
    ManualClock clock = new ManualClock();
    clock.seconds = 1_200;
    assertThat(new TaskDeadline(Duration.ofSeconds(1_000).toNanos(), clock).isReplayOverdue())
        .isTrue();
  }

  @Test
  void abandonedTaskEndsItsReplaysButLeavesNoRunBehind() {
    ManualClock clock = new ManualClock();
    clock.abandoned = true;
    TaskDeadline deadline = new TaskDeadline(Long.MAX_VALUE, clock);
    assertThat(deadline.isReplayOverdue()).isTrue();
    assertThat(deadline.isRunOverdue()).isFalse();
  }
}
