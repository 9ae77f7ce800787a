package io.crashpoint.simulator.fake;

import java.util.List;

/** A library that reads its own stack. */
public final class StackLibrary {
  private StackLibrary() {}

  public static void recordStack(List<StackTraceElement> frames) {
    new Thread(() -> frames.addAll(List.of(Thread.currentThread().getStackTrace()))).start();
  }
}
