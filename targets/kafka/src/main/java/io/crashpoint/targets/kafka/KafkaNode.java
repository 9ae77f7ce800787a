package io.crashpoint.targets.kafka;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AddRaftVoterResponseData;
import org.apache.kafka.common.message.RemoveRaftVoterResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.QuorumStateStore;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.raft.VoterSet;
import org.apache.kafka.raft.internals.KRaftControlRecordStateMachine;
import org.apache.kafka.raft.internals.KafkaRaftLog;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.snapshot.RawSnapshotReader;
import org.apache.kafka.snapshot.RecordsSnapshotReader;
import org.jspecify.annotations.Nullable;

/** One incarnation of a controller: a {@link KafkaRaftClient} over its real log and vote file. */
final class KafkaNode implements TargetNode {
  private final GrowingBufferPool bufferPool = new GrowingBufferPool();
  private final NodeEnvironment environment;
  private final int nodeId;
  private final ObservedLog log;
  private final EventLoop eventLoop;
  private final SimulatedNetwork network;
  private final KafkaRaftClient<byte[]> client;
  private final StateMachineListener listener;
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();

  /** Null until recovery has finished. */
  private @Nullable Internals internals;

  private VoterSet voters = VoterSet.empty();
  private boolean leading;

  private record Internals(QuorumState quorum, KRaftControlRecordStateMachine partitionState) {}

  KafkaNode(NodeEnvironment environment) throws IOException {
    this.environment = environment;
    nodeId = environment.getNodeId();
    File logDirectory = KafkaSettings.getLogDirectory(environment).toFile();
    Configuration staticVoters =
        environment.getSettings().isLibraryEnabled(KafkaSettings.STATIC_QUORUM)
            ? environment.getInitialConfiguration()
            : Configuration.EMPTY;
    log =
        new ObservedLog(
            KafkaRaftLog.createLog(
                KafkaSettings.PARTITION,
                Uuid.METADATA_TOPIC_ID,
                logDirectory,
                Time.SYSTEM,
                new LogScheduler(environment.createBackgroundExecutor("log-scheduler")),
                KafkaSettings.createLogConfig(environment.getSettings()),
                nodeId),
            this::reportClaim,
            staticVoters);
    eventLoop = new EventLoop(environment, this::pollClient);
    network =
        new SimulatedNetwork(
            environment, KafkaSettings.loadBootstrapServers(environment), this::reportStateChanges);
    client = createClient();
    listener = new StateMachineListener(environment, client, log, bufferPool);
    QuorumStateStore store =
        new FileQuorumStateStore(new File(logDirectory, FileQuorumStateStore.DEFAULT_FILE_NAME)) {
          @Override
          public void writeElectionState(ElectionState election, KRaftVersion version) {
            super.writeElectionState(election, version);
            onElectionStateSaved(election);
          }
        };
    Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
    for (int voter : NodeSet.toArray(staticVoters.voters())) {
      addresses.put(voter, Replicas.createAddress(NodeSet.formatNode(voter)));
    }
    client.initialize(addresses, store, new Metrics(), ignoredStaticVoters -> {});
    client.register(listener);
  }

  /** Only the package-private constructor accepts a message queue. */
  @SuppressWarnings("unchecked")
  private KafkaRaftClient<byte[]> createClient() {
    Constructor<?> constructor =
        Collections.max(
            Arrays.asList(KafkaRaftClient.class.getDeclaredConstructors()),
            Comparator.comparingInt(Constructor::getParameterCount));
    constructor.setAccessible(true);
    NodeSettings settings = environment.getSettings();
    try {
      return (KafkaRaftClient<byte[]>)
          constructor.newInstance(
              OptionalInt.of(nodeId),
              Replicas.getDirectoryId(nodeId),
              RecordCodec.SERDE,
              network,
              eventLoop,
              log,
              bufferPool,
              Time.SYSTEM,
              eventLoop,
              Math.toIntExact(settings.heartbeatIntervalMillis()),
              /* canBecomeVoter */ true,
              Replicas.CLUSTER_ID,
              List.of(Replicas.createAddress("bootstrap")),
              Replicas.getEndpoints(nodeId),
              Replicas.KRAFT_VERSIONS,
              new LogContext(),
              environment.getRandom(),
              KafkaSettings.createQuorumConfig(settings));
    } catch (ReflectiveOperationException | IllegalArgumentException exception) {
      throw new LinkageError("cannot construct KafkaRaftClient", exception);
    }
  }

  /** The client saves its initial state as the last step of recovery, before it acts on it. */
  private void onElectionStateSaved(ElectionState election) {
    // A leader's saved state names it as the leader and omits its vote for itself.
    int votedFor =
        election
            .optionalVotedKey()
            .map(ReplicaKey::id)
            .orElse(election.isLeader(nodeId) ? nodeId : NodeSet.NO_NODE);
    if (internals == null) {
      reportRecovered(election.epoch(), votedFor);
    } else {
      reportClaim(new Event.VoteDurable(election.epoch(), votedFor));
    }
  }

  private void reportRecovered(int epoch, int votedFor) {
    internals =
        new Internals(
            (QuorumState) KafkaSettings.readPrivateField(KafkaRaftClient.class, "quorum", client),
            (KRaftControlRecordStateMachine)
                KafkaSettings.readPrivateField(KafkaRaftClient.class, "partitionState", client));
    voters = internals.partitionState.lastVoterSet();
    Optional<RawSnapshotReader> snapshot =
        log.latestSnapshot().filter(reader -> reader.snapshotId().offset() > 0);
    // The client would hand this snapshot to the listener only after it has learned a commit.
    snapshot.ifPresent(
        reader ->
            listener.loadSnapshot(
                RecordsSnapshotReader.of(
                    reader,
                    RecordCodec.SERDE,
                    BufferSupplier.create(),
                    KafkaRaftClient.MAX_BATCH_SIZE_BYTES,
                    true,
                    new LogContext())));
    environment
        .getObserver()
        .reportRecovered(
            new RecoveredState(
                epoch,
                votedFor,
                snapshot.map(reader -> log.readSnapshotMetadata(reader.snapshotId())).orElse(null),
                log.startOffset() + 1,
                log.readEntries(),
                log.endOffset().offset(),
                log.lastFetchedEpoch(),
                log.getCommitIndex(),
                Replicas.toConfiguration(voters),
                environment.getStateMachine().getDigest()));
  }

  private void pollClient() {
    client.poll();
    reportStateChanges();
  }

  private void reportClaim(Event.Claim claim) {
    reportStateChanges();
    leading |= claim instanceof Event.BecameLeader;
    environment.getObserver().reportClaim(claim);
  }

  /** Reports the changes for which the client has no callback. */
  private void reportStateChanges() {
    Internals state = Objects.requireNonNull(internals);
    if (leading && !state.quorum.isLeader()) {
      leading = false;
      environment.getObserver().reportClaim(new Event.SteppedDown());
    }
    VoterSet lastVoters = state.partitionState.lastVoterSet();
    if (!lastVoters.equals(voters)) {
      environment
          .getObserver()
          .reportClaim(new Event.ConfigurationChanged(Replicas.toConfiguration(lastVoters)));
    }
    voters = lastVoters;
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    eventLoop.runAndPoll(() -> network.receiveMessage(sender, payload, client));
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    if (leading) {
      eventLoop.runAndPoll(
          () -> listener.proposeCommand(client.leaderAndEpoch().epoch(), command, callback));
    } else {
      callback.onFailure();
    }
  }

  /** KRaft has no linearizable reads. */
  @Override
  public void requestRead(OperationCallback callback) {
    callback.onFailure();
  }

  /** Adds one missing voter, or else removes one surplus voter. */
  @Override
  public void changeVoters(long targetVoters) {
    long currentVoters = Replicas.toConfiguration(voters).voters();
    if (!leading || currentVoters == targetVoters) {
      return;
    }
    long missing = targetVoters & ~currentVoters;
    int node = Long.numberOfTrailingZeros(missing != 0 ? missing : currentVoters & ~targetVoters);
    int timeoutMillis = Math.toIntExact(environment.getSettings().electionTimeoutMillis());
    submitRequest(
        currentVoters ^ NodeSet.createSingleton(node),
        missing != 0 ? "AddRaftVoter" : "RemoveRaftVoter",
        missing != 0
            ? RaftUtil.addVoterRequest(
                Replicas.CLUSTER_ID,
                timeoutMillis,
                Replicas.getKey(node),
                Replicas.getEndpoints(node),
                true)
            : RaftUtil.removeVoterRequest(Replicas.CLUSTER_ID, Replicas.getKey(node)));
  }

  /**
   * A stop exempts the response to {@code request}, because a real client's connection then fails.
   */
  private void submitRequest(long nextVoters, String name, ApiMessage request) {
    CompletableFuture<?> response =
        network
            .submitRequest(client, request)
            .thenAccept(
                reply -> {
                  if (isVoterChangeDone(
                      reply.data())) { // The claim of the commit follows the poll that answers the
                    // request.
                    environment
                        .getProtocolExecutor()
                        .execute(() -> environment.getObserver().reportVoterChange(nextVoters));
                  }
                })
            .toCompletableFuture();
    environment.getObserver().reportRequest(name, CompletableFuture.anyOf(response, stopRequest));
  }

  private static boolean isVoterChangeDone(ApiMessage reply) {
    return (reply instanceof AddRaftVoterResponseData added && added.errorCode() == 0)
        || (reply instanceof RemoveRaftVoterResponseData removed && removed.errorCode() == 0);
  }

  @Override
  public void requestSnapshot() {
    listener.requestSnapshot();
  }

  /** A leader can only resign; it prefers the successor with the longest log. */
  @Override
  public void transferLeadership(int successor) {
    if (leading) {
      client.resign(client.leaderAndEpoch().epoch());
    }
  }

  /** Shuts the client down and closes it and the log, as {@code KafkaRaftManager} does. */
  @Override
  public CompletionStage<?> stopNode() {
    stopRequest.complete(true);
    int timeoutMillis = Math.toIntExact(2 * environment.getSettings().electionTimeoutMillis());
    CompletionStage<Void> shutdown = client.shutdown(timeoutMillis);
    // The driver only logs a shutdown that times out.
    return shutdown
        .exceptionally(timeout -> null)
        .thenRunAsync(
            () -> {
              client.close();
              log.close();
            },
            environment.getProtocolExecutor());
  }
}
