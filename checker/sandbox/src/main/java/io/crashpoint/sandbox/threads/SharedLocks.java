package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Excludes parallel simulations from each other in the synchronized code of shared classes, whose
 * static fields they all use. A real monitor cannot do that, because a thread that is suspended or
 * killed would keep it. These locks are released at every switch.
 */
public final class SharedLocks {
  private static final int STRIPE_COUNT = 1 << 18;
  private static final AtomicReferenceArray<@Nullable Sandbox> OWNERS =
      new AtomicReferenceArray<>(STRIPE_COUNT);

  private SharedLocks() {}

  public static void lockObject(Sandbox sandbox, Object object) {
    int stripe = getStripe(object);
    while (OWNERS.get(stripe) != sandbox && !OWNERS.compareAndSet(stripe, null, sandbox)) {
      LockSupport.parkNanos(OWNERS, 1);
    }
    sandbox.getHeldLockStripes().add(stripe);
  }

  public static void unlockObject(Sandbox sandbox, Object object) {
    List<Integer> stripes = sandbox.getHeldLockStripes();
    Integer stripe = getStripe(object);
    if (stripes.remove(stripe) && !stripes.contains(stripe)) {
      OWNERS.setRelease(stripe, null);
    }
  }

  /** Releases every lock of the simulation that {@code sandbox} belongs to. */
  public static void releaseAll(Sandbox sandbox) {
    List<Integer> stripes = sandbox.getHeldLockStripes();
    while (!stripes.isEmpty()) {
      OWNERS.compareAndSet(stripes.remove(stripes.size() - 1), sandbox, null);
    }
  }

  static boolean isWaiting(Thread thread) {
    return LockSupport.getBlocker(thread) == OWNERS;
  }

  private static int getStripe(Object object) {
    return System.identityHashCode(object) & (STRIPE_COUNT - 1);
  }
}
