package io.crashpoint.sandbox.loops;

import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The long loops of one run. A thread that seems to wait in a loop is given far less than a
 * processor, which keeps waits cheap. That is a guess, so a stall that follows must be confirmed.
 */
public final class SlowLoops {
  /** The longest suspension of a loop. */
  public static final long MAX_DELAY_MICROS = 200_000;

  /** A loop that was suspended for less cannot explain a stall. */
  public static final long SLOW_LOOP_MICROS = 100_000;

  private long slowSliceCount;
  private boolean confirming;
  private long remainingBudget;
  private @Nullable String repeatingLoop;
  private @Nullable String undecidedLoop;
  private @Nullable String endReason;

  /** Counts a suspension of a loop that has already taken much longer than on a processor. */
  public void countSlowSlice() {
    slowSliceCount++;
  }

  public long getSlowSliceCount() {
    return slowSliceCount;
  }

  /**
   * From now on, each slow loop gets a {@link LoopTrial} at processor speed. All of them share
   * {@code budget}. Returns false if that has already begun.
   */
  public boolean startConfirmation(long budget) {
    if (confirming) {
      return false;
    }
    confirming = true;
    remainingBudget = budget;
    return true;
  }

  public boolean isConfirming() {
    return confirming;
  }

  /** Returns the trial of a slow loop, or null if none is due. */
  public @Nullable LoopTrial startTrial(LongFunction<LoopTrial> trialOfBudget) {
    return confirming && undecidedLoop == null ? trialOfBudget.apply(remainingBudget) : null;
  }

  /** Charges {@code cost} to a running {@code trial} of {@link #startTrial}. */
  public void chargeTrial(LoopTrial trial, long cost) {
    remainingBudget -= cost;
    switch (trial.addCost(cost)) {
      case REPEATING -> repeatingLoop = trial.getLoopName();
      case UNDECIDED ->
          undecidedLoop = Objects.requireNonNullElse(undecidedLoop, trial.getLoopName());
      case RUNNING -> {}
    }
  }

  /** Records the {@code trial} of a task that cannot be suspended, so that the run must end. */
  public void recordUndecidedTask(LoopTrial trial) {
    undecidedLoop = trial.getLoopName();
    endReason = describeUndecidedLoop();
  }

  /** Records a failure of {@code threadName} that a slow {@link HandoffChain} may have caused. */
  public void recordUndecidedFailure(String threadName, String failure) {
    endReason =
        "thread %s failed after a timeout, while threads that kept waking each other were slowed down as a busy loop: %s"
            .formatted(threadName, failure);
  }

  /** Returns why a loop has ended the run without a verdict, or null. */
  public @Nullable String getEndReason() {
    return endReason;
  }

  /** Returns the last loop of a thread that has repeated its state, or null. */
  public @Nullable String getRepeatingLoop() {
    return repeatingLoop;
  }

  /** Returns why a loop leaves a stall undecided, or null. */
  public @Nullable String describeUndecidedLoop() {
    return undecidedLoop == null
        ? null
        : "a loop in %s neither ended nor repeated its state within threads.loop_budget"
            .formatted(undecidedLoop);
  }
}
