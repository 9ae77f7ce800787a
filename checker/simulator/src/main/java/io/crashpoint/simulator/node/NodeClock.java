package io.crashpoint.simulator.node;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.run.RunContext;

/** A node's clock: virtual time with an offset and a rate that are the same in each incarnation. */
record NodeClock(long offsetMillis, long ratePercent) {

  private static final long MAX_TIMER_MILLIS = 1L << 40;

  static NodeClock drawClock(RunContext context, int nodeId) {
    RandomStream random = context.createRandom("clock", nodeId);
    boolean synchronizedClocks = context.target().getTarget().needsSynchronizedClocks();
    long skewPercent =
        synchronizedClocks ? 0 : context.getSetting(EnvironmentSettings.CLOCK_SKEW_PERCENT);
    long maxOffsetMillis =
        synchronizedClocks
            ? 0
            : context.getMicros(EnvironmentSettings.CLOCK_OFFSET) / ValueType.MILLISECOND;
    return new NodeClock(
        context.getSetting(EnvironmentSettings.CLOCK_ORIGIN)
            + random.drawBetween(0, maxOffsetMillis),
        (100 + random.drawBetween(-skewPercent, skewPercent))
            * context.target().getTarget().getTimeScale());
  }

  /** Returns what the clock shows at the virtual time {@code nowMicros}. */
  long getTimeMillis(long nowMicros) {
    return offsetMillis + nowMicros * ratePercent / (100 * ValueType.MILLISECOND);
  }

  long getTimeNanos(long nowMicros) {
    return offsetMillis * 1_000_000 + nowMicros * ratePercent * 10;
  }

  /** Returns the virtual microseconds in which the clock advances by {@code delayNanos}. */
  long convertNanos(long delayNanos) {
    return delayNanos / (ratePercent * 10) + 1;
  }

  /** Returns the virtual microseconds in which the clock advances by {@code delayMillis}. */
  long convertDelay(long delayMillis) {
    long boundedMillis = Math.max(0, Math.min(delayMillis, MAX_TIMER_MILLIS));
    return boundedMillis * ValueType.MILLISECOND * 100 / ratePercent + 1;
  }
}
