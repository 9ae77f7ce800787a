package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.threads.StaticFields;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JDK's own static fields that a target can change, for one incarnation. */
public final class ProcessState extends StaticFields {
  /** The index of this class among those with static fields per incarnation. */
  public static final int INDEX = 0;

  final Map<String, String> properties = new HashMap<>();
  int unnamedThreadCount;
  SimulatedThread.@Nullable UncaughtExceptionHandler defaultExceptionHandler;

  static ProcessState getCurrent() {
    return (ProcessState) getInstance(INDEX, ProcessState.class);
  }

  @Override
  protected void initialize() {}
}
