package io.crashpoint.sandbox.loops;

/**
 * The threads that have woken or started one another, up to one thread, since a timeout, a message
 * or an event. A long chain is a busy loop across threads, such as a worker that fails and starts
 * its successor. It is slowed down like a loop in one thread, and other threads are not.
 */
public final class HandoffChain {
  private static final int FREE_HANDOFF_COUNT = 4_096;
  private static final int HANDOFFS_PER_DELAY = 256;

  /** About the time that a real processor needs for {@link #HANDOFFS_PER_DELAY} handoffs. */
  private static final long MIN_DELAY_MICROS = 1_000;

  private long length;
  private long delayedMicros;
  private boolean isDelayDue;

  /** Makes this chain that of {@code waker}, with one more handoff. */
  public void continueChain(HandoffChain waker) {
    length = waker.length + 1;
    delayedMicros = waker.delayedMicros;
    isDelayDue = length >= FREE_HANDOFF_COUNT && length % HANDOFFS_PER_DELAY == 0;
  }

  public void resetChain() {
    length = 0;
    delayedMicros = 0;
    isDelayDue = false;
  }

  public boolean isDelayDue() {
    return isDelayDue;
  }

  /** Returns the microseconds for which the thread must wait if {@link #isDelayDue} holds. */
  public long takeDelay(SlowLoops loops, long nowMicros) {
    isDelayDue = false;
    if (loops.admitHandoffs(MIN_DELAY_MICROS * LoopTrial.COST_PER_MICRO)) {
      return MIN_DELAY_MICROS;
    }
    long delayMicros = Math.min(SlowLoops.MAX_DELAY_MICROS, MIN_DELAY_MICROS + delayedMicros / 4);
    delayedMicros += delayMicros;
    if (delayedMicros > SlowLoops.SLOW_LOOP_MICROS) {
      loops.countSlowSlice(nowMicros, delayedMicros);
    }
    return delayMicros;
  }
}
