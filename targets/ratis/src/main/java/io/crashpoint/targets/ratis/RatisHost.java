package io.crashpoint.targets.ratis;

import io.crashpoint.target.GroupHost;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * One Ratis server with several groups, which Ratis itself adds, removes and finds on its disk. A
 * group that is created again has the id of the deleted one.
 */
final class RatisHost implements GroupHost {
  private static final Pattern GROUP_PATH =
      Pattern.compile("00000000-0000-0001-0000-(\\p{XDigit}{12})/.*");

  private final Environment environment;
  private final RaftServer server;
  private final ClientId clientId = ClientId.randomId();
  private final Executor managementExecutor = Executors.newSingleThreadExecutor();

  /** Has a group from the start of its division, and {@link #replicas} from the end of that. */
  private final Map<Integer, RatisStateMachine> stateMachines = new TreeMap<>();

  private final Map<Integer, RatisNode> replicas = new TreeMap<>();

  /** The environment of each group whose addition has begun. */
  private final Map<Integer, NodeEnvironment> addedGroups = new TreeMap<>();

  private long callCount;

  RatisHost(Environment environment) throws IOException {
    this.environment = environment;
    // A gRPC connection would carry several groups, but each simulated message belongs to one.
    server =
        RatisNode.createBuilder(environment.getNodeId(), this::findPeerCalls)
            .setProperties(
                RatisSettings.createProperties(
                    environment.getSettings(), environment.getDataDirectory()))
            .setStateMachineRegistry(this::createStateMachine)
            .build();
    server.start();
    for (RaftGroupId groupId : server.getGroupIds()) {
      finishStart(getGroupNumber(groupId));
    }
  }

  private static RaftGroupId createGroupId(int groupNumber) {
    return RaftGroupId.valueOf(new UUID(1, groupNumber));
  }

  private static int getGroupNumber(RaftGroupId groupId) {
    return (int) groupId.getUuid().getLeastSignificantBits();
  }

  /** Implements {@link ReplicaFiles}. Ratis names a group's directory after the group's id. */
  static int getFileOwner(String path) {
    Matcher matcher = GROUP_PATH.matcher(path);
    return matcher.matches() ? Integer.parseInt(matcher.group(1), 16) : ReplicaFiles.NO_OWNER;
  }

  private StateMachine createStateMachine(RaftGroupId groupId) {
    int groupNumber = getGroupNumber(groupId);
    NodeEnvironment added = addedGroups.remove(groupNumber);
    RatisStateMachine stateMachine =
        new RatisStateMachine(
            added != null
                ? added
                : JavaUtils.callAsUnchecked(() -> environment.openReplica(groupNumber)));
    stateMachines.put(groupNumber, stateMachine);
    return stateMachine;
  }

  private @Nullable PeerCalls findPeerCalls(RaftGroupId groupId) {
    RatisStateMachine stateMachine = stateMachines.get(getGroupNumber(groupId));
    return stateMachine == null ? null : stateMachine.peerCalls;
  }

  private void finishStart(int groupNumber) throws IOException {
    RaftGroupId groupId = createGroupId(groupNumber);
    RatisStateMachine stateMachine = Objects.requireNonNull(stateMachines.get(groupNumber));
    stateMachine.reportRecovered(server.getDivision(groupId));
    replicas.put(groupNumber, new RatisNode(server, groupId, stateMachine, null));
  }

  @Override
  public CompletionStage<?> createReplica(int groupNumber, boolean rejoining) {
    return submitRequest(
        () -> {
          if (!replicas.containsKey(groupNumber)) {
            NodeEnvironment replica = environment.openReplica(groupNumber);
            addedGroups.put(groupNumber, replica);
            RaftGroup group =
                RaftGroup.valueOf(
                    createGroupId(groupNumber), RatisNode.listInitialPeers(replica, rejoining));
            requireSuccess(
                server.groupManagement(
                    GroupManagementRequest.newAdd(
                        clientId, server.getId(), ++callCount, group, /* format= */ true)));
            finishStart(groupNumber);
          }
        });
  }

  @Override
  public CompletionStage<?> deleteReplica(int groupNumber) {
    return submitRequest(
        () -> {
          RatisNode replica = replicas.get(groupNumber);
          if (replica != null) {
            replica.expectClose();
            requireSuccess(
                server.groupManagement(
                    GroupManagementRequest.newRemove(
                        clientId,
                        server.getId(),
                        ++callCount,
                        createGroupId(groupNumber),
                        /* deleteDirectory= */ true,
                        /* renameDirectory= */ false)));
            replicas.remove(groupNumber);
            stateMachines.remove(groupNumber);
          }
        });
  }

  private static void requireSuccess(RaftClientReply reply) throws IOException {
    if (!reply.isSuccess()) {
      throw reply.getException();
    }
  }

  /** A request blocks, and must not delay the delivery of messages. */
  private CompletionStage<?> submitRequest(CheckedRunnable<IOException> request) {
    return CompletableFuture.runAsync(
        () -> JavaUtils.runAsUnchecked(request, CompletionException::new), managementExecutor);
  }

  @Override
  public @Nullable TargetNode findReplica(int groupNumber) {
    return replicas.get(groupNumber);
  }

  @Override
  public CompletionStage<?> stopHost() {
    return submitRequest(
        () -> {
          replicas.values().forEach(RatisNode::expectClose);
          server.close();
        });
  }
}
