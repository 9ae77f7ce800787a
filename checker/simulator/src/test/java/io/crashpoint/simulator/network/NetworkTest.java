package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.run.ProgressTracker;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NetworkTest {
  private final List<Long> deliveredIds = new ArrayList<>();
  private RunContext context;
  private Network network;

  @Test
  void linkKeepsOrder() {
    createNetwork("steps: [settle]");
    sendPackets(100, Message.Kind.APPEND_REQUEST, 0);

    assertThat(takeDeliveredIds()).isEqualTo(listIds(1, 100));
  }

  @Test
  void partitionAlsoDropsPacketsInTransit() {
    createNetwork("steps: [settle]");
    sendPackets(3, Message.Kind.APPEND_REQUEST, 0);
    network.isolateNodes(1);

    assertThat(takeDeliveredIds()).isEmpty();
    network.healNodes(1);
    sendPackets(1, Message.Kind.APPEND_REQUEST, 0);
    assertThat(takeDeliveredIds()).containsExactly(4L);
  }

  @Test
  void lateDeliveryHasTheFirstAndLastDroppedPacketsOfEachKindOnce() {
    createNetwork("steps: [{deliver_late: B}]");
    network.isolateNodes(1);
    sendPackets(2, Message.Kind.APPEND_REQUEST, 0);
    sendPackets(20, Message.Kind.HEARTBEAT, 0);

    assertThat(network.deliverDroppedPackets(0b10)).isEqualTo(10);
    assertThat(takeDeliveredIds()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 19L, 20L, 21L, 22L);
    assertThat(network.deliverDroppedPackets(0b10)).isZero();
  }

  @Test
  void reliableNetworkLosesNothing() {
    createNetwork("network: {loss_percent: 30}\nsteps: [settle]");
    sendPackets(100, Message.Kind.APPEND_REQUEST, 0);

    assertThat(takeDeliveredIds()).hasSizeBetween(40, 95);
    network.setReliable(true);
    sendPackets(100, Message.Kind.APPEND_REQUEST, 0);
    assertThat(takeDeliveredIds()).hasSize(100);
  }

  @Test
  void redeliveryHasEveryMessageThatAScriptAsksFor() {
    createNetwork("steps: [{redeliver: {nodes: B, count: 150}}]");
    sendPackets(200, Message.Kind.APPEND_REQUEST, 0);
    sendPackets(5, Message.Kind.HEARTBEAT, 0);
    takeDeliveredIds();
    network.redeliverPackets(1, 150, Network.Chunks.LAST_TRANSFER);

    assertThat(takeDeliveredIds()).isEqualTo(listIds(51, 200));
  }

  @Test
  void redeliveryHasTheWholeLastTransfer() {
    createNetwork("steps: [{redeliver: B}]");
    sendPackets(10, Message.Kind.SNAPSHOT_CHUNK, 7);
    sendPackets(90, Message.Kind.SNAPSHOT_CHUNK, 9);
    takeDeliveredIds();
    network.redeliverPackets(1, 0, Network.Chunks.LAST_TRANSFER);

    assertThat(takeDeliveredIds()).isEqualTo(listIds(11, 100));
  }

  @Test
  void linkTransmitsOneChunkAtATime() {
    createNetwork("network: {bandwidth: 10KB}\nsteps: [settle]");
    sendPackets(10, Message.Kind.SNAPSHOT_CHUNK, 7);

    // Each chunk of 1,000 bytes and its header take 103 ms.
    context.queue().runUntil(() -> false, 550_000);
    assertThat(deliveredIds).isEqualTo(listIds(1, 5));
  }

  @Test
  void slowNodeDelaysItsPacketsForTheDuration() {
    createNetwork("steps: [settle]");
    network.getSlowdowns().slowDownNode(1, 50_000, 100_000);
    sendPackets(1, Message.Kind.APPEND_REQUEST, 0);

    assertThat(context.queue().runUntil(() -> !deliveredIds.isEmpty(), 50_000)).isFalse();
    context.queue().runUntil(() -> false, 50_000);
    assertThat(deliveredIds).containsExactly(1L);
    assertThat(network.getSlowdowns().getDelayMicros(1)).isZero();
  }

  @Test
  void redeliverySkipsTheNewestMessages() {
    createNetwork("steps: [settle]");
    sendPackets(10, Message.Kind.APPEND_REQUEST, 0);
    takeDeliveredIds();

    network.redeliverPackets(1, 5, 2, Network.Chunks.NONE);

    assertThat(takeDeliveredIds()).isEqualTo(listIds(6, 8));
  }

  @Test
  void stormIsGrowthThatTheOperationsDoNotExplain() {
    assertThat(isStormReported("steps: [{burst: 10}]")).isTrue();
    assertThat(isStormReported("steps: [{burst: 10000}]")).isFalse();
  }

  @Test
  void messagesThatWaitAtTheirReceiverCountInAStorm() {
    List<Integer> senders = new ArrayList<>();
    createNetwork("steps: [{burst: 10}]");
    network.getStormDetector().setListener(senders::add);
    network.getStormDetector().setQueuedCount(deliveredIds::size);
    for (int batch = 0; batch < 300; batch++) {
      sendPackets(1_000, Message.Kind.APPEND_REQUEST, 0);
      context.queue().advanceTime(2_000);
    }

    assertThat(senders).containsExactly(0);
  }

  private boolean isStormReported(String yaml) {
    List<Integer> senders = new ArrayList<>();
    createNetwork(yaml);
    network.getStormDetector().setListener(senders::add);
    sendPackets(300_000, Message.Kind.APPEND_REQUEST, 0);
    takeDeliveredIds();
    return !senders.isEmpty();
  }

  @Test
  void additionalMessageOfAnotherKindChangesNoLoss() {
    String yaml = "network: {loss_percent: 30}\nsteps: [settle]";
    createNetwork(yaml);
    network.createMessageId();
    sendPackets(100, Message.Kind.APPEND_REQUEST, 0);
    List<Long> expectedIds = takeDeliveredIds();

    createNetwork(yaml);
    sendPackets(1, Message.Kind.HEARTBEAT, 0);
    takeDeliveredIds();
    sendPackets(100, Message.Kind.APPEND_REQUEST, 0);

    assertThat(takeDeliveredIds()).isEqualTo(expectedIds).hasSizeLessThan(100);
  }

  @Test
  void removalOfAnEarlierStepChangesNoLoss() {
    createNetwork("network: {loss_percent: 30}\nsteps: [{write: 5}, {write: 3}]");
    context.startedSteps().setCount(1);
    sendPackets(5, Message.Kind.APPEND_REQUEST, 0);
    takeDeliveredIds();
    context.startedSteps().setCount(2);
    sendPackets(100, Message.Kind.APPEND_REQUEST, 0);
    List<Long> expectedIds = takeDeliveredIds().stream().map(id -> id - 5).toList();

    createNetwork("network: {loss_percent: 30}\nsteps: [{write: 3}]");
    context.startedSteps().setCount(1);
    sendPackets(100, Message.Kind.APPEND_REQUEST, 0);

    assertThat(takeDeliveredIds()).isEqualTo(expectedIds).hasSizeLessThan(100);
  }

  private void createNetwork(String yaml) {
    context = FakeRuns.createContext(yaml);
    network = new Network(context, new ProgressTracker(2), packet -> deliveredIds.add(packet.id()));
  }

  private void sendPackets(int count, Message.Kind kind, long index) {
    Message message = new Message(kind, 1, index, 1, false);
    for (int sent = 0; sent < count; sent++) {
      network.sendPacket(
          new Packet(network.createMessageId(), 0, 0, 1, "", message),
          context.queue().getNowMicros());
    }
  }

  private List<Long> takeDeliveredIds() {
    context.queue().runUntil(() -> false, 10_000_000);
    List<Long> ids = List.copyOf(deliveredIds);
    deliveredIds.clear();
    return ids;
  }

  private static List<Long> listIds(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  @Test
  void frequentKindsDisplaceNoStalePacketOfARareKind() {
    createNetwork("network: {replay_percent: 100}\nsteps: [settle]");
    sendPackets(1, Message.Kind.VOTE_REQUEST, 0);
    sendPackets(1_000, Message.Kind.APPEND_REQUEST, 0);
    takeDeliveredIds();

    network.replayStalePackets(0);
    network.replayStalePackets(1);
    network.replayStalePackets(1);

    assertThat(takeDeliveredIds()).contains(1L).hasSizeLessThanOrEqualTo(12);
  }
}
