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
    boolean repeated;
    boolean abandoned;
    boolean local;

    @Override
    public boolean canLoseWorkers() {
      return !local;
    }

    @Override
    public boolean isAbandoned() {
      return abandoned;
    }

    @Override
    public boolean isRepeatedAttempt() {
      return repeated;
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
  @CsvSource({"1000, 0, 1061", "1000, 1050, 1111", "10, 0, 71", "-1, 0, -1"})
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
  @CsvSource({"1000, 0, 1091", "1000, 1095, 1116", "1000, 1100, -1", "10, 0, 101", "-1, 0, -1"})
  void replaysEndOnlyIfThatKeepsTheDeadline(
      long limitSeconds, long startSeconds, long expectedSeconds) {
    assertThat(findOverdueSeconds(limitSeconds, startSeconds, TaskDeadline::isReplayOverdue))
        .isEqualTo(expectedSeconds);
  }

  @Test
  void localTaskThatStartsAfterTheDeadlineIsOverdue() {
    ManualClock clock = new ManualClock();
    clock.local = true;
    clock.seconds = 1_200;
    assertThat(new TaskDeadline(Duration.ofSeconds(1_000).toNanos(), clock).isReplayOverdue())
        .isTrue();
  }

  /** Both should be overdue 120 s after the limit. */
  @Test
  void lateTasksOfAFleetMissTheDeadlineBecauseOfOpenBug() {
    assertThat(findOverdueSeconds(1_000, 1_100, TaskDeadline::isRunOverdue)).isGreaterThan(1_120);
    assertThat(findOverdueSeconds(1_000, 1_100, TaskDeadline::isReplayOverdue)).isEqualTo(-1);
  }

  @Test
  void repeatedAttemptFinishesItsReplays() {
    ManualClock clock = new ManualClock();
    clock.repeated = true;
    clock.seconds = 1_080;
    TaskDeadline deadline = new TaskDeadline(Duration.ofSeconds(1_000).toNanos(), clock);
    clock.seconds = 2_000;
    assertThat(deadline.isReplayOverdue()).isFalse();
    assertThat(deadline.isRerunOverdue()).isFalse();
  }

  @Test
  void abandonedTaskEndsItsReplaysButLeavesNoRunBehind() {
    ManualClock clock = new ManualClock();
    clock.repeated = true;
    clock.abandoned = true;
    TaskDeadline deadline = new TaskDeadline(Long.MAX_VALUE, clock);
    assertThat(deadline.isReplayOverdue()).isTrue();
    assertThat(deadline.isRunOverdue()).isFalse();
  }
}
