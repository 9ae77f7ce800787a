package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.threads.OwnedLock;
import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** Replaces {@code AbstractOwnableSynchronizer}, and shows its owner to the deadlock detection. */
public abstract class SimulatedOwnableSynchronizer implements Serializable, OwnedLock {
  private static final long serialVersionUID = 1;

  private transient @Nullable SimulatedThread owner;

  protected SimulatedOwnableSynchronizer() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.noteLockCreation();
    }
  }

  protected final void setExclusiveOwnerThread(@Nullable SimulatedThread thread) {
    owner = thread;
    if (thread != null && thread.scheduled != null) {
      thread.scheduled.resetLockWaits();
    }
  }

  protected final @Nullable SimulatedThread getExclusiveOwnerThread() {
    return owner;
  }

  @Override
  public final @Nullable ScheduledThread getOwningThread() {
    return owner == null ? null : owner.scheduled;
  }
}
