package io.crashpoint.targets.ratis.grpc;

import io.crashpoint.trace.Message;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.apache.ratis.thirdparty.io.grpc.InternalMetadata;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** The end of a connection that starts calls. Its pings detect a lost last frame or a lost peer. */
final class ClientConnection extends Connection {
  private static final int CONNECT_TIMEOUT_TICKS = 2;

  /** Flow control: each reply to a ping permits this many further frames. */
  private static final int WINDOW_FRAME_COUNT = 32;

  private record PendingFrame(Frame frame, Message meaning) {}

  final Map<Integer, SimulatedClientCall<?, ?>> callsById = new HashMap<>();
  private final SimulatedChannel channel;

  private final Queue<PendingFrame> pendingFrames = new ArrayDeque<>();
  private int permittedFrameCount;

  private int silentTickCount;

  ClientConnection(GrpcEndpoint endpoint, int peerNode, SimulatedChannel channel) {
    super(endpoint, peerNode);
    this.channel = channel;
    sendFrame(Frame.Control.PING, NO_MEANING);
    endpoint.scheduleTask(this::handleTick, endpoint.getElectionTimeoutMillis());
  }

  boolean isAccepted() {
    return getReceivedCount() > 0;
  }

  boolean isWindowFull() {
    return isAccepted() && permittedFrameCount == 0;
  }

  void enqueueFrame(Frame frame, Message meaning) {
    pendingFrames.add(new PendingFrame(frame, meaning));
    sendPendingFrames();
  }

  private void sendPendingFrames() {
    while (permittedFrameCount > 0 && !pendingFrames.isEmpty()) {
      PendingFrame next = pendingFrames.remove();
      if (next.frame() instanceof Frame.Request request
          && !callsById.containsKey(request.callId())) {
        continue;
      }
      sendFrame(next.frame(), next.meaning());
      if (--permittedFrameCount == 0) {
        sendFrame(Frame.Control.PING, NO_MEANING);
      }
    }
  }

  private void handleTick() {
    if (isClosed()) {
      return;
    }
    silentTickCount = isAccepted() && callsById.isEmpty() ? 0 : silentTickCount + 1;
    if (!isAccepted() && silentTickCount >= CONNECT_TIMEOUT_TICKS) {
      resetConnection();
    } else if (silentTickCount > channel.keepAliveTimeoutTicks) {
      channel.keepAliveTimeoutTicks *= 2;
      resetConnection();
    } else if (silentTickCount > 1) {
      sendFrame(Frame.Control.PING, NO_MEANING);
    }
    endpoint.scheduleTask(this::handleTick, endpoint.getElectionTimeoutMillis());
  }

  @Override
  void handleFrame(Frame frame) {
    silentTickCount = 0;
    if (frame == Frame.Control.PING_REPLY) {
      permittedFrameCount = WINDOW_FRAME_COUNT;
      sendPendingFrames();
    } else if (frame instanceof Frame.Reply reply) {
      findCall(reply.callId()).ifPresent(call -> call.receiveMessage(reply.message()));
    } else if (frame instanceof Frame.ReplyEnd end) {
      Status status = end.code().toStatus().withDescription(end.description());
      Metadata trailers = InternalMetadata.newMetadata(end.trailers().toArray(byte[][]::new));
      findCall(end.callId()).ifPresent(call -> call.closeCall(status, trailers));
    }
  }

  private Optional<SimulatedClientCall<?, ?>> findCall(int callId) {
    return Optional.ofNullable(callsById.get(callId));
  }

  @Override
  void failCalls() {
    pendingFrames.clear();
    List.copyOf(callsById.values())
        .forEach(call -> call.closeCall(Status.UNAVAILABLE, new Metadata()));
  }
}
