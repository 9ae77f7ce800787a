package io.crashpoint.launcher;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * The start script, if it waits for this JVM. The JVM itself exits with 1 if it cannot start or has
 * no native memory, so the script accepts a verdict only under a status of its own.
 */
public final class LauncherProcess {
  private static final String PID_PROPERTY = "crashpoint.launcherPid";
  private static final int VIOLATION_STATUS = 1;
  private static final int ERROR_STATUS = 3;
  private static final int VERDICT_STATUS_OFFSET = 100;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private LauncherProcess() {}

  public static Optional<ProcessHandle> findProcess() {
    return Optional.ofNullable(Long.getLong(PID_PROPERTY)).flatMap(ProcessHandle::of);
  }

  /** Returns the status of the JVM that makes the command exit with {@code status}. */
  public static int encodeStatus(int status) {
    return status <= VIOLATION_STATUS && System.getProperty(PID_PROPERTY) != null
        ? status + VERDICT_STATUS_OFFSET
        : status;
  }

  /** Ends this JVM once the script is killed. */
  public static void exitWithLauncher() {
    if (System.getProperty(PID_PROPERTY) == null) {
      return;
    }
    Thread thread =
        new Thread(
            () -> {
              // A killed process is listed until its parent reaps it, but its children are adopted
              // at once.
              Optional<ProcessHandle> parent = ProcessHandle.current().parent();
              while (findProcess().isPresent() && ProcessHandle.current().parent().equals(parent)) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              }
              System.exit(ERROR_STATUS);
            },
            "launcher-watchdog");
    thread.setDaemon(true);
    thread.start();
  }
}
