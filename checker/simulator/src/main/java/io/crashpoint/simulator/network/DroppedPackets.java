package io.crashpoint.simulator.network;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.Message;
import java.util.ArrayList;
import java.util.List;

/** The packets for one node that partitions have dropped, and that a step may deliver late. */
final class DroppedPackets {
  /** Retries and heartbeats would otherwise displace the messages of every other kind. */
  private static final int MAX_COUNT_PER_KIND = 8;

  private final List<Packet> packets = new ArrayList<>();
  private final boolean retained;

  /** Chunks of a large snapshot would fill the heap. */
  private final boolean chunksRetained;

  DroppedPackets(Scenario scenario) {
    retained = scenario.steps().stream().anyMatch(Step.DeliverLate.class::isInstance);
    chunksRetained =
        scenario.settings().getLong(ClusterSettings.SNAPSHOT_BYTES)
            <= PacketHistory.SMALL_SNAPSHOT_BYTES;
  }

  /** Of each kind, retains the oldest packets, which continue what the node has, and the newest. */
  void addPacket(Packet packet) {
    Message.Kind kind = packet.message().kind();
    if (!retained || (kind == Message.Kind.SNAPSHOT_CHUNK && !chunksRetained)) {
      return;
    }
    int count = 0;
    int middleIndex = 0;
    for (int index = 0; index < packets.size(); index++) {
      if (packets.get(index).message().kind() == kind && count++ == MAX_COUNT_PER_KIND / 2) {
        middleIndex = index;
      }
    }
    if (count == MAX_COUNT_PER_KIND) {
      packets.remove(middleIndex);
    }
    packets.add(packet);
  }

  /** Removes the packets, and returns them in the order in which they were dropped. */
  List<Packet> removePackets() {
    List<Packet> removed = List.copyOf(packets);
    packets.clear();
    return removed;
  }
}
