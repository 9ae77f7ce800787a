package org.apache.ratis.server.impl;

import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.leader.LogAppender;

/** The code that the edited builds of Ratis call. None of it adds or removes a bug. */
public final class HarmlessEdits {
  private static final int ENTRIES_PER_HEARTBEAT = 16;

  private HarmlessEdits() {}

  public static AtomicLong createCounter() {
    return new AtomicLong();
  }

  public static void drawTraceId() {
    UUID.randomUUID();
  }

  public static void startMonitorThread() {
    new Thread(
            () -> {
              while (!Thread.currentThread().isInterrupted()) {
                sleep(500);
              }
            },
            "monitor")
        .start();
  }

  public static void sleepBriefly() {
    sleep(1);
  }

  static void sendHeartbeats(LeaderStateImpl leader, LogEntryProto appliedEntry) {
    if (appliedEntry.getIndex() % ENTRIES_PER_HEARTBEAT == 0) {
      leader.getLogAppenders().forEach(LogAppender::triggerHeartbeat);
    }
  }

  private static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
