package io.crashpoint.simulator.cluster;

import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.simulator.deployment.BuildPayload;
import io.crashpoint.simulator.network.ChunkMeter;
import io.crashpoint.simulator.network.DecodedStream;
import io.crashpoint.simulator.network.Network;
import io.crashpoint.simulator.network.Packet;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Target;
import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.Objects;

/** Connects one node to the network, and converts payloads between the builds of an upgrade. */
final class NodeTransport implements DecodedStream.Owner {

  private final Network network;
  private final Recorder recorder;
  private final ClusterNode node;
  private final ChunkMeter chunkMeter;
  private final boolean upgrading;
  private final boolean encoded;

  NodeTransport(RunContext context, Network network, Recorder recorder, ClusterNode node) {

    this.network = network;
    this.recorder = recorder;
    this.node = node;
    chunkMeter = new ChunkMeter(context);
    upgrading = context.getSetting(ClusterSettings.UPGRADE_FROM) != 0;
    encoded = context.scenario().settings().getValue(EnvironmentSettings.ENCODED_MESSAGES);
    if (context.target().getTarget().getStreamDecoders() != null) {
      network.getTcp().decodeStreams(node.getId(), this);
    }
  }

  void sendMessage(
      GroupMember sender, int receiver, Object payload, Message message, long departureMicros) {
    long messageId = network.createMessageId();
    Incarnation incarnation = node.findIncarnation();
    ChunkMeter.Result chunk =
        message.kind() == Message.Kind.SNAPSHOT_CHUNK && incarnation != null
            ? chunkMeter.measureChunk(incarnation.getDisk().takeReadByteCount(), payload)
            : ChunkMeter.Result.UNKNOWN;
    if (!sender.getGroup().isDeleted()) {
      if (chunk == ChunkMeter.Result.OVERESTIMATED) {
        recorder.getBudget().discountNextChunk(receiver);
      }
      sender.recordEvent(new Event.MessageSent(messageId, receiver, message));
    }
    Object sent =
        upgrading || encoded ? new BuildPayload(node.getRunningTarget(), payload) : payload;

    network.sendPacket(
        new Packet(
            messageId,
            sender.getGroup().getTrace().getGroupId(),
            node.getId(),
            receiver,
            sent,
            message),
        departureMicros,
        chunk == ChunkMeter.Result.COVERED);
  }

  /** Delivers {@code packet} to {@code receiver}, unless its build cannot decode the payload. */
  void deliverPacket(Packet packet, Replica receiver) {
    deliverPacket(
        packet,
        receiver,
        new Event.MessageReceived(packet.id(), packet.sender(), packet.message()));
  }

  /** Like {@link #deliverPacket(Packet, Replica)}, for a packet of another cluster. */
  void deliverForeignPacket(Packet packet, Replica receiver) {
    deliverPacket(
        packet, receiver, new Event.ForeignMessageReceived(packet.sender(), packet.message()));
  }

  private void deliverPacket(Packet packet, Replica receiver, Event receipt) {
    if (packet.payload() instanceof BuildPayload tagged
        && !tagged.canReach(node.getRunningTarget())) {
      return;
    }
    receiver.submitCall(
        targetNode -> {
          receiver.recordEvent(receipt);
          targetNode.receiveMessage(packet.sender(), convertPayload(packet.payload()));
        });
  }

  /** Must be called in a task of the receiver. */
  Object convertPayload(Object payload) {
    if (payload instanceof BuildPayload tagged) {
      Target receiver = node.getRunningTarget();
      recorder.getStatistics().recordGoal(CoverageGoal.MIXED_BUILDS, tagged.sender() != receiver);
      return tagged.convertPayload(receiver, encoded);
    }
    return payload;
  }

  @Override
  public StreamDecoder createDecoder(int serverPort, boolean isClient) {
    return Objects.requireNonNull(node.getRunningTarget().getStreamDecoders())
        .createDecoder(serverPort, isClient);
  }

  @Override
  public boolean isRecovering() {
    return node.isRecovering();
  }

  @Override
  public void measureChunk(int receiver, long maxBytes) {
    if (maxBytes <= chunkMeter.getMaxSmallChunkBytes()
        && node.getMembers().get(0).findReplica() != null) {
      recorder.getBudget().discountNextChunk(receiver);
    }
  }

  @Override
  public void recordMessage(Event event) {
    Replica replica = node.getMembers().get(0).findReplica();
    if (replica != null) {
      replica.recordEvent(event);
    }
  }

  @Override
  public void reportError(RuntimeException error) {
    recorder.reportError(error);
  }
}
