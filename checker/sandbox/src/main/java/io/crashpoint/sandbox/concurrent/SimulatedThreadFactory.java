package io.crashpoint.sandbox.concurrent;

import org.jspecify.annotations.Nullable;

/** Replaces {@link java.util.concurrent.ThreadFactory}. */
@FunctionalInterface
public interface SimulatedThreadFactory {
  @Nullable SimulatedThread newThread(Runnable task);
}
