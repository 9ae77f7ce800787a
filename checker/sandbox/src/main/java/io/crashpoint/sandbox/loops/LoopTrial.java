package io.crashpoint.sandbox.loops;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges a loop that has run suspiciously long. Its states are compared at the start and at the end
 * of a counted budget. The owner discards the trial if the loop ends.
 */
public final class LoopTrial {
  /** What is known of the loop. */
  public enum Status {
    RUNNING,
    /** It has returned to an earlier state, so it cannot end by itself. */
    REPEATING,
    /** It has spent the budget, and its state kept changing. */
    UNDECIDED
  }

  /** The approximate speed of a real processor. */
  public static final long COST_PER_MICRO = 4_000;

  /** A loop is sampled after a batch of its iterations, each of which may contain other loops. */
  private static final long SAMPLING_COST = 50_000_000;

  private final long budget;
  private final Supplier<List<?>> staticRoots;
  private @Nullable LoopSampler sampler;
  private final String startMethod;
  private String loopName;
  private Status status = Status.RUNNING;
  private long spentCost;

  /**
   * Starts to compare states.
   *
   * @param staticRoots gives the objects that the loop reaches without a local variable
   * @param runningMethod names the loop if it reports no state
   */
  public LoopTrial(long budget, Supplier<List<?>> staticRoots, String runningMethod) {
    startMethod = runningMethod;
    loopName = runningMethod;
    this.budget = budget;
    this.staticRoots = staticRoots;
    sampler = new LoopSampler(staticRoots);
  }

  /** Charges {@code cost}, in iterations that make no call. */
  public Status addCost(long cost) {
    if (status != Status.RUNNING) {
      return status;
    }
    spentCost += cost;
    if (sampler != null) {
      loopName = Objects.requireNonNullElse(sampler.getLoopName(), loopName);
      status = sampler.isRepeating() ? Status.REPEATING : status;
    }
    if (status == Status.RUNNING && spentCost >= budget) {
      status = Status.UNDECIDED;
    }
    if (status != Status.RUNNING
        || (spentCost >= SAMPLING_COST && spentCost < budget - SAMPLING_COST)) {
      sampler = null;
    } else if (sampler == null) {
      sampler = new LoopSampler(staticRoots);
    }
    return status;
  }

  String getStartMethod() {
    return startMethod;
  }

  long getSpentCost() {
    return spentCost;
  }

  public Status getStatus() {
    return status;
  }

  /** Returns null while no states are compared. */
  public @Nullable LoopSampler getSampler() {
    return sampler;
  }

  /** Returns a name such as "Log.append(Log.java:12)". */
  public String getLoopName() {
    return loopName;
  }
}
