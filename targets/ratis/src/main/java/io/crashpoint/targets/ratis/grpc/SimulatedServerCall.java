package io.crashpoint.targets.ratis.grpc;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.thirdparty.io.grpc.InternalMetadata;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerMethodDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** The server's side of a call with requests of type {@code Q} and replies of type {@code R}. */
final class SimulatedServerCall<Q, R> extends ServerCall<Q, R> {
  private final ServerConnection connection;
  private final int callId;
  private final ServerMethodDefinition<Q, R> method;
  private final Executor callbackExecutor;
  private final Queue<Q> bufferedRequests = new ArrayDeque<>();
  private ServerCall.Listener<Q> listener = new ServerCall.Listener<>() {};
  private @Nullable Object lastRequest;
  private long permittedMessageCount;
  private boolean halfCloseBuffered;
  private boolean cancelled;

  SimulatedServerCall(
      ServerConnection connection, int callId, ServerMethodDefinition<Q, R> method) {
    this.connection = connection;
    this.callId = callId;
    this.method = method;
    callbackExecutor = MoreExecutors.newSequentialExecutor(connection.endpoint.callbackPool);
  }

  void startCall() {
    connection.callsById.put(callId, this);
    submitCallback(() -> listener = method.getServerCallHandler().startCall(this, new Metadata()));
  }

  @SuppressWarnings("unchecked") // The client called the method of this call.
  void receiveMessage(Object message) {
    bufferedRequests.add((Q) message);
    deliverRequests();
  }

  void endRequests() {
    halfCloseBuffered = true;
    deliverRequests();
  }

  /** As in gRPC, a message waits for {@link #request}, and is discarded if the call ends first. */
  private void deliverRequests() {
    if (!connection.callsById.containsKey(callId)) {
      return;
    }
    for (; permittedMessageCount > 0 && !bufferedRequests.isEmpty(); permittedMessageCount--) {
      Q message = bufferedRequests.remove();
      submitCallback(
          () -> {
            lastRequest = message;
            listener.onMessage(message);
          });
    }
    if (halfCloseBuffered && bufferedRequests.isEmpty()) {
      halfCloseBuffered = false;
      submitCallback(() -> listener.onHalfClose());
    }
  }

  void cancelCall() {
    if (connection.callsById.remove(callId) != null) {
      cancelled = true;
      submitCallback(() -> listener.onCancel());
    }
  }

  private void submitCallback(Runnable callback) {
    callbackExecutor.execute(
        () -> {
          try {
            callback.run();
          } catch (RuntimeException exception) {
            close(Status.UNKNOWN, new Metadata());
          }
        });
  }

  @Override
  public void sendMessage(R message) {
    if (connection.callsById.containsKey(callId)) {
      connection.sendFrame(
          new Frame.Reply(callId, message),
          connection.endpoint.observer.decodeReply(Objects.requireNonNull(lastRequest), message));
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (connection.callsById.remove(callId) != null) {
      connection.sendFrame(
          new Frame.ReplyEnd(
              callId,
              status.getCode(),
              status.getDescription(),
              List.of(InternalMetadata.serialize(trailers))),
          Connection.NO_MEANING);
      submitCallback(() -> listener.onComplete());
    }
  }

  @Override
  public void request(int messageCount) {
    permittedMessageCount += messageCount;
    deliverRequests();
  }

  @Override
  public void sendHeaders(Metadata headers) {}

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public MethodDescriptor<Q, R> getMethodDescriptor() {
    return method.getMethodDescriptor();
  }
}
