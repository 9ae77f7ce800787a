package io.crashpoint.simulator.network;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Message;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Old packets that may arrive again after a restart. Each link retains two of each kind, so that
 * frequent kinds displace no rare one: the newest, and one drawn uniformly from all.
 */
final class StalePackets {
  private static final int KIND_COUNT = Message.Kind.values().length;

  private final int nodeCount;
  private final RandomStream random;
  private final int[] packetCounts;
  private final @Nullable Packet[] packets;

  /** Chunks of a large snapshot would fill the heap. */
  private final boolean chunksRetained;

  StalePackets(RunContext context) {
    nodeCount = context.scenario().settings().getNodeCount();
    random = context.createStepRandom("stale-packets", 0);
    packetCounts = new int[nodeCount * nodeCount * KIND_COUNT];
    packets = new Packet[2 * packetCounts.length];
    chunksRetained =
        context.getSetting(ClusterSettings.SNAPSHOT_BYTES) <= PacketHistory.SMALL_SNAPSHOT_BYTES;
  }

  void addPacket(Packet packet) {
    Message.Kind kind = packet.message().kind();
    if (kind != Message.Kind.SNAPSHOT_CHUNK || chunksRetained) {
      int index = (packet.sender() * nodeCount + packet.receiver()) * KIND_COUNT + kind.ordinal();
      packets[2 * index] = packet;
      if (random.nextInt(++packetCounts[index]) == 0) {
        packets[2 * index + 1] = packet;
      }
    }
  }

  /** Returns about half of the packets to and from {@code node}, in random order. */
  List<Packet> drawPackets(int node) {
    List<Packet> drawn = new ArrayList<>();
    for (Packet packet : packets) {
      if (packet != null
          && (packet.sender() == node || packet.receiver() == node)
          && random.nextBoolean()) {
        drawn.add(random.nextInt(drawn.size() + 1), packet);
      }
    }
    return drawn;
  }
}
