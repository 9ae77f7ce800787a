package io.crashpoint.targets.ratis.grpc;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** The end of a connection that serves calls. */
final class ServerConnection extends Connection {
  final Map<Integer, SimulatedServerCall<?, ?>> callsById = new HashMap<>();
  private final SimulatedServer server;
  private final BitSet startedCallIds = new BitSet();

  ServerConnection(GrpcEndpoint endpoint, int peerNode, SimulatedServer server) {
    super(endpoint, peerNode);
    this.server = server;
  }

  @Override
  void handleFrame(Frame frame) {
    if (frame instanceof Frame.Request request) {
      int callId = request.callId();
      if (!startedCallIds.get(callId)) {
        startedCallIds.set(callId);
        new SimulatedServerCall<>(this, callId, server.getMethod(request.methodName())).startCall();
      }
      findCall(callId).ifPresent(call -> call.receiveMessage(request.message()));
    } else if (frame instanceof Frame.RequestEnd end) {
      if (!startedCallIds.get(end.callId())) {
        // Each streaming method of Ratis completes a call without requests.
        sendFrame(new Frame.ReplyEnd(end.callId(), Status.Code.OK, null, List.of()), NO_MEANING);
      }
      findCall(end.callId())
          .ifPresent(
              end.cancelled() ? SimulatedServerCall::cancelCall : SimulatedServerCall::endRequests);
    } else {
      sendFrame(Frame.Control.PING_REPLY, NO_MEANING);
    }
  }

  private Optional<SimulatedServerCall<?, ?>> findCall(int callId) {
    return Optional.ofNullable(callsById.get(callId));
  }

  @Override
  void failCalls() {
    List.copyOf(callsById.values()).forEach(SimulatedServerCall::cancelCall);
  }
}
