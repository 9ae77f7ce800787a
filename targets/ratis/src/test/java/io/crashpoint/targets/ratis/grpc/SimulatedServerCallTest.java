package io.crashpoint.targets.ratis.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.Int32Value;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.protobuf.ProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three requests and a half-close arrive while the service still handles the first request. The
 * expected deliveries were measured with gRPC's Netty transport.
 */
class SimulatedServerCallTest {
  private static final int CALL_ID = 1;
  private static final String METHOD_NAME = "service/method";

  private final List<Integer> deliveredValues = new CopyOnWriteArrayList<>();
  private final CompletableFuture<StreamObserver<Int32Value>> handlerStart =
      new CompletableFuture<>();
  private final CompletableFuture<Void> handlerEnd = new CompletableFuture<>();
  private final CompletableFuture<Void> callEnd = new CompletableFuture<>();
  private final ServerConnection connection = createConnection();

  @BeforeEach
  void sendRequests() throws Exception {
    // The connection has no locks, so only a blocked handler may overlap with a frame.
    synchronized (this) {
      sendRequest(0);
    }
    handlerStart.get(1, TimeUnit.MINUTES);
    sendRequest(1);
    sendRequest(2);
    connection.handleFrame(new Frame.RequestEnd(CALL_ID, /* cancelled= */ false));
  }

  @Test
  void deliversEveryRequestOfAnOpenCall() throws Exception {
    assertThat(waitForDeliveredValues()).containsExactly(0, 1, 2);
  }

  @Test
  void discardsBufferedRequestsWhenTheClientCancels() throws Exception {
    connection.handleFrame(new Frame.RequestEnd(CALL_ID, /* cancelled= */ true));
    assertThat(waitForDeliveredValues()).containsExactly(0);
  }

  @Test
  void discardsBufferedRequestsWhenTheConnectionResets() throws Exception {
    connection.resetConnection();
    assertThat(waitForDeliveredValues()).containsExactly(0);
  }

  @Test
  void discardsBufferedRequestsWhenTheServiceFailsTheCall() throws Exception {
    handlerStart.join().onError(Status.INTERNAL.asException());
    assertThat(waitForDeliveredValues()).containsExactly(0);
  }

  private void sendRequest(int value) {
    connection.handleFrame(new Frame.Request(CALL_ID, METHOD_NAME, Int32Value.of(value)));
  }

  private List<Integer> waitForDeliveredValues() throws Exception {
    handlerEnd.complete(null);
    callEnd.get(1, TimeUnit.MINUTES);
    return deliveredValues;
  }

  private ServerConnection createConnection() {
    MethodDescriptor.Marshaller<Int32Value> marshaller =
        ProtoUtils.marshaller(Int32Value.getDefaultInstance());
    MethodDescriptor<Int32Value, Int32Value> method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName(METHOD_NAME)
            .build();
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("service")
            .addMethod(method, ServerCalls.asyncBidiStreamingCall(this::createRequestObserver))
            .build();
    GrpcEndpoint endpoint = StubEndpoints.createEndpoint();
    return new ServerConnection(endpoint, 0, new SimulatedServer(endpoint, List.of(service)));
  }

  private synchronized StreamObserver<Int32Value> createRequestObserver(
      StreamObserver<Int32Value> replies) {
    ServerCallStreamObserver<Int32Value> call = (ServerCallStreamObserver<Int32Value>) replies;
    call.setOnCloseHandler(() -> callEnd.complete(null));
    call.setOnCancelHandler(() -> callEnd.complete(null));
    return new StreamObserver<>() {
      @Override
      public void onNext(Int32Value request) {
        deliveredValues.add(request.getValue());
        handlerStart.complete(replies);
        handlerEnd.join();
      }

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {
        replies.onCompleted();
      }
    };
  }
}
