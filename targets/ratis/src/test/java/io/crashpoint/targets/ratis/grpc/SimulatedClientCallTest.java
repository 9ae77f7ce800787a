package io.crashpoint.targets.ratis.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.api.Test;

class SimulatedClientCallTest {
  private final List<Object> callbacks = new ArrayList<>();
  private final SimulatedClientCall<Integer, Integer> call = startCall();

  @Test
  void deliversOnlyRequestedReplies() {
    receiveTwoReplies(Status.OK);
    assertThat(callbacks).containsExactly(1);

    call.request(1);
    assertThat(callbacks).containsExactly(1, 2, Status.Code.OK);
  }

  @Test
  void failureDiscardsUnrequestedReplies() {
    receiveTwoReplies(Status.UNAVAILABLE);
    call.request(1);

    assertThat(callbacks).containsExactly(1, Status.Code.UNAVAILABLE);
  }

  private void receiveTwoReplies(Status status) {
    call.request(1);
    call.receiveMessage(1);
    call.receiveMessage(2);
    call.closeCall(status, new Metadata());
  }

  private SimulatedClientCall<Integer, Integer> startCall() {
    GrpcEndpoint endpoint = StubEndpoints.createEndpoint();
    ClientConnection connection =
        new ClientConnection(endpoint, 0, new SimulatedChannel(endpoint, 0));
    SimulatedClientCall<Integer, Integer> startedCall =
        new SimulatedClientCall<>(
            connection, 1, "service/method", CallOptions.DEFAULT.withExecutor(Runnable::run));
    startedCall.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Integer reply) {
            callbacks.add(reply);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            callbacks.add(status.getCode());
          }
        },
        new Metadata());
    return startedCall;
  }
}
