package io.crashpoint.sandbox.concurrent;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The settings that the builders of platform threads and of virtual threads have in common. */
public abstract class AbstractThreadBuilder<B extends ThreadBuilder> implements Cloneable {
  private @Nullable String namePrefix;
  private long nextNumber = -1;
  private boolean inheritsLocals = true;
  private SimulatedThread.@Nullable UncaughtExceptionHandler exceptionHandler;

  abstract B getSelf();

  abstract SimulatedThread createThread(Runnable task, @Nullable String name, boolean inherits);

  public B name(String name) {
    namePrefix = Objects.requireNonNull(name);
    nextNumber = -1;
    return getSelf();
  }

  public B name(String prefix, long start) {
    if (start < 0) {
      throw new IllegalArgumentException("'start' is negative");
    }
    namePrefix = Objects.requireNonNull(prefix);
    nextNumber = start;
    return getSelf();
  }

  public B inheritInheritableThreadLocals(boolean inherit) {
    inheritsLocals = inherit;
    return getSelf();
  }

  public B uncaughtExceptionHandler(SimulatedThread.UncaughtExceptionHandler handler) {
    exceptionHandler = Objects.requireNonNull(handler);
    return getSelf();
  }

  public SimulatedThread unstarted(Runnable task) {
    SimulatedThread thread =
        createThread(
            Objects.requireNonNull(task),
            nextNumber < 0 ? namePrefix : namePrefix + nextNumber++,
            inheritsLocals);
    thread.setUncaughtExceptionHandler(exceptionHandler);
    return thread;
  }

  /** Later changes to this builder do not affect the factory. */
  public SimulatedThreadFactory factory() {
    try {
      return ((AbstractThreadBuilder<?>) clone())::unstarted;
    } catch (CloneNotSupportedException exception) {
      throw new AssertionError(exception);
    }
  }

  static final class Platform extends AbstractThreadBuilder<ThreadBuilder.OfPlatform>
      implements ThreadBuilder.OfPlatform {
    private @Nullable SimulatedThreadGroup group;
    private @Nullable Boolean isDaemon;
    private int priority;
    private long stackSize;

    @Override
    OfPlatform getSelf() {
      return this;
    }

    @Override
    SimulatedThread createThread(Runnable task, @Nullable String name, boolean inherits) {
      SimulatedThread thread =
          new SimulatedThread(
              group,
              task,
              name == null ? SimulatedThread.generateName() : name,
              stackSize,
              inherits);
      if (isDaemon != null) {
        thread.setDaemon(isDaemon);
      }
      if (priority != 0) {
        thread.setPriority(priority);
      }
      return thread;
    }

    @Override
    public OfPlatform group(SimulatedThreadGroup group) {
      this.group = Objects.requireNonNull(group);
      return this;
    }

    @Override
    public OfPlatform daemon(boolean isDaemon) {
      this.isDaemon = isDaemon;
      return this;
    }

    @Override
    public OfPlatform priority(int priority) {
      this.priority = SimulatedThread.checkPriority(priority);
      return this;
    }

    @Override
    public OfPlatform stackSize(long byteCount) {
      stackSize = byteCount;
      return this;
    }
  }

  static final class Virtual extends AbstractThreadBuilder<ThreadBuilder.OfVirtual>
      implements ThreadBuilder.OfVirtual {
    @Override
    OfVirtual getSelf() {
      return this;
    }

    @Override
    SimulatedThread createThread(Runnable task, @Nullable String name, boolean inherits) {
      SimulatedThread thread =
          new SimulatedThread(
              SimulatedThreadGroup.VIRTUAL, task, name == null ? "" : name, 0, inherits);
      thread.markVirtual();
      return thread;
    }
  }
}
