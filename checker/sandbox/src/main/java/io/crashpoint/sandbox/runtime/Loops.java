package io.crashpoint.sandbox.runtime;

import io.crashpoint.sandbox.loops.LoopSampler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts loop iterations in a local variable, and charges them to the task in batches. The
 * counter's low byte counts the batch. It is negative while the method's invocation reports its
 * states to a {@link LoopSampler}; its other bits are then the number of that invocation.
 */
public final class Loops {
  private static final int BATCH_ITERATIONS = 256;
  private static final int BATCH_MASK = BATCH_ITERATIONS - 1;

  private record Sample(
      LoopSampler sampler, String loop, int count, List<@Nullable Object> locals) {}

  private Loops() {}

  /**
   * Returns the next value of a method's local counter {@code count}.
   *
   * @param iterationCost an estimate of the work in the loop's body; negated if the loop has a
   *     counter of type {@code int}
   * @param isAdvancing whether each iteration moves a counter or a cursor, so that the loop
   *     probably computes instead of waiting for another thread
   */
  public static int countIteration(int count, int iterationCost, boolean isAdvancing) {
    return (count & BATCH_MASK) == BATCH_MASK
        ? finishBatch(count, iterationCost, isAdvancing)
        : count + 1;
  }

  private static int finishBatch(int count, int iterationCost, boolean isAdvancing) {
    // If this throws, the counter keeps its value and the method's next back edge throws again.
    Sandbox sandbox = Sandbox.getCurrent();
    sandbox.chargeIterations(BATCH_ITERATIONS, iterationCost, isAdvancing);
    LoopSampler sampler = sandbox.findLoopSampler();
    if (sampler == null) {
      return 0;
    }
    return count < 0
        ? count & ~BATCH_MASK
        : Integer.MIN_VALUE | sampler.startInvocation() * BATCH_ITERATIONS;
  }

  /**
   * Begins an iteration of {@code loop} whose {@code count} is negative. Returns a handle for
   * {@link #addLocal} and {@link #finishSample}: a sample, or only the counter's next value.
   */
  public static Object startSample(int count, String loop) {
    LoopSampler sampler = Sandbox.getCurrent().findLoopSampler();
    if (sampler == null || !sampler.admitInvocation(loop, count & ~BATCH_MASK)) {
      return count & BATCH_MASK;
    }
    return sampler.startSample(loop, count & ~BATCH_MASK)
        ? new Sample(sampler, loop, count, new ArrayList<>())
        : count;
  }

  public static Object addLocal(Object handle, @Nullable Object value) {
    if (handle instanceof Sample sample) {
      sample.locals().add(value);
    }
    return handle;
  }

  public static Object addLocal(Object handle, long value) {
    return handle instanceof Sample ? addLocal(handle, Long.valueOf(value)) : handle;
  }

  public static Object addLocal(Object handle, double value) {
    return addLocal(handle, Double.doubleToLongBits(value));
  }

  /** Returns the counter's next value. */
  public static int finishSample(Object handle) {
    if (handle instanceof Sample sample) {
      sample.sampler().addSample(sample.loop(), sample.count() & ~BATCH_MASK, sample.locals());
      return sample.count();
    }
    return (Integer) handle;
  }

  /** Makes {@code value}, from a shared static field, part of a sampled loop's state. */
  public static void noteSharedRead(@Nullable Object value) {
    LoopSampler sampler = findSampler();
    if (sampler != null && value != null) {
      sampler.addSharedObject(value);
    }
  }

  /** Reports a {@code value} that may come from native memory or from a shared static field. */
  public static void noteReadValue(long value) {
    LoopSampler sampler = findSampler();
    if (sampler != null) {
      sampler.addReadValue(value);
    }
  }

  public static void noteReadValue(double value) {
    noteReadValue(Double.doubleToLongBits(value));
  }

  /** Reports the {@code result} of an indirect call, if it is a boxed number. */
  public static void noteReadValue(@Nullable Object result) {
    // The methods of a target's own subclass of Number must not be called.
    if (LoopSampler.isAnyCreated()
        && (result instanceof Number || result instanceof Character)
        && result.getClass().getName().startsWith("java.lang.")) {
      noteReadValue(result.hashCode());
    }
  }

  private static @Nullable LoopSampler findSampler() {
    return LoopSampler.isAnyCreated() ? Sandbox.getCurrent().findLoopSampler() : null;
  }

  /** Precedes a {@code Thread.yield} in an advancing loop, which cannot wait for a full batch. */
  public static void markAdvancing() {
    NodeProcess process = Sandbox.getCurrent().getProcess();
    if (process != null) {
      process.chargeLoop(0, 0, true);
    }
  }
}
