package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.Replaces;
import java.lang.ref.Cleaner;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Replaces what depends on the garbage collector: it never clears, enqueues or cleans anything. */
@SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"}) // The fields keep the referents reachable.
public final class StrongReferences {
  private StrongReferences() {}

  /** Replaces {@link WeakReference}. */
  public static class Weak<T> extends WeakReference<T> {
    private final @Nullable T referent;
    private final @Nullable ReferenceQueue<?> queue;

    public Weak(@Nullable T referent) {
      this(referent, null);
    }

    public Weak(@Nullable T referent, @Nullable ReferenceQueue<? super T> queue) {
      super(referent, queue);
      this.referent = referent;
      this.queue = queue;
    }

    @Override
    public boolean enqueue() {
      return notifyQueue(queue, super.enqueue());
    }
  }

  /** Replaces {@link SoftReference}. */
  public static class Soft<T> extends SoftReference<T> {
    private final @Nullable T referent;
    private final @Nullable ReferenceQueue<?> queue;

    public Soft(@Nullable T referent) {
      this(referent, null);
    }

    public Soft(@Nullable T referent, @Nullable ReferenceQueue<? super T> queue) {
      super(referent, queue);
      this.referent = referent;
      this.queue = queue;
    }

    @Override
    public boolean enqueue() {
      return notifyQueue(queue, super.enqueue());
    }
  }

  /** Replaces {@link PhantomReference}. */
  public static class Phantom<T> extends PhantomReference<T> {
    private final @Nullable T referent;
    private final @Nullable ReferenceQueue<?> queue;

    public Phantom(@Nullable T referent, @Nullable ReferenceQueue<? super T> queue) {
      super(referent, queue);
      this.referent = referent;
      this.queue = queue;
    }

    @Override
    public boolean enqueue() {
      return notifyQueue(queue, super.enqueue());
    }
  }

  /** Replaces {@link Cleaner} and the JDK's {@code CleanerFactory}. */
  public static final class IdleCleaner {
    private IdleCleaner() {}

    public static IdleCleaner create() {
      return new IdleCleaner();
    }

    public static IdleCleaner cleaner() {
      return create();
    }

    public Cleaner.Cleanable register(Object object, Runnable action) {
      AtomicBoolean cleaned = new AtomicBoolean();
      return () -> {
        if (!cleaned.getAndSet(true)) {
          action.run();
        }
      };
    }
  }

  @Replaces(ReferenceQueue.class)
  public static @Nullable Reference<?> remove(ReferenceQueue<?> queue) throws InterruptedException {
    return remove(queue, 0);
  }

  @Replaces(ReferenceQueue.class)
  public static @Nullable Reference<?> remove(ReferenceQueue<?> queue, long timeoutMillis)
      throws InterruptedException {
    MonitorCalls.enterMonitor(queue);
    try {
      Reference<?> reference = queue.poll();
      if (reference == null) {
        MonitorCalls.wait(queue, timeoutMillis);
        reference = queue.poll();
      }
      return reference == null && timeoutMillis == 0 ? remove(queue, 0) : reference;
    } finally {
      MonitorCalls.exitMonitor(queue);
    }
  }

  /**
   * If {@code isEnqueued}, wakes a thread that waits for {@code queue}. Returns {@code isEnqueued}.
   */
  private static boolean notifyQueue(@Nullable ReferenceQueue<?> queue, boolean isEnqueued) {
    if (queue != null && isEnqueued) {
      MonitorCalls.enterMonitor(queue);
      MonitorCalls.notify(queue);
      MonitorCalls.exitMonitor(queue);
    }
    return isEnqueued;
  }
}
