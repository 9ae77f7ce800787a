package io.crashpoint.sandbox.random;

import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Replaces {@link Random} and {@link ThreadLocalRandom}. Without a seed it holds no state and draws
 * from the running node's source, so an instance in a static field is deterministic too.
 */
public class SimulatedRandom extends Random {
  private static final long serialVersionUID = 1;

  private boolean unseeded;

  public SimulatedRandom() {
    super(0);
    unseeded = true;
  }

  public SimulatedRandom(long seed) {
    super(seed);
  }

  /** Stands for {@link ThreadLocalRandom#current}. */
  public static SimulatedRandom current() {
    return new SimulatedRandom();
  }

  /** Selects the counter cell of a {@code ConcurrentHashMap} for which parallel runs contend. */
  public static int getProbe() {
    return System.identityHashCode(Thread.currentThread()) | 1;
  }

  public static int advanceProbe(int probe) {
    return probe * 0x9e3779b9 + 1;
  }

  public static void localInit() {}

  /** Returns the seed of a {@link java.util.SplittableRandom} that was given none. */
  public static long drawSeed() {
    return current().nextLong();
  }

  @Replaces(RandomGenerator.class)
  public static RandomGenerator getDefault() {
    return current();
  }

  @Replaces({Math.class, StrictMath.class})
  public static double random() {
    return getSource().nextDouble();
  }

  @Replaces(UUID.class)
  public static UUID randomUUID() {
    Random source = getSource();
    // Version 4, variant 2.
    return new UUID(
        (source.nextLong() & ~0xf000L) | 0x4000L, (source.nextLong() >>> 2) | (1L << 63));
  }

  @Replaces(Collections.class)
  public static void shuffle(List<?> list) {
    Collections.shuffle(list, getSource());
  }

  static Random getSource() {
    Sandbox sandbox = Sandbox.getCurrent();
    SandboxedProcess environment = sandbox.getEnvironment();
    return environment == null ? sandbox.getRunState().getRandom() : environment.getRandom();
  }

  @Override
  public synchronized void setSeed(long seed) {
    super.setSeed(seed);
    unseeded = false;
  }

  @Override
  public synchronized double nextGaussian() {
    return unseeded ? getSource().nextGaussian() : super.nextGaussian();
  }

  @Override
  protected int next(int bitCount) {
    return unseeded ? getSource().nextInt() >>> (Integer.SIZE - bitCount) : super.next(bitCount);
  }
}
