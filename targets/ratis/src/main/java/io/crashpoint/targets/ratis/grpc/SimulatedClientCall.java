package io.crashpoint.targets.ratis.grpc;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Deadline;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** The client's side of a call with requests of type {@code Q} and replies of type {@code R}. */
final class SimulatedClientCall<Q, R> extends ClientCall<Q, R> {
  private final ClientConnection connection;
  private final int callId;
  private final String methodName;
  private final @Nullable Deadline deadline;
  private final Executor callbackExecutor;
  private final Queue<R> bufferedReplies = new ArrayDeque<>();
  private ClientCall.Listener<R> listener = new ClientCall.Listener<>() {};
  private boolean requestsEnded;
  private long permittedMessageCount;

  /** The call of {@code onClose} that waits for {@link #bufferedReplies} to be requested. */
  private @Nullable Runnable bufferedClose;

  /** Set once the listener has thrown. It then gets no further message, and this status. */
  private @Nullable Status listenerFailure;

  SimulatedClientCall(
      ClientConnection connection, int callId, String methodName, CallOptions options) {
    this.connection = connection;
    this.callId = callId;
    this.methodName = methodName;
    deadline = options.getDeadline();
    callbackExecutor =
        MoreExecutors.newSequentialExecutor(
            Objects.requireNonNullElse(options.getExecutor(), connection.endpoint.callbackPool));
  }

  @Override
  public void start(ClientCall.Listener<R> replyListener, Metadata headers) {
    listener = replyListener;
    connection.callsById.put(callId, this);
    if (connection.isClosed()) {
      closeCall(Status.UNAVAILABLE, new Metadata());
    } else if (deadline != null) {
      connection.endpoint.scheduleTask(
          () -> cancelCall(Status.DEADLINE_EXCEEDED),
          Math.max(0, deadline.timeRemaining(TimeUnit.MILLISECONDS)));
    }
  }

  @Override
  public void request(int messageCount) {
    permittedMessageCount += messageCount;
    deliverReplies();
  }

  @Override
  public boolean isReady() {
    return connection.isAccepted() && isOpen() && !requestsEnded;
  }

  @Override
  public void sendMessage(Q message) {
    requireOpenRequests();
    if (!isOpen() || connection.isWindowFull()) {
      // Otherwise a sender that ignores flow control repeats whole transfers in no virtual time.
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    if (isOpen()) {
      connection.enqueueFrame(
          new Frame.Request(callId, methodName, message),
          connection.endpoint.observer.decodeRequest(message));
    }
  }

  @Override
  public void halfClose() {
    requireOpenRequests();
    requestsEnded = true;
    sendRequestEnd(/* cancelled= */ false);
  }

  @Override
  public void cancel(@Nullable String description, @Nullable Throwable cause) {
    requestsEnded = true;
    cancelCall(Status.CANCELLED.withDescription(description).withCause(cause));
  }

  @SuppressWarnings("unchecked") // The server ran the method of this call.
  void receiveMessage(Object message) {
    connection.endpoint.observer.observeReply(message);
    bufferedReplies.add((R) message);
    deliverReplies();
  }

  /** As in gRPC, a reply waits for {@link #request}. The end of the call follows its replies. */
  private void deliverReplies() {
    while (permittedMessageCount > 0 && !bufferedReplies.isEmpty()) {
      permittedMessageCount--;
      submitReply(bufferedReplies.remove());
    }
    if (bufferedClose != null && bufferedReplies.isEmpty()) {
      Runnable close = bufferedClose;
      bufferedClose = null;
      callbackExecutor.execute(close);
    }
  }

  private void submitReply(R message) {
    callbackExecutor.execute(
        () -> {
          try {
            if (listenerFailure == null) {
              listener.onMessage(message);
            }
          } catch (RuntimeException exception) {
            listenerFailure = Status.CANCELLED.withCause(exception);
            cancelCall(Status.CANCELLED);
          }
        });
  }

  void closeCall(Status status, Metadata trailers) {
    if (connection.callsById.remove(callId) != null) {
      bufferedClose =
          () -> {
            try {
              listener.onClose(Objects.requireNonNullElse(listenerFailure, status), trailers);
            } catch (RuntimeException exception) {
              // gRPC only logs it too.
              connection.endpoint.environment.writeLog("onClose threw " + exception + "\n");
            }
          };
      deliverReplies();
    }
    if (!status.isOk() && !bufferedReplies.isEmpty()) {
      discardUnrequestedReplies();
    }
  }

  /**
   * Ends a failed call once its callbacks have stopped requesting replies. In gRPC, those requests
   * race with the failure, and the order with more deliveries hides no bug in a listener.
   */
  private void discardUnrequestedReplies() {
    int replyCount = bufferedReplies.size();
    callbackExecutor.execute(
        () -> {
          if (bufferedReplies.size() < replyCount) {
            discardUnrequestedReplies();
          } else {
            bufferedReplies.clear();
            deliverReplies();
          }
        });
  }

  private void cancelCall(Status status) {
    sendRequestEnd(/* cancelled= */ true);
    closeCall(status, new Metadata());
  }

  private void sendRequestEnd(boolean cancelled) {
    if (isOpen()) {
      connection.enqueueFrame(new Frame.RequestEnd(callId, cancelled), Connection.NO_MEANING);
    }
  }

  private boolean isOpen() {
    return connection.callsById.containsKey(callId);
  }

  private void requireOpenRequests() {
    if (requestsEnded) {
      throw new IllegalStateException(
          "the call of " + methodName + " was half-closed or cancelled");
    }
  }
}
