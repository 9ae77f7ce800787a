package io.crashpoint.targets.ratis;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedSupplier;

/** One Ratis server with one group. */
@SuppressWarnings("FutureReturnValueIgnored") // Only writes and reads report their outcome.
final class RatisNode implements TargetNode {
  private static final long REQUEST_TIMEOUT_MILLIS = 3000;

  private final RaftGroupId groupId = RaftGroupId.valueOf(new UUID(1, 1));
  private final ClientId clientId = ClientId.randomId();
  private final RatisStateMachine stateMachine;
  private final RaftServer server;
  private long callCount;

  RatisNode(NodeEnvironment environment, RaftProperties properties) throws IOException {
    long voters = environment.getInitialConfiguration().voters();
    stateMachine = new RatisStateMachine(environment);
    Parameters parameters = new Parameters();
    parameters.put(RatisTransport.PARAMETER_NAME, stateMachine, RatisStateMachine.class);
    RaftServer.Builder builder = RaftServer.newBuilder();
    // Before release 3.0 the method is absent, and a server always recovers.
    if (Arrays.stream(builder.getClass().getMethods())
        .anyMatch(method -> method.getName().equals("setOption"))) {
      builder.setOption(RaftStorage.StartupOption.RECOVER);
    }
    server =
        builder
            .setServerId(RatisConversions.createPeer(environment.getNodeId()).getId())
            .setGroup(
                RaftGroup.valueOf(
                    groupId,
                    RatisConversions.createPeers(
                        NodeSet.contains(voters, environment.getNodeId()) ? voters : 0)))
            .setProperties(properties)
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .build();
    server.start();
    stateMachine.reportRecovered(server.getDivision(groupId));
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    ((RatisTransport.Endpoint) server.getServerRpc())
        .receiveEnvelope(sender, (RatisTransport.Envelope) payload);
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    submitRequest(
        RaftClientRequest.writeRequestType(),
        Message.valueOf(ByteString.copyFrom(command)),
        callback);
  }

  @Override
  public void requestRead(OperationCallback callback) {
    submitRequest(RaftClientRequest.readRequestType(), Message.EMPTY, callback);
  }

  @Override
  public void changeVoters(long voters) {
    callServer(
        () ->
            server.setConfigurationAsync(
                new SetConfigurationRequest(
                    clientId,
                    server.getId(),
                    groupId,
                    ++callCount,
                    RatisConversions.createPeers(voters))));
  }

  @Override
  public void requestSnapshot() {
    callServer(
        () ->
            server.snapshotManagementAsync(
                SnapshotManagementRequest.newCreate(
                    clientId, server.getId(), groupId, ++callCount, REQUEST_TIMEOUT_MILLIS)));
  }

  @Override
  public void transferLeadership(int successor) {
    callServer(
        () ->
            server.transferLeadershipAsync(
                new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    groupId,
                    ++callCount,
                    RatisConversions.createPeer(successor).getId(),
                    REQUEST_TIMEOUT_MILLIS)));
  }

  /** Closes the server on a thread of its own, so that messages still arrive meanwhile. */
  @Override
  public CompletionStage<?> stopNode() {
    stateMachine.closeExpected = true;
    return CompletableFuture.runAsync(
        () -> JavaUtils.runAsUnchecked(server::close), task -> new Thread(task, "stop").start());
  }

  private void submitRequest(
      RaftClientRequest.Type type, Message message, OperationCallback callback) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(++callCount)
            .setType(type)
            .setMessage(message)
            .build();
    callServer(() -> server.submitClientRequestAsync(request))
        .whenComplete(
            (reply, failure) -> {
              if (failure == null && reply.isSuccess()) {
                callback.onSuccess(reply.getLogIndex() + 1);
              } else {
                callback.onFailure();
              }
            });
  }

  /** Ratis refuses a request by its reply or by an exception, which its RPC servers pass on. */
  private static CompletableFuture<RaftClientReply> callServer(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> call) {
    try {
      return call.get();
    } catch (IOException | RuntimeException exception) {
      return JavaUtils.completeExceptionally(exception);
    }
  }
}
