package io.crashpoint.sandbox;

import io.crashpoint.sandbox.fixture.CallLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Waits for states that procfs shows, so that the machine's load cannot change a result. */
final class LinuxKernelWaits implements CallLog.KernelWaits {
  // Columns of /proc/net/softnet_stat and of /proc/net/tcp.
  private static final int BACKLOG_COLUMN = 11;
  private static final int STATE_COLUMN = 3;
  private static final int TIMER_COLUMN = 5;
  private static final int INODE_COLUMN = 9;

  private static final int MAX_POLL_COUNT = 1_000;
  private static final String ESTABLISHED = "01";
  private static final String RETRANSMISSION_TIMER = "01:";

  @Override
  public void waitForDelivery() throws Exception {
    waitForBacklog();
    // A segment that a full receiver has dropped stays unacknowledged until the program reads.
    for (int count = 0; count < MAX_POLL_COUNT && hasUnacknowledgedSegment(); count++) {
      Thread.sleep(1);
    }
  }

  /** A FIN or a reset of a closed socket shows only in the backlog of a processor. */
  @Override
  public void waitForBacklog() throws Exception {
    List<String[]> rows = readRows("softnet_stat");
    for (int index = 0; index < rows.size(); index++) {
      while (!rows.get(index)[BACKLOG_COLUMN].matches("0+")) {
        Thread.sleep(1);
        rows = readRows("softnet_stat");
      }
    }
  }

  @Override
  public Callable<Boolean> createBlockingTest() throws IOException {
    Thread thread = Thread.currentThread();
    Path statusFile = Path.of("/proc/thread-self").toRealPath().resolve("status");
    return () -> {
      StackTraceElement[] frames = thread.getStackTrace();
      try {
        return frames.length > 0
            && frames[0].isNativeMethod()
            && frames[0]
                .toString()
                .matches(".*sun\\.nio\\.ch\\.\\w+\\.(poll|wait|accept|read0|write0)\\(.*")
            && Files.readString(statusFile).contains("State:\tS");
      } catch (IOException threadEnded) {
        return false;
      }
    };
  }

  private static boolean hasUnacknowledgedSegment() throws IOException {
    Set<String> openFiles = listOpenFiles();
    return Stream.concat(readRows("tcp").stream(), readRows("tcp6").stream())
        .anyMatch(
            row ->
                row[TIMER_COLUMN].startsWith(RETRANSMISSION_TIMER)
                    && row[STATE_COLUMN].equals(ESTABLISHED)
                    && openFiles.contains("socket:[" + row[INODE_COLUMN] + "]"));
  }

  private static Set<String> listOpenFiles() throws IOException {
    Set<String> targets = new HashSet<>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          targets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException ignored) {
          // It was closed after the listing.
        }
      }
    }
    return targets;
  }

  /** Returns no rows for a protocol that the kernel lacks. */
  private static List<String[]> readRows(String name) throws IOException {
    Path file = Path.of("/proc/net", name);
    return Files.exists(file)
        ? Files.readAllLines(file).stream().map(line -> line.strip().split(" +")).toList()
        : List.of();
  }
}
