package io.crashpoint.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.NodeStatus;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.node.KeyValueNode;
import io.crashpoint.server.node.LearnerRemover;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code /v1/status}, {@code /v1/voters} and {@code /v1/snapshot}. */
final class ClusterEndpoints {
  private static final String LEADERSHIP_CHECK_KEY = "voters";

  private final KeyValueNode node;
  private final AddressResolver addresses;
  private @Nullable CompletableFuture<Configuration> pendingChange;
  private NodeSet pendingVoters = NodeSet.EMPTY;

  ClusterEndpoints(KeyValueNode node, AddressResolver addresses) {
    this.node = node;
    this.addresses = addresses;
  }

  CompletableFuture<ApiResponse> getStatus() {
    return node.getRaftNode().getStatus().thenApply(this::describeStatus);
  }

  CompletableFuture<ApiResponse> takeSnapshot() {
    return node.getRaftNode()
        .takeSnapshot()
        .thenApply(
            snapshot ->
                ApiResponse.createJson(
                    200, ApiResponse.createObject().put("index", snapshot.index())));
  }

  /** Changes the voters to those in {@code body}, such as {@code A,B,D}. */
  CompletableFuture<ApiResponse> changeVoters(byte[] body) {
    String text = new String(body, StandardCharsets.UTF_8).replace("\uFEFF", "");
    NodeSet voters;
    try {
      voters = NodeNames.parseNames(List.of(text.split(",", -1)));
    } catch (IllegalArgumentException exception) {
      throw new ApiException(400, exception.getMessage() + "; expected a body such as A,B,D");
    }
    for (int voterId : voters.toArray()) {
      if (addresses.findAddress(voterId) == null) {
        throw new ApiException(
            400, "node " + NodeNames.formatName(voterId) + " has no address in cluster.json");
      }
    }
    return startOrJoinChange(voters)
        .thenApply(
            configuration ->
                ApiResponse.createJson(
                    200, addConfiguration(ApiResponse.createObject(), configuration)));
  }

  /** A catch-up can outlast a request, so a repeated request waits for the same change. */
  private synchronized CompletableFuture<Configuration> startOrJoinChange(NodeSet voters) {
    if (pendingChange != null && !pendingChange.isDone() && voters.equals(pendingVoters)) {
      // A deposed leader's pending result may be stale. A read succeeds only at the current leader.
      CompletableFuture<Configuration> joinedChange = pendingChange;
      return node.readKey(LEADERSHIP_CHECK_KEY).thenCompose(result -> joinedChange);
    }
    CompletableFuture<Configuration> change =
        node.getRaftNode().changeVoters(voters).thenCompose(this::removeLearners);
    if (pendingChange == null || pendingChange.isDone()) {
      pendingChange = change;
      pendingVoters = voters;
    }
    return change;
  }

  /** The voters have changed, so a failure is no error. {@link LearnerRemover} repeats it later. */
  private CompletableFuture<Configuration> removeLearners(Configuration configuration) {
    return LearnerRemover.removeLearners(node.getRaftNode(), configuration.learners())
        .handle(
            (result, failure) -> result instanceof Configuration newest ? newest : configuration);
  }

  private ApiResponse describeStatus(NodeStatus status) {
    ObjectNode json =
        ApiResponse.createObject()
            .put("cluster_id", node.getClusterId().toString())
            .put("node", NodeNames.formatName(status.nodeId()))
            .put("role", status.role().name().toLowerCase(Locale.ROOT))
            .put(
                "leader",
                status.leaderId() == RaftNode.NO_NODE
                    ? null
                    : NodeNames.formatName(status.leaderId()))
            .put("term", status.term())
            .put("last_index", status.lastIndex())
            .put("commit_index", status.commitIndex())
            .put("applied_index", status.appliedIndex())
            .put("snapshot_index", status.snapshotIndex())
            .put("catching_up", status.catchingUp())
            .put("storage_status", status.storageStatus().name().toLowerCase(Locale.ROOT))
            .put("recording", node.getRecorder().isRecording())
            .put("dropped_event_count", node.getRecorder().getDroppedEventCount());
    return ApiResponse.createJson(200, addConfiguration(json, status.configuration()));
  }

  private static ObjectNode addConfiguration(ObjectNode json, Configuration configuration) {
    NodeNames.formatNames(configuration.voters()).forEach(json.putArray("voters")::add);
    NodeNames.formatNames(configuration.outgoingVoters())
        .forEach(json.putArray("outgoing_voters")::add);
    NodeNames.formatNames(configuration.learners()).forEach(json.putArray("learners")::add);
    return json;
  }
}
