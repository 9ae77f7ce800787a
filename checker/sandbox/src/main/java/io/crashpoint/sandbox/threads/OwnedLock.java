package io.crashpoint.sandbox.threads;

import org.jspecify.annotations.Nullable;

/** A lock with at most one owner, through which a deadlock can be traced. */
public interface OwnedLock {
  @Nullable ScheduledThread getOwningThread();
}
