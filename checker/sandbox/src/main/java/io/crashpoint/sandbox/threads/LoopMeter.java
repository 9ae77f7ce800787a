package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.loops.LoopTrial;
import io.crashpoint.sandbox.loops.SlowLoops;
import io.crashpoint.sandbox.runtime.NodeProcess;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.ThreadMode;
import org.jspecify.annotations.Nullable;

/**
 * Measures what one thread has spent in loops since it last blocked or recorded an event, and
 * decides when and for how long it is suspended. A unit is an iteration that makes no call.
 *
 * <p>It guesses whether a loop computes or waits. A wrong guess costs time, and never decides a
 * verdict: see {@link SlowLoops}.
 */
final class LoopMeter {
  private static final int COST_PER_SLICE = 20_000;

  /** A loop of fewer slices is not suspended for {@link SlowLoops#SLOW_LOOP_MICROS}. */
  private static final long SLOW_LOOP_COST = 80L * COST_PER_SLICE;

  /** A loop that has polled for this long gets short slices: one iteration shows if it may end. */
  private static final long LASTING_WAIT_MICROS = 500_000;

  private static final int COST_PER_WAITING_SLICE = 1_000;

  /** A task that spins is suspended well before its loop budget ends. */
  private static final long TASK_COST_PER_SLICE = Sandbox.BASE_BUDGET / 10;

  /** A loop with an {@code int} counter gets longer slices. */
  private static final int COUNTED_ITERATIONS_PER_UNIT = 16;

  /** A computation has ended if this much is spent without a batch of an advancing loop. */
  private static final long MAX_COST_BETWEEN_BATCHES = 512_000;

  /** Beyond this cost, even a loop that clearly advances counts as a busy wait. */
  private static final long MAX_COMPUTATION_COST = 2_000_000_000;

  /** The same for one that may wait. Each of its calls can take far more than its two units. */
  private static final long MAX_DOUBTFUL_COST = 40_000_000;

  /**
   * The same in the library's points on locks, queues and atomic variables, which callees add to.
   */
  private static final long MAX_DOUBTFUL_POINT_COUNT = 2_000_000;

  /** Enough for a few reads of the clock in the handling of each small message. */
  private static final long COST_PER_INPUT_BYTE = 32;

  private final ThreadScheduler scheduler;
  private final boolean isThread;
  private @Nullable LoopTrial trial;
  private long sliceCost;
  private long totalCost;
  private long sliceStartCost;
  private long computationEndCost;
  private long suspendedMicros;
  private long pointCount;
  private long startInputByteCount;

  /**
   * Whether the thread has done, in this slice, anything that can observe another thread or time.
   */
  private boolean hasPolled;

  LoopMeter(ThreadScheduler scheduler) {
    this.scheduler = scheduler;
    startInputByteCount = scheduler.inputByteCount;
    // A task is suspended only to wait for a preempted one.
    isThread = scheduler.mode == ThreadMode.SIMULATED;
  }

  /**
   * Returns whether the thread's slice ends. The parameters are those of {@link
   * NodeProcess#chargeLoop}.
   */
  boolean chargeLoop(int iterations, int iterationCost, boolean isAdvancing) {
    long cost = (long) iterations * Math.abs(iterationCost);
    sliceCost += iterationCost < 0 ? iterations / COUNTED_ITERATIONS_PER_UNIT : cost;
    addCost(cost);
    if (!isThread) {
      return totalCost - sliceStartCost > TASK_COST_PER_SLICE;
    }
    if (isAdvancing) {
      extendComputation(
          iterationCost < 0 || !hasPolled ? MAX_COMPUTATION_COST : getDoubtfulLimit());
    } else if (iterationCost > 1 && sliceCost > COST_PER_SLICE && !hasPolled) {
      extendComputation(MAX_DOUBTFUL_COST); // It probably advances in one of its calls.
    } else if (isSliceExhausted() && BulkOperations.isInCallback()) {
      extendComputation(MAX_COMPUTATION_COST);
    }
    return isSliceExhausted();
  }

  private long getDoubtfulLimit() {
    return pointCount < MAX_DOUBTFUL_POINT_COUNT ? MAX_DOUBTFUL_COST : 0;
  }

  private void addCost(long cost) {
    totalCost += cost;
    if (trial != null && trial.getStatus() == LoopTrial.Status.RUNNING) {
      getSlowLoops().chargeTrial(trial, cost);
    }
  }

  private void extendComputation(long maxCost) {
    computationEndCost =
        Math.max(computationEndCost, Math.min(maxCost, totalCost + MAX_COST_BETWEEN_BATCHES));
  }

  void notePoll() {
    hasPolled = true;
  }

  /** Notes a poll of the library. Unlike those of a dependency, their count is deterministic. */
  void notePoint() {
    hasPolled = true;
    pointCount++;
  }

  private boolean isSliceExhausted() {
    boolean isWaiting =
        hasPolled
            && (suspendedMicros > LASTING_WAIT_MICROS || getDoubtfulLimit() == 0)
            && !isTrialRunning();
    return sliceCost > (isWaiting ? COST_PER_WAITING_SLICE : COST_PER_SLICE)
        && !mayContinue()
        && !mayBeHandlingInput();
  }

  /**
   * A worker that takes requests from a queue looks like a loop that polls, and may record no
   * event. If it were slowed below their rate, it would never block again. The limit keeps a large
   * transfer from paying for a thread that spins.
   */
  private boolean mayBeHandlingInput() {
    long credit = (scheduler.inputByteCount - startInputByteCount) * COST_PER_INPUT_BYTE;
    return totalCost < Math.min(credit, MAX_DOUBTFUL_COST);
  }

  /**
   * A computation goes on while it has taken more virtual time than a real processor needs. No
   * other thread runs while a trial compares states.
   */
  private boolean mayContinue() {
    if (trial != null && trial.getStatus() == LoopTrial.Status.RUNNING) {
      return trial.getSampler() != null || isSlowerThanProcessor(1);
    }
    return totalCost < computationEndCost && isSlowerThanProcessor(1);
  }

  private boolean isSlowerThanProcessor(int factor) {
    return suspendedMicros > factor * totalCost / LoopTrial.COST_PER_MICRO;
  }

  /** Charges the microsecond that a real yield takes. Returns whether it suspends the thread. */
  boolean chargeYield() {
    addCost(LoopTrial.COST_PER_MICRO);
    notePoll();
    return !mayContinue();
  }

  /** Returns the microseconds for which the thread is suspended before its next slice. */
  long endSlice() {
    long delayMicros = computeDelay(suspendedMicros);
    suspendedMicros += delayMicros;
    sliceCost = 0;
    sliceStartCost = totalCost;
    hasPolled = false;
    if (isThread && trial == null && isSlowerThanProcessor(2)) {
      long nowMicros = scheduler.getHost().getNowMicros();
      boolean isSlow = suspendedMicros > SlowLoops.SLOW_LOOP_MICROS;
      if (isSlow) {
        getSlowLoops().countSlowSlice(nowMicros, suspendedMicros);
      }
      if (isSlow || getSlowLoops().admitEarlyTrial(nowMicros, suspendedMicros)) {
        trial = getSlowLoops().startTrial(Sandbox.getCurrent()::createLoopTrial, suspendedMicros);
      }
    }
    return delayMicros;
  }

  private static SlowLoops getSlowLoops() {
    return Sandbox.getCurrent().getRunState().getSlowLoops();
  }

  boolean isTrialRunning() {
    return trial != null && trial.getStatus() == LoopTrial.Status.RUNNING;
  }

  @Nullable LoopTrial getTrial() {
    return trial;
  }

  void resetCosts() {
    // A wait ends at the start of a slice, since only a suspension lets its condition change.
    if (trial != null && trial.getStatus() == LoopTrial.Status.RUNNING) {
      if (totalCost - sliceStartCost <= COST_PER_SLICE) {
        getSlowLoops().recordWait(trial, suspendedMicros);
      } else if (totalCost > SLOW_LOOP_COST) {
        getSlowLoops().recordFiniteLoop(trial);
      }
    }
    trial = null;
    sliceCost = 0;
    totalCost = 0;
    sliceStartCost = 0;
    computationEndCost = 0;
    hasPolled = false;
    suspendedMicros = 0;
    pointCount = 0;
    startInputByteCount = scheduler.inputByteCount;
  }

  /** A busy loop ends at most an eighth of its duration late, and costs few slices. */
  private static long computeDelay(long busyMicros) {
    return Math.min(SlowLoops.MAX_DELAY_MICROS, 1 + busyMicros / 8);
  }
}
