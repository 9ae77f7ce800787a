package io.crashpoint.simulator.network;

import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.ValueType;
import io.crashpoint.simulator.run.RunContext;

/**
 * The time that links need to transmit messages. Each direction of each link transmits one message
 * at a time. Payloads are opaque, so a message's size follows from its kind and the settings.
 */
final class LinkCapacity {
  private static final long HEADER_BYTES = 32;

  private final RunContext context;
  private final long bytesPerSecond;
  private final long appendBytes;
  private final long[] busyUntilMicros;

  LinkCapacity(RunContext context, int linkCount) {
    this.context = context;
    bytesPerSecond = context.getSetting(Setting.BANDWIDTH);
    appendBytes = context.getSetting(Setting.VALUE_BYTES) / 2;
    busyUntilMicros = new long[linkCount];
  }

  /** Queues {@code packet} on {@code link}; returns the time at which its last byte leaves. */
  long transmitPacket(int link, Packet packet, long departureMicros) {
    if (bytesPerSecond == 0) {
      return departureMicros;
    }
    long bodyBytes =
        switch (packet.message().kind()) {
          case SNAPSHOT_CHUNK -> estimateChunkBytes();
          case APPEND_REQUEST -> appendBytes;
          default -> 0;
        };
    busyUntilMicros[link] =
        Math.max(busyUntilMicros[link], departureMicros)
            + (HEADER_BYTES + bodyBytes) * ValueType.SECOND / bytesPerSecond;
    return busyUntilMicros[link];
  }

  private long estimateChunkBytes() {
    return Math.min(
        context.startedSteps().getSmallestChunkBytes(),
        Math.max(context.getSetting(Setting.SNAPSHOT_BYTES), context.getValueBytes()));
  }
}
