package io.crashpoint.simulator.network;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The packets that one node has received, as far as the scenario may deliver them again. */
final class PacketHistory {
  /** At least the count of any generated redeliver step. */
  private static final int RECENT_PACKET_COUNT = 32;

  /** Of a larger snapshot, only the last chunk is recent. */
  static final long SMALL_SNAPSHOT_BYTES = 1 << 20;

  private final ArrayDeque<Packet> messages = new ArrayDeque<>();
  private final ArrayDeque<Packet> recentChunks = new ArrayDeque<>();
  private final List<Packet> lastTransfer = new ArrayList<>();
  private final long messageCapacity;
  private final int recentChunkCapacity;
  private final boolean transferRetained;

  PacketHistory(Scenario scenario) {
    long scriptedCount = -1;
    for (int index = 0;
        index < Math.min(scenario.script().stepCount(), scenario.steps().size());
        index++) {
      if (scenario.steps().get(index) instanceof Step.Redeliver redeliver) {
        scriptedCount = Math.max(scriptedCount, redeliver.count());
      }
    }
    messageCapacity = Math.max(RECENT_PACKET_COUNT, scriptedCount);
    transferRetained = scriptedCount >= 0;
    recentChunkCapacity =
        scenario.settings().getValue(ClusterSettings.SNAPSHOT_BYTES) <= SMALL_SNAPSHOT_BYTES
            ? RECENT_PACKET_COUNT
            : 1;
  }

  void addPacket(Packet packet) {
    Message.Kind kind = packet.message().kind();
    if (kind == Message.Kind.SNAPSHOT_CHUNK) {
      addBounded(recentChunks, packet, recentChunkCapacity);
      if (transferRetained) {
        if (!lastTransfer.isEmpty() && !isSameTransfer(lastTransfer.get(0), packet)) {
          lastTransfer.clear();
        }
        lastTransfer.add(packet);
      }
    } else if (kind != Message.Kind.HEARTBEAT && kind != Message.Kind.HEARTBEAT_RESPONSE) {
      addBounded(messages, packet, messageCapacity);
    }
  }

  /**
   * Returns {@code chunks}, then the last {@code count} other messages but heartbeats, without the
   * newest {@code skipCount}.
   */
  List<Packet> listPackets(long count, long skipCount, Network.Chunks chunks) {
    List<Packet> packets =
        new ArrayList<>(
            switch (chunks) {
              case NONE -> List.<Packet>of();
              case RECENT -> recentChunks;
              case LAST_TRANSFER -> lastTransfer;
            });
    int newerCount = messages.size();
    for (Packet packet : messages) {
      newerCount--;
      if (newerCount >= skipCount && newerCount < count) {
        packets.add(packet);
      }
    }
    return packets;
  }

  private static boolean isSameTransfer(Packet first, Packet second) {
    return first.sender() == second.sender()
        && first.message().term() == second.message().term()
        && first.message().index() == second.message().index();
  }

  private static void addBounded(ArrayDeque<Packet> packets, Packet packet, long capacity) {
    if (packets.size() == capacity) {
      packets.remove();
    }
    packets.add(packet);
  }
}
