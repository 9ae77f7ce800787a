package io.crashpoint.campaign.library;

import java.time.Duration;

/** Reads the CPU time of this process. */
public final class ProcessClock {
  private ProcessClock() {}

  /** Returns the CPU time since the start of this process, all threads included. */
  public static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
        / 1000.0;
  }
}
