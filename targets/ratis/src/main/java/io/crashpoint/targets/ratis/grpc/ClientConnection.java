package io.crashpoint.targets.ratis.grpc;

import io.crashpoint.trace.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.thirdparty.io.grpc.InternalMetadata;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** The end of a connection that starts calls. Its pings detect a lost last frame or a lost peer. */
final class ClientConnection extends Connection {
  private static final int CONNECT_TIMEOUT_TICKS = 2;

  final Map<Integer, SimulatedClientCall<?, ?>> callsById = new HashMap<>();
  private final SimulatedChannel channel;

  /** The sends that wait for the server to accept the connection. */
  private final List<Runnable> pendingSends = new ArrayList<>();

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

  void sendWhenAccepted(Frame frame, Message meaning) {
    if (isAccepted()) {
      sendFrame(frame, meaning);
    } else if (!isClosed()) {
      pendingSends.add(() -> sendFrame(frame, meaning));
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
    pendingSends.forEach(Runnable::run);
    pendingSends.clear();
    if (frame instanceof Frame.Reply reply) {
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
    pendingSends.clear();
    List.copyOf(callsById.values())
        .forEach(call -> call.closeCall(Status.UNAVAILABLE, new Metadata()));
  }
}
