package io.crashpoint.targets.kafka;

import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.raft.BatchReader;
import org.apache.kafka.raft.ExpirationService;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.NetworkChannel;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.raft.RaftClient;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.snapshot.SnapshotReader;
import org.apache.kafka.snapshot.Snapshots;

/** Node 1 as a {@link KafkaRaftClient} over a {@link RealLog}. A test plays all of its peers. */
final class RealClient implements NetworkChannel {
  final RealLog disk;
  KafkaRaftClient<byte[]> client;
  private final Deque<SentRequest> sentRequests = new ArrayDeque<>();
  private final StateMachine listener = new StateMachine();
  private int correlationId;

  private record SentRequest(
      RaftRequest.Outbound request, CompletableFuture<RaftResponse.Inbound> future) {}

  private static final class StateMachine implements RaftClient.Listener<byte[]> {
    @Override
    public void handleCommit(BatchReader<byte[]> reader) {}

    @Override
    public void handleLoadSnapshot(SnapshotReader<byte[]> reader) {}

    @Override
    public void handleLoadBootstrap(SnapshotReader<byte[]> reader) {}
  }

  /** Formats the node with {@code voters}, or as a spare if that is 0, and starts it. */
  RealClient(Path directory, long voters) throws IOException {
    disk = new RealLog(directory);
    if (voters != 0) {
      disk.saveSnapshot(Snapshots.BOOTSTRAP_SNAPSHOT_ID, voters);
    }
    restartClient();
  }

  void restartClient() throws IOException {
    disk.reopenLog();
    sentRequests.clear();
    client =
        new KafkaRaftClient<>(
            OptionalInt.of(1),
            Replicas.getDirectoryId(1),
            RecordCodec.SERDE,
            this,
            disk.log,
            disk.time,
            new ExpirationService() {
              @Override
              public <T> CompletableFuture<T> failAfter(long timeoutMillis) {
                return new CompletableFuture<>();
              }
            },
            new LogContext(),
            true,
            Replicas.CLUSTER_ID,
            List.of(Replicas.createAddress("A")),
            Replicas.getEndpoints(1),
            Replicas.KRAFT_VERSIONS,
            new QuorumConfig(new AbstractConfig(QuorumConfig.CONFIG_DEF, Map.of())));
    client.initialize(
        Map.of(),
        new FileQuorumStateStore(disk.directory.resolve("quorum-state").toFile()),
        new Metrics(),
        ignored -> {});
    pollClient();
  }

  /** Handles a queued message, and sends the requests that follow from it. */
  void pollClient() {
    for (int count = 0; count < 4; count++) {
      // Registering wakes the client, so that the poll does not block.
      client.register(listener);
      client.poll();
    }
  }

  CompletionStage<RaftResponse.Outbound> receiveRequest(ApiMessage data) {
    var response =
        client.handle(
            new RaftRequest.Inbound(
                Replicas.LISTENER,
                0,
                data.highestSupportedVersion(),
                data,
                disk.time.milliseconds()));
    pollClient();
    return response;
  }

  /** Returns the last request that the client sent. */
  ApiMessage getLastRequest() {
    return sentRequests.getLast().request.data();
  }

  /** Answers the last request of the type of {@code response} that went to {@code peer}. */
  void receiveResponse(int peer, ApiMessage response) {
    SentRequest sent =
        sentRequests.stream()
            .filter(candidate -> candidate.request.data().apiKey() == response.apiKey())
            .filter(
                candidate ->
                    candidate.request.destination().host().equals(NodeSet.formatNode(peer)))
            .reduce((earlier, later) -> later)
            .orElseThrow();
    sent.future.complete(
        new RaftResponse.Inbound(
            sent.request.correlationId(), response, sent.request.destination()));
    pollClient();
  }

  @Override
  public CompletionStage<RaftResponse.Inbound> send(RaftRequest.Outbound request) {
    sentRequests.add(new SentRequest(request, new CompletableFuture<>()));
    return sentRequests.getLast().future;
  }

  @Override
  public int newCorrelationId() {
    return correlationId++;
  }

  @Override
  public ListenerName listenerName() {
    return Replicas.LISTENER;
  }

  @Override
  public void close() {}
}
