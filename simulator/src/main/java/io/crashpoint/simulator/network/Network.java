package io.crashpoint.simulator.network;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Links between nodes, with delay, loss, duplicates, reordering and one-way partitions. A link
 * keeps order unless a fault says otherwise.
 */
public final class Network {
  private static final int RETAINED_PACKET_COUNT = 32;
  private static final long RETAINED_CHUNK_BYTES = 1 << 20;

  private final RunContext context;
  private final Consumer<Packet> delivery;
  private final int nodeCount;
  private final List<RandomStream> senderRandoms;
  private final long[] lastArrivalMicros;
  private final long[] blockedReceivers;
  private final List<ArrayDeque<Packet>> recentPackets;
  private final List<ArrayDeque<Packet>> recentChunks;
  private Predicate<Packet> dropFilter = packet -> false;
  private long isolatedNodes;
  private long messageCount;
  private boolean reliable;

  public Network(RunContext context, Consumer<Packet> delivery) {
    this.context = context;
    this.delivery = delivery;
    nodeCount = context.scenario().settings().getNodeCount();
    senderRandoms =
        IntStream.range(0, nodeCount)
            .mapToObj(node -> context.createRandom("network", node))
            .toList();
    lastArrivalMicros = new long[nodeCount * nodeCount];
    blockedReceivers = new long[nodeCount];
    recentPackets = Stream.generate(ArrayDeque<Packet>::new).limit(nodeCount).toList();
    recentChunks = Stream.generate(ArrayDeque<Packet>::new).limit(nodeCount).toList();
  }

  public long createMessageId() {
    return ++messageCount;
  }

  public long getNextMessageId() {
    return messageCount + 1;
  }

  public void sendPacket(Packet packet, long departureMicros) {
    if (packet.receiver() < 0 || packet.receiver() >= nodeCount || isDropped(packet)) {
      return;
    }
    RandomStream random = senderRandoms.get(packet.sender());
    if (drawFault(random, Setting.LOSS_PERCENT)) {
      return;
    }
    long delay = context.getMicros(Setting.NETWORK_DELAY);
    long arrival = departureMicros + delay / 2 + random.nextLong(delay) + 1;
    Runnable deliver = () -> deliverPacket(packet);
    if (drawFault(random, Setting.REORDER_PERCENT)) {
      arrival += drawLateness(random);
    } else {
      int link = packet.sender() * nodeCount + packet.receiver();
      arrival = Math.max(arrival, lastArrivalMicros[link]);
      lastArrivalMicros[link] = arrival;
    }
    context.queue().scheduleAt(arrival, deliver);
    if (drawFault(random, Setting.DUPLICATE_PERCENT)) {
      context.queue().scheduleAt(arrival + drawLateness(random), deliver);
    }
  }

  /**
   * Delivers the last {@code count} messages of {@code receiver} again, after its last snapshot
   * chunks if {@code withChunks}.
   */
  public void redeliverPackets(int receiver, long count, boolean withChunks) {
    ArrayDeque<Packet> recent = recentPackets.get(receiver);
    Stream<Packet> chunks = withChunks ? recentChunks.get(receiver).stream() : Stream.empty();
    long delay = 0;
    for (Packet packet :
        Stream.concat(chunks, recent.stream().skip(Math.max(0, recent.size() - count))).toList()) {
      delay +=
          1
              + (packet.message().kind() == Message.Kind.SNAPSHOT_CHUNK
                  ? context.getMicros(Setting.DISK_LATENCY)
                  : 0);
      context.queue().scheduleAfter(delay, () -> delivery.accept(packet));
    }
  }

  public void blockLinks(long senders, long receivers) {
    for (int sender : NodeSet.toArray(senders)) {
      blockedReceivers[sender] |= receivers & ~NodeSet.createSingleton(sender);
    }
  }

  public void isolateNodes(long nodes) {
    long others = ((1L << nodeCount) - 1) & ~nodes;
    blockLinks(nodes, others);
    blockLinks(others, nodes);
    isolatedNodes |= nodes;
  }

  /** Restores the links between {@code nodes} and all nodes that are not isolated. */
  public void healNodes(long nodes) {
    isolatedNodes &= ~nodes;
    for (int sender = 0; sender < nodeCount; sender++) {
      if (!NodeSet.contains(isolatedNodes, sender)) {
        blockedReceivers[sender] &= NodeSet.contains(nodes, sender) ? isolatedNodes : ~nodes;
      }
    }
  }

  public boolean isConnected(int first, int second) {
    return !NodeSet.contains(blockedReceivers[first], second)
        && !NodeSet.contains(blockedReceivers[second], first);
  }

  /** Drops the messages that {@code filter} accepts, until another filter is set. */
  public void setDropFilter(Predicate<Packet> filter) {
    dropFilter = filter;
  }

  /** Turns random loss, duplicates and reordering off or on again. */
  public void setReliable(boolean value) {
    reliable = value;
  }

  private boolean drawFault(RandomStream random, Setting<Long> percent) {
    return !reliable && random.drawPercent(context.getSetting(percent));
  }

  /** Most late messages are overtaken by a few others; some arrive after an election. */
  private long drawLateness(RandomStream random) {
    return random.nextLong(
        random.drawPercent(80)
            ? 4
                * (context.getMicros(Setting.NETWORK_DELAY)
                    + context.getMicros(Setting.DISK_LATENCY))
            : context.getElectionTimeouts(3));
  }

  private boolean isDropped(Packet packet) {
    return NodeSet.contains(blockedReceivers[packet.sender()], packet.receiver())
        || dropFilter.test(packet);
  }

  private void deliverPacket(Packet packet) {
    if (isDropped(packet)) {
      return;
    }
    Message.Kind kind = packet.message().kind();
    if (kind == Message.Kind.SNAPSHOT_CHUNK) {
      retainPacket(
          recentChunks.get(packet.receiver()),
          packet,
          context.getSetting(Setting.SNAPSHOT_BYTES) <= RETAINED_CHUNK_BYTES
              ? RETAINED_PACKET_COUNT
              : 1);
    } else if (kind != Message.Kind.HEARTBEAT && kind != Message.Kind.HEARTBEAT_RESPONSE) {
      retainPacket(recentPackets.get(packet.receiver()), packet, RETAINED_PACKET_COUNT);
    }
    delivery.accept(packet);
  }

  private static void retainPacket(ArrayDeque<Packet> packets, Packet packet, int capacity) {
    if (packets.size() == capacity) {
      packets.remove();
    }
    packets.add(packet);
  }
}
