package io.crashpoint.sandbox.loops;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The long loops of one run. A thread that seems to wait in a loop is given far less than a
 * processor, which keeps waits cheap. That is a guess, so a stall that follows must be confirmed in
 * the same run, and a node's failure in a second execution.
 */
public final class SlowLoops {
  /** The longest suspension of a loop. */
  public static final long MAX_DELAY_MICROS = 200_000;

  /** A loop that was suspended for less cannot explain a stall. */
  public static final long SLOW_LOOP_MICROS = 100_000;

  private static final long EARLY_TRIAL_MICROS = 1_000;

  private static final String HANDOFFS = "threads that kept waking each other";

  /** Each loop has its own budget, so that an endless one cannot take that of a finite one. */
  private final Map<String, Long> costsByLoop = new HashMap<>();

  /** By the method in which its trial began, the longest busy wait that a trial has seen end. */
  private final Map<String, Long> waitMicrosByMethod = new HashMap<>();

  private long budget;
  private long slowSliceCount;
  private long firstStartMicros;
  private long failureTrialStartMicros = Long.MAX_VALUE;
  private boolean confirmingStall;
  private boolean confirmingFailure;
  private @Nullable String repeatingLoop;
  private @Nullable String undecidedLoop;
  private @Nullable String finiteLoop;
  private @Nullable String endReason;

  /** Counts a suspension of a loop whose {@code suspendedMicros} far exceed a processor's time. */
  public void countSlowSlice(long nowMicros, long suspendedMicros) {
    if (slowSliceCount++ == 0) {
      firstStartMicros = nowMicros - suspendedMicros;
    }
    confirmingFailure = nowMicros >= failureTrialStartMicros;
  }

  /**
   * Returns whether a loop that has been suspended for {@code suspendedMicros} gets a trial before
   * it is slow. A second execution needs that, since work in batches is slowed anew in each.
   */
  public boolean admitEarlyTrial(long nowMicros, long suspendedMicros) {
    confirmingFailure = nowMicros >= failureTrialStartMicros;
    return confirmingFailure && suspendedMicros > EARLY_TRIAL_MICROS;
  }

  public long getSlowSliceCount() {
    return slowSliceCount;
  }

  /** Returns when the run's first slow loop began. It can explain any later failure. */
  public OptionalLong findSlowPeriodStart() {
    return slowSliceCount > 0 ? OptionalLong.of(firstStartMicros) : OptionalLong.empty();
  }

  /**
   * From now on, each slow loop gets a {@link LoopTrial} at processor speed, until one exceeds
   * {@code loopBudget}. Returns false if that has already begun.
   */
  public boolean startConfirmation(long loopBudget) {
    if (confirmingStall) {
      return false;
    }
    confirmingStall = true;
    budget = loopBudget;
    return true;
  }

  /** From {@code startMicros} on, each slow loop runs at processor speed for {@code loopBudget}. */
  public void scheduleFailureTrials(long startMicros, long loopBudget) {
    failureTrialStartMicros = startMicros;
    budget = loopBudget;
  }

  /** Returns whether a {@link HandoffChain} makes handoffs of {@code cost} at processor speed. */
  boolean admitHandoffs(long cost) {
    return confirmingStall || (confirmingFailure && chargeLoop(HANDOFFS, cost));
  }

  /**
   * Returns the trial of a loop that has been suspended for {@code suspendedMicros}, or null if
   * none is due. A {@linkplain #recordWait known wait} needs none until it lasts twice as long as
   * before.
   */
  public @Nullable LoopTrial startTrial(
      LongFunction<LoopTrial> trialOfBudget, long suspendedMicros) {
    if (!confirmingFailure && (!confirmingStall || undecidedLoop != null)) {
      return null;
    }
    LoopTrial trial = trialOfBudget.apply(budget);
    return suspendedMicros > 2 * waitMicrosByMethod.getOrDefault(trial.getStartMethod(), 0L)
        ? trial
        : null;
  }

  /**
   * Records that the loop of {@code trial} was a busy wait of {@code durationMicros}, which no
   * speed shortens. Its cost is refunded, since a library may repeat such a wait in each heartbeat.
   */
  public void recordWait(LoopTrial trial, long durationMicros) {
    waitMicrosByMethod.merge(trial.getStartMethod(), durationMicros, Math::max);
    costsByLoop.computeIfPresent(
        trial.getLoopName(), (name, cost) -> Math.max(0, cost - trial.getSpentCost()));
  }

  /** Charges {@code cost} to a running {@code trial} of {@link #startTrial}. */
  public void chargeTrial(LoopTrial trial, long cost) {
    switch (trial.addCost(chargeLoop(trial.getLoopName(), cost) ? cost : budget)) {
      case REPEATING -> repeatingLoop = trial.getLoopName();
      case UNDECIDED ->
          undecidedLoop = Objects.requireNonNullElse(undecidedLoop, trial.getLoopName());
      case RUNNING -> {}
    }
  }

  /** Returns whether the loops named {@code loopName} are still within their budget. */
  private boolean chargeLoop(String loopName, long cost) {
    return costsByLoop.merge(loopName, cost, Long::sum) < budget;
  }

  /** Records that the loop of {@code trial} has ended by its own computation. */
  public void recordFiniteLoop(LoopTrial trial) {
    finiteLoop = "a loop in " + trial.getLoopName();
  }

  /** Describes slow work that has ended at processor speed; returns null if there was none. */
  public @Nullable String describeFiniteWork() {
    boolean hasFiniteChain = costsByLoop.getOrDefault(HANDOFFS, budget) < budget;
    return finiteLoop == null && hasFiniteChain ? HANDOFFS : finiteLoop;
  }

  /** Records the {@code trial} of a task that cannot be suspended, so that the run must end. */
  public void recordUndecidedTask(LoopTrial trial) {
    undecidedLoop = trial.getLoopName();
    endReason = describeUndecidedLoop();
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
