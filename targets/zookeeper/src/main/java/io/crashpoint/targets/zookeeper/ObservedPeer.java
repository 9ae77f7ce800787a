package io.crashpoint.targets.zookeeper;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import javax.security.sasl.SaslException;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/** ZooKeeper's peer, which also reports its recovery, roles, installs and voters. */
final class ObservedPeer extends QuorumPeer {
  private final NodeEnvironment environment;
  private final NodeObserver nodeObserver;
  private final Consumer<@Nullable ZooKeeperServer> serverListener;
  private @Nullable SnapshotMetadata pendingInstall;
  private boolean installSaved;
  private boolean recovered;
  private boolean leading;

  /**
   * {@code serverListener} gets the server of each role once it is in sync, and null at its end.
   */
  ObservedPeer(NodeEnvironment environment, Consumer<@Nullable ZooKeeperServer> serverListener)
      throws SaslException {
    this.environment = environment;
    this.serverListener = serverListener;
    nodeObserver = environment.getObserver();
  }

  @Override
  public void setZKDatabase(ZKDatabase unobserved) {
    ZKDatabase database =
        new ZKDatabase(getTxnFactory()) {
          @Override
          public void deserializeSnapshot(InputArchive archive) throws IOException {
            super.deserializeSnapshot(archive);
            reportInstall(Znodes.readCommands(this));
          }

          @Override
          public boolean truncateLog(long zxid) throws IOException {
            nodeObserver.reportClaim(new Event.LogTruncated(zxid + 1));
            return super.truncateLog(zxid);
          }
        };
    // The properties refuse the values at which a short run uses each way to catch up.
    NodeSettings settings = environment.getSettings();
    database.commitLogCount = settings.getLibraryInteger("commit_log_count", 1);
    database.setSnapshotSizeFactor(settings.isLibraryEnabled("sync_from_log_files") ? 100 : -1);
    super.setZKDatabase(database);
  }

  /** The empty snapshot with which a new cluster starts does not count. */
  private void reportInstall(List<LogEntry> commands) {
    if (!commands.isEmpty()) {
      LogEntry last = commands.get(commands.size() - 1);
      pendingInstall =
          new SnapshotMetadata(
              last.index(), last.term(), Znodes.convertVoters(getQuorumVerifier()));
      installSaved = false;
      nodeObserver.reportClaim(new Event.InstallStarted(pendingInstall));
    }
  }

  /** The first election follows the recovery, and precedes any contact with a peer. */
  @Override
  public synchronized void startLeaderElection() {
    if (!recovered) {
      recovered = true;
      nodeObserver.reportRecovered(readRecoveredState());
    }
    super.startLeaderElection();
  }

  /** A snapshot or a replay may include uncommitted transactions, so none counts as applied. */
  private RecoveredState readRecoveredState() {
    long lastZxid = getZkDb().getDataTreeLastProcessedZxid();
    long epoch = ZxidUtils.getEpochFromZxid(lastZxid);
    long active = Znodes.convertVoters(getQuorumVerifier()).voters();
    // A power loss can bring back an older proposal, which elections ignore.
    boolean pending = getLastSeenQuorumVerifier().getVersion() > getQuorumVerifier().getVersion();
    long proposed = pending ? Znodes.convertVoters(getLastSeenQuorumVerifier()).voters() : active;
    return new RecoveredState(
        epoch,
        NodeSet.NO_NODE,
        /* snapshot= */ null,
        /* logStartIndex= */ 1,
        Znodes.readCommands(getZkDb()),
        lastZxid,
        epoch,
        /* commitIndex= */ 0,
        new Configuration(proposed, proposed == active ? 0 : active, 0),
        StateDigest.EMPTY);
  }

  /** A follower stores the new epoch after its leader's snapshot. */
  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    super.setCurrentEpoch(epoch);
    installSaved = true;
  }

  @Override
  public void setZooKeeperServer(@Nullable ZooKeeperServer server) {
    super.setZooKeeperServer(server);
    if (pendingInstall != null && (server != null || installSaved)) {
      nodeObserver.reportClaim(new Event.InstallFinished(pendingInstall, pendingInstall.index()));
    }
    pendingInstall = null;
    if (leading != (server != null && leader != null)) {
      leading = !leading;
      nodeObserver.reportClaim(
          leading ? new Event.BecameLeader(leader.getEpoch()) : new Event.SteppedDown());
    }
    serverListener.accept(server);
  }

  /** A version is the zxid of its change. The first leader gives the first voters counter 0. */
  @Override
  public QuorumVerifier setQuorumVerifier(QuorumVerifier verifier, boolean writeToDisk) {
    if (!recovered) {
      return super.setQuorumVerifier(addSelfIfAbsent(verifier), writeToDisk);
    }
    long version = verifier.getVersion();
    if (version > getQuorumVerifier().getVersion() && ZxidUtils.getCounterFromZxid(version) != 0) {
      nodeObserver.reportClaim(
          new Event.ConfigurationApplied(version, Znodes.convertVoters(verifier)));
    }
    return super.setQuorumVerifier(verifier, writeToDisk);
  }

  /**
   * A server refuses to start from a configuration without it. This stands for the operator, who
   * lists a removed or joining server as an observer in its own file.
   */
  private QuorumVerifier addSelfIfAbsent(QuorumVerifier verifier) {
    if (verifier.getAllMembers().containsKey(environment.getNodeId() + 1L)) {
      return verifier;
    }
    long self = NodeSet.createSingleton(environment.getNodeId());
    try {
      Properties servers = new Properties();
      servers.load(
          new StringReader(
              verifier + "\n" + ZooKeeperTarget.formatServers(self, "observer").get(0)));
      return new QuorumMaj(servers);
    } catch (IOException | ConfigException exception) {
      throw new IllegalStateException("cannot add this server to " + verifier, exception);
    }
  }
}
