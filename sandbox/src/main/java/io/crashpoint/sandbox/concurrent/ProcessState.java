package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.threads.StaticFields;
import org.jspecify.annotations.Nullable;

/** The static fields of {@code Thread}, for one incarnation. */
public final class ProcessState extends StaticFields {
  /** The index of this class among those with static fields per incarnation. */
  public static final int INDEX = 0;

  int unnamedThreadCount;
  SimulatedThread.@Nullable UncaughtExceptionHandler defaultExceptionHandler;

  static ProcessState getCurrent() {
    return (ProcessState) getInstance(INDEX, ProcessState.class);
  }

  @Override
  protected void initialize() {}
}
