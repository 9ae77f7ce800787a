package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler neither causes a stall nor hides a hang. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchedulingTest {
  private static LoadedTarget target;
  private FixtureNode node;

  @BeforeAll
  static void loadTarget(@TempDir Path home) throws Exception {
    target = LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED));
  }

  @AfterAll
  static void closeTarget() {
    target.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "buffer",
        "long",
        "int",
        "iterator",
        "clock",
        "callee",
        "calleeField",
        "calleeBuffer",
        "append",
        "bitSet",
        "position"
      })
  void finiteLoopTakesLittleVirtualTime(String shape) {
    assertThat((long) runProgram("measureLoop", shape)).isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waiterGetsLockThatOwnerKeepsRetaking(boolean usesMonitor) {
    assertThat((int) runProgram("competeForLock", usesMonitor)).isLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsLockThatFailedTaskLeftHeld(boolean usesCommonPool) {
    assertThatThrownBy(() -> runProgram("awaitAbandonedLock", usesCommonPool))
        .hasMessageContaining("deadlock");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SchedulingLibrary.countQueuePolls", "FixtureTarget.countFlagPolls"})
  void busyWaitNeedsFewIterations(String methodName) {
    assertThat((Integer) new FixtureNode(1).callMethod(target, methodName)).isLessThan(2_000_000);
  }

  @Test
  void finiteLoopOfCopiesIsNoHang() {
    assertThat(new FixtureNode(1).callMethod(target, "LoopLibrary.repeatCopy", "fill")).isNull();
  }

  @Test
  void workerPreemptedInItsQueueIsNoDeadlock() {
    Runnable preemption = () -> node.getScheduler().delayThread(5_000_000);
    assertThat(runProgram("awaitPreemptedWorker", preemption)).isEqualTo("acquired");
  }

  @Test
  void staticInitializerReadsClockOfItsNode() {
    assertThat(runProgram("measureFirstUptime")).isEqualTo(0L);
  }

  private Object runProgram(String methodName, Object... arguments) {
    node = new FixtureNode(1);
    return node.callMethod(target, "SchedulingLibrary." + methodName, arguments);
  }
}
