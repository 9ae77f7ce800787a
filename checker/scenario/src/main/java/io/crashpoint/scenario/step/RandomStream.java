package io.crashpoint.scenario.step;

import io.crashpoint.scenario.setting.Durations;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.commons.rng.core.source64.SplitMix64;

/**
 * Random numbers that are the same on every JDK. Each purpose has its own stream, so that a change
 * in one leaves the others alone.
 */
public final class RandomStream extends SplitMix64 {
  public RandomStream(long seed, String purpose, long index) {
    super(deriveSeed(seed, purpose, index));
  }

  public static long deriveSeed(long seed, String purpose, long index) {
    return Digests.combine(Digests.combine(seed, purpose.hashCode()), index);
  }

  /** Continues with the values of a new stream whose derived seed is {@code seed}. */
  public void resetSeed(long seed) {
    restoreState(new SplitMix64(seed).saveState());
  }

  /** Gives the superclass's bytes, eight with each store. */
  @Override
  public void nextBytes(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(nextLong());
    }
    if (buffer.hasRemaining()) {
      nextBytes(bytes, buffer.position(), buffer.remaining());
    }
  }

  /** Returns true with a probability of {@code percent} in 100. */
  public boolean drawPercent(long percent) {
    return percent > 0 && nextInt(100) < percent;
  }

  /** Like {@link #drawPercent}, and consumes the same values if {@code ppm} is a whole percent. */
  public boolean drawPartsPerMillion(long ppm) {
    if (ppm == 0) {
      return false;
    }
    long remainingPpm = ppm - (long) nextInt(100) * ValueType.PPM_PER_PERCENT;
    return remainingPpm >= ValueType.PPM_PER_PERCENT
        || (remainingPpm > 0 && nextInt(ValueType.PPM_PER_PERCENT) < remainingPpm);
  }

  /** Returns a value from {@code minimum} through {@code maximum}. */
  public long drawBetween(long minimum, long maximum) {
    return nextLong(minimum, maximum + 1);
  }

  public <T> T drawElement(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }

  /** Returns one of {@code choices}, with a probability in proportion to its weight. */
  public <T> T drawWeighted(List<T> choices, ToIntFunction<T> weightOfChoice) {
    int remainingWeight = nextInt(choices.stream().mapToInt(weightOfChoice).sum());
    int index = -1;
    while (remainingWeight >= 0) {
      remainingWeight -= weightOfChoice.applyAsInt(choices.get(++index));
    }
    return choices.get(index);
  }

  /** Returns a duration in whole microseconds, from 1 through {@code maximum}. */
  public Duration drawMicros(Duration maximum) {
    return Durations.fromMicros(drawBetween(1, Durations.toMicros(maximum)));
  }

  /** Returns up to {@code count} of the named {@code nodes}. */
  public Nodes drawNodes(Nodes nodes, int count) {
    return Nodes.createNamed(drawNodes(nodes.named(), count));
  }

  /** Returns up to {@code count} members of the {@link NodeSet} {@code nodes}. */
  public long drawNodes(long nodes, int count) {
    long chosen = 0;
    while (Long.bitCount(chosen) < count && chosen != nodes) {
      int[] remaining = NodeSet.toArray(nodes & ~chosen);
      chosen |= NodeSet.createSingleton(remaining[nextInt(remaining.length)]);
    }
    return chosen;
  }
}
