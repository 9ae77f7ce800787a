package io.crashpoint.targets.ratis;

import io.crashpoint.target.LibraryRelease;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.targets.ratis.grpc.GrpcEndpoint;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.RaftClientRequestProto.TypeCase;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SetConfigurationRequest.Mode;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.SetConfigurationException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** One group of a Ratis server. */
@SuppressWarnings("FutureReturnValueIgnored") // callServer reports each outcome.
final class RatisNode implements TargetNode {
  private static final long REQUEST_TIMEOUT_MILLIS = 3000;

  private final RaftGroupId groupId;
  private final ClientId clientId = ClientId.randomId();
  private final NodeEnvironment environment;
  private final RatisStateMachine stateMachine;
  private final @Nullable GrpcEndpoint grpcEndpoint;
  private final RaftServer server;
  private final Executor requestExecutor = Executors.newSingleThreadExecutor();
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
  private long callCount;

  RatisNode(
      RaftServer server,
      RaftGroupId groupId,
      RatisStateMachine stateMachine,
      @Nullable GrpcEndpoint grpcEndpoint) {
    this.server = server;
    this.groupId = groupId;
    this.stateMachine = stateMachine;
    this.grpcEndpoint = grpcEndpoint;
    environment = stateMachine.environment;
  }

  /** Starts a server with one group. */
  static RatisNode startServer(NodeEnvironment environment) throws IOException {
    RaftGroupId groupId = RaftGroupId.valueOf(new UUID(1, 1));
    RatisStateMachine stateMachine = new RatisStateMachine(environment);
    GrpcEndpoint grpcEndpoint =
        GrpcEndpoint.createInstance(environment, new RatisMessages(stateMachine));
    RaftServer.Builder builder =
        createBuilder(environment.getNodeId(), id -> stateMachine.peerCalls);
    boolean fromDisk = environment.getSettings().isLibraryEnabled(RatisSettings.START_FROM_DISK);
    Path marker = environment.getDataDirectory().resolve("group-created");
    boolean groupCreated = fromDisk && Files.exists(marker);
    if (!groupCreated) {
      builder.setGroup(
          RaftGroup.valueOf(groupId, listInitialPeers(environment, /* rejoining= */ false)));
    }
    RaftServer server =
        builder
            .setProperties(RatisSettings.createProperties(environment))
            .setStateMachine(stateMachine)
            .build();
    server.start();
    if (fromDisk && !groupCreated) {
      Files.write(marker, new byte[0]);
    }
    stateMachine.reportRecovered(server.getDivision(groupId));
    return new RatisNode(server, groupId, stateMachine, grpcEndpoint);
  }

  static RaftServer.Builder createBuilder(int nodeId, RatisTransport.Router router) {
    Parameters parameters = new Parameters();
    parameters.put(RatisTransport.PARAMETER_NAME, router, RatisTransport.Router.class);
    RaftServer.Builder builder = RaftServer.newBuilder();
    // Before release 3.0 the method is absent, and a server always recovers.
    if (LibraryRelease.hasMethod(RaftServer.Builder.class, "setOption")) {
      builder.setOption(RaftStorage.StartupOption.RECOVER);
    }
    return builder
        .setServerId(RatisConversions.createPeer(nodeId).getId())
        .setParameters(parameters);
  }

  /** A {@code rejoining} node starts like a spare, even if it was an initial voter. */
  static List<RaftPeer> listInitialPeers(NodeEnvironment environment, boolean rejoining) {
    long voters = environment.getInitialConfiguration().voters();
    if (!rejoining && NodeSet.contains(voters, environment.getNodeId())) {
      return RatisConversions.createPeers(voters);
    }
    return RatisConversions.createListeners(
        areSparesListeners(environment) ? NodeSet.createSingleton(environment.getNodeId()) : 0);
  }

  private static boolean areSparesListeners(NodeEnvironment environment) {
    return environment.getSettings().isLibraryEnabled(RatisSettings.LISTENING_SPARES);
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    if (payload instanceof PeerCalls.Envelope envelope) {
      stateMachine.peerCalls.receiveEnvelope(sender, envelope, this::handleRequest);
    } else {
      Objects.requireNonNull(grpcEndpoint).receivePayload(sender, payload);
    }
  }

  private Object handleRequest(Object request) throws IOException {
    return request instanceof SnapshotDownload.Request download
        ? stateMachine.createDownload().handleRequest(download)
        : RatisTransport.handleRequest(server, request);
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

  /** Ratis refuses a change in which half of the voters are new. An operator then adds one. */
  @Override
  public void changeVoters(long voters) {
    changeMembers(voters, getConfiguration().learners() & ~voters)
        .whenComplete(
            (reply, failure) -> {
              if (failure != null
                  && JavaUtils.unwrapCompletionException(failure)
                      instanceof SetConfigurationException) {
                Configuration current = getConfiguration();
                long added = Long.lowestOneBit(voters & ~current.voters());
                changeMembers(current.voters() | added, current.learners() & ~added);
              }
            });
  }

  @Override
  public void addLearner(int node) {
    Configuration current = getConfiguration();
    if (areSparesListeners(environment) && !NodeSet.contains(current.voters(), node)) {
      changeMembers(current.voters(), current.learners() | NodeSet.createSingleton(node));
    }
  }

  @Override
  public void removeLearner(int node) {
    Configuration current = getConfiguration();
    changeMembers(current.voters(), current.learners() & ~NodeSet.createSingleton(node));
  }

  private Configuration getConfiguration() {
    return RatisConversions.convertConfiguration(stateMachine.waitForRecovery().getRaftConf());
  }

  private CompletableFuture<RaftClientReply> changeMembers(long voters, long listeners) {
    Configuration current = getConfiguration();
    Mode mode =
        Mode.valueOf(environment.getSettings().getLibrarySetting(RatisSettings.CHANGE_MODE));
    SetConfigurationRequest.Arguments.Builder arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setServersInNewConf(RatisConversions.createPeers(voters))
            .setListenersInNewConf(RatisConversions.createListeners(listeners));
    if (mode == Mode.ADD) {
      // That mode cannot express a removal or a promotion.
      if ((current.voters() & ~voters) == 0 && (current.learners() & ~listeners) == 0) {
        arguments
            .setMode(mode)
            .setServersInNewConf(RatisConversions.createPeers(voters & ~current.voters()))
            .setListenersInNewConf(
                RatisConversions.createListeners(listeners & ~current.learners()));
      }
    } else if (mode != Mode.SET_UNCONDITIONALLY) {
      arguments
          .setMode(mode)
          .setServersInCurrentConf(RatisConversions.createPeers(current.voters()))
          .setListenersInCurrentConf(RatisConversions.createListeners(current.learners()));
    }
    return setConfiguration(arguments);
  }

  private CompletableFuture<RaftClientReply> setConfiguration(
      SetConfigurationRequest.Arguments.Builder arguments) {
    return callServer(
        "setConfigurationAsync",
        () ->
            server.setConfigurationAsync(
                new SetConfigurationRequest(
                    clientId, server.getId(), groupId, ++callCount, arguments.build())));
  }

  @Override
  public void requestSnapshot() {
    callServer(
        "snapshotManagementAsync",
        () ->
            server.snapshotManagementAsync(
                SnapshotManagementRequest.newCreate(
                    clientId, server.getId(), groupId, ++callCount, REQUEST_TIMEOUT_MILLIS)));
  }

  @Override
  public void transferLeadership(int successor) {
    if (environment.getSettings().isLibraryEnabled(RatisSettings.TRANSFER_BY_PRIORITY)) {
      raisePriority(successor);
      return;
    }
    callServer(
        "transferLeadershipAsync",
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

  /** The mode keeps a delayed request from undoing a voter change. */
  private void raisePriority(int successor) {
    Configuration current = getConfiguration();
    List<RaftPeer> voters = RatisConversions.createPeers(current.voters());
    List<RaftPeer> listeners = RatisConversions.createListeners(current.learners());
    RaftPeer preferred =
        RaftPeer.newBuilder(RatisConversions.createPeer(successor)).setPriority(1).build();
    setConfiguration(
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(voters)
            .setListenersInCurrentConf(listeners)
            .setServersInNewConf(
                voters.stream()
                    .map(voter -> voter.getId().equals(preferred.getId()) ? preferred : voter)
                    .toList())
            .setListenersInNewConf(listeners));
  }

  /** Closes the server on a thread of its own, so that messages still arrive meanwhile. */
  @Override
  public CompletionStage<?> stopNode() {
    expectClose();
    return CompletableFuture.runAsync(
        () -> JavaUtils.runAsUnchecked(server::close), task -> new Thread(task, "stop").start());
  }

  void expectClose() {
    stopRequest.complete(true);
    stateMachine.closeExpected = true;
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
    callServer(
            "submitClientRequestAsync(" + type.getTypeCase() + ")",
            () -> server.submitClientRequestAsync(request))
        .whenComplete(
            (reply, failure) -> {
              if (failure != null || !reply.isSuccess()) {
                callback.onFailure();
              } else if (type.is(TypeCase.READ)) {
                callback.onQueryResult(reply.getMessage().getContent().toByteArray());
              } else {
                callback.onSuccess(reply.getLogIndex() + 1);
              }
            });
  }

  /**
   * A {@code call} may block, and must not delay the delivery of messages. Calls keep their order.
   * A stop exempts its reply, because a real client's connection then fails.
   */
  private CompletableFuture<RaftClientReply> callServer(
      String name, CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> call) {
    CompletableFuture<RaftClientReply> outcome =
        CompletableFuture.supplyAsync(
                () -> JavaUtils.callAsUnchecked(call, CompletionException::new), requestExecutor)
            .thenCompose(reply -> reply);
    environment.getObserver().reportRequest(name, CompletableFuture.anyOf(outcome, stopRequest));
    return outcome;
  }
}
