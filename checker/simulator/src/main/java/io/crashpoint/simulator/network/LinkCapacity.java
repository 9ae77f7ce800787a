package io.crashpoint.simulator.network;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Message;
import java.util.BitSet;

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

  /** The links that have not been idle since a slow transmission. */
  private final BitSet backloggedLinks = new BitSet();

  /** A longer transmission can delay heartbeats until an election starts. */
  private final long maxTransmissionMicros;

  private long slowTransmissionEndMicros;

  LinkCapacity(RunContext context, int linkCount) {
    this.context = context;
    bytesPerSecond = context.getSetting(EnvironmentSettings.BANDWIDTH);
    appendBytes = context.getSetting(TrafficSettings.VALUE_BYTES) / 2;
    busyUntilMicros = new long[linkCount];
    maxTransmissionMicros =
        Math.max(
            context.getMicros(EnvironmentSettings.ELECTION_TIMEOUT) / 2,
            context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL));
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
    return transmitBytes(
        link, bodyBytes, packet.message().kind() == Message.Kind.SNAPSHOT_CHUNK, departureMicros);
  }

  /** Like {@link #transmitPacket}. A message that is not {@code bulk} may be a heartbeat. */
  long transmitBytes(int link, long bodyBytes, boolean bulk, long departureMicros) {
    if (bytesPerSecond == 0) {
      return departureMicros;
    }
    long transmissionMicros = (HEADER_BYTES + bodyBytes) * ValueType.SECOND / bytesPerSecond;
    if (busyUntilMicros[link] <= departureMicros) {
      backloggedLinks.clear(link);
    }
    busyUntilMicros[link] = Math.max(busyUntilMicros[link], departureMicros) + transmissionMicros;
    // Heartbeats that each take a heartbeat interval leave no capacity for other messages.
    if (transmissionMicros > maxTransmissionMicros
        || (!bulk
            && transmissionMicros >= context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL))) {
      backloggedLinks.set(link);
    }
    if (backloggedLinks.get(link)) {
      slowTransmissionEndMicros = Math.max(slowTransmissionEndMicros, busyUntilMicros[link]);
    }
    return busyUntilMicros[link];
  }

  /**
   * Returns when the queue behind the last transmission that is too slow for a stable leader is
   * empty, or 0.
   */
  long getSlowTransmissionEndMicros() {
    return slowTransmissionEndMicros;
  }

  private long estimateChunkBytes() {
    return Math.min(
        context.startedSteps().getSmallestChunkBytes(),
        Math.max(context.getSetting(ClusterSettings.SNAPSHOT_BYTES), context.getValueBytes()));
  }
}
