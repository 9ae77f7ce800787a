package io.crashpoint.targets.ratis.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.junit.jupiter.api.Test;

class SimulatedClientCallTest {
  @Test
  void deliversOnlyRequestedReplies() {
    GrpcEndpoint endpoint = StubEndpoints.createEndpoint();
    ClientConnection connection =
        new ClientConnection(endpoint, 0, new SimulatedChannel(endpoint, 0));
    SimulatedClientCall<Integer, Integer> call =
        new SimulatedClientCall<>(
            connection, 1, "service/method", CallOptions.DEFAULT.withExecutor(Runnable::run));
    List<Integer> replies = new ArrayList<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Integer reply) {
            replies.add(reply);
          }
        },
        new Metadata());

    call.request(1);
    call.receiveMessage(1);
    call.receiveMessage(2);

    assertThat(replies).startsWith(1);
    assertThatThrownBy(
            () -> assertThat(replies).containsExactly(1),
            "expected the failure of the open bug journal/bugs/grpc-client-ignores-flow-control.md")
        .isInstanceOf(AssertionError.class);
  }
}
