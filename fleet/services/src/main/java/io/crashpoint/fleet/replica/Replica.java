package io.crashpoint.fleet.replica;

import io.crashpoint.fleet.coordinator.BackgroundLoop;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.coordinator.Replication;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Tls;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.Scheduler;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.replica.Leadership;
import io.crashpoint.ledger.replica.Membership;
import io.crashpoint.ledger.replica.ReplicatedDatabase;
import io.crashpoint.transport.NodeAddress;
import io.crashpoint.transport.NodeListener;
import io.crashpoint.transport.PeerConnections;
import io.crashpoint.transport.PeerReceiver;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's replica with its network. Every coordinator keeps its own workers, and sends
 * their requests to the leader in batches. So a change of the leader moves no connection of a
 * worker.
 */
public final class Replica implements Replication {
  /** Covers an election. After it, the workers try a coordinator that may still reach a leader. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long CONNECT_INTERVAL_MILLIS = 100;
  private static final long CONTACT_INTERVAL_MILLIS = 250;
  private static final long FILE_SYNC_INTERVAL_MILLIS = 2_000;
  private static final long STANDBY_INTERVAL_MILLIS = 5_000;
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private final int memberId;
  private final CoordinatorSettings settings;
  private final String checkerId;
  private final AccessToken peerToken;
  private final PeerClient peers;
  private final PeerContacts contacts;
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          2, new DefaultThreadFactory("raft-network", true), NioIoHandler.newFactory());
  private final ReplicatedDatabase database;
  private final Ledger ledger;
  private volatile boolean migrated;
  private volatile @Nullable Thread cycleThread;

  /**
   * Starts the replica {@code memberId} of {@code config}, which runs until the process ends.
   *
   * @param secretDirectory holds the peer token and the certificates
   * @param stateDirectory the replica's own; an empty one counts as a lost disk
   */
  public Replica(
      ReplicaConfig config,
      int memberId,
      Path secretDirectory,
      Path stateDirectory,
      CoordinatorSettings settings,
      String checkerId)
      throws IOException {
    this.memberId = memberId;
    this.settings = settings;
    this.checkerId = checkerId;
    Membership membership = new Membership(config.clusterId(), memberId, config.replicas().size());
    contacts = new PeerContacts(membership, System::nanoTime);
    boolean https = settings.tls() != null;
    List<URI> urls = config.replicas().stream().map(member -> member.formatUrl(https)).toList();
    urls.forEach(CoordinatorClient::checkUrl);
    peerToken = AccessToken.readFile(secretDirectory.resolve(ReplicaConfig.PEER_TOKEN_FILE));
    peers =
        new PeerClient(
            membership,
            urls,
            peerToken,
            checkerId,
            CoordinatorClient.createHttpClient(
                https ? secretDirectory.resolve(CoordinatorSettings.CERTIFICATE_FILE) : null));
    SSLContext tls =
        Tls.createPeerContext(
            secretDirectory.resolve(ReplicaConfig.PEER_CERTIFICATE_FILE),
            secretDirectory.resolve(ReplicaConfig.PEER_KEY_FILE));
    Map<Integer, NodeAddress> addresses = new HashMap<>();
    for (ReplicaConfig.Member member : config.replicas()) {
      addresses.put(addresses.size(), new NodeAddress(member.host(), member.raftPort()));
    }
    PeerConnections connections =
        new PeerConnections(
            memberId, peerToken, () -> addresses, tls, eventLoops, MAX_QUEUED_BYTES);
    database =
        new ReplicatedDatabase(
            membership, stateDirectory, message -> connections.sendMessage(0, message), peers);
    ledger = Ledger.wrapDatabase(database);
    NodeListener.bindPort(
        new InetSocketAddress(settings.host(), config.replicas().get(memberId).raftPort()),
        eventLoops,
        tls,
        (pipeline, onAdmitted) ->
            PeerReceiver.addHandlers(
                pipeline,
                memberId,
                peerToken,
                (messageId, message, byteCount) -> database.receiveMessage(message),
                proofs -> onAdmitted.run()),
        (pipeline, onAdmitted) -> {
          throw new IllegalArgumentException("the Raft port serves no HTTP");
        });
    new BackgroundLoop("raft-connect", CONNECT_INTERVAL_MILLIS, connections::connectToPeers);
    new BackgroundLoop(
        "peer-standby", STANDBY_INTERVAL_MILLIS, () -> peers.refreshConnections(contacts));
    new BackgroundLoop(
        "peer-contacts",
        CONTACT_INTERVAL_MILLIS,
        () -> database.reportStall(contacts.measureSilenceMillis(database.getLeadership())));
    new BackgroundLoop("files", FILE_SYNC_INTERVAL_MILLIS, database::synchronizeFiles);
  }

  public Ledger getLedger() {
    return ledger;
  }

  /** See {@link ReplicatedDatabase#getFailure}. */
  public CompletableFuture<Throwable> getFailure() {
    return database.getFailure();
  }

  @Override
  public boolean runsTransactions() {
    return database.getLeadership().leaderId() == memberId;
  }

  @Override
  public boolean isReady() {
    return database.isReady();
  }

  /** A batch may be repeated: the scheduler ignores a request that it has recorded. */
  @Override
  public Scheduler.Cycle runCycle(Scheduler scheduler, Scheduler.Batch batch)
      throws InterruptedException {
    cycleThread = Thread.currentThread();
    long startNanos = System.nanoTime();
    while (true) {
      Leadership leadership = database.getLeadership();
      try {
        if (leadership.leaderId() < 0) {
          throw new IOException("no leader is known");
        }
        return leadership.leaderId() == memberId
            ? runLocalCycle(scheduler, batch)
            : peers.forwardBatch(leadership, batch);
      } catch (IOException | LedgerException exception) {
        if (System.nanoTime() - startNanos > LEADER_TIMEOUT.toNanos()) {
          throw exception instanceof LedgerException failure
              ? failure
              : new LedgerException("replica " + memberId, exception);
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  @Override
  public long getCycleProgress() {
    Thread thread = cycleThread;
    return thread == null ? 0 : database.getQueueProgress(thread);
  }

  private Scheduler.Cycle runLocalCycle(Scheduler scheduler, Scheduler.Batch batch) {
    if (!migrated) {
      ledger.migrateSchema();
      migrated = true;
    }
    return scheduler.runCycle(batch);
  }

  @Override
  public void addRoutes(JavalinConfig config, Scheduler scheduler) {
    config.routes.before(new LeaderProxy(database, peers, settings));
    new PeerRoutes(database, peerToken, contacts)
        .addRoutes(config, checkerId, batch -> runLocalCycle(scheduler, batch));
  }

  /** A follower forwards the request instead. */
  @Override
  public void sendBackup(Context context) throws IOException {
    database.writeBackup(context.res().getOutputStream());
  }
}
