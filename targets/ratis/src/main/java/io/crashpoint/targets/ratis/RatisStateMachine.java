package io.crashpoint.targets.ratis;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Presents the checker's state machine to Ratis, with one snapshot file in Ratis's own snapshot
 * storage, and passes Ratis's notifications on as claims.
 */
final class RatisStateMachine extends BaseStateMachine {
  /**
   * Whether Ratis is told a new snapshot's digest. If not, it computes one as it sends the file.
   */
  static final String DIGEST_SETTING = "report_snapshot_digest";

  private static final int BUFFER_BYTES = 1 << 18;

  final NodeEnvironment environment;

  /** Whether a stop was requested, or a leader told this server that it is no member. */
  boolean closeExpected;

  private @Nullable RaftStorage raftStorage;
  private @Nullable SingleFileSnapshotInfo latestSnapshot;
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final CompletableFuture<RaftServer.Division> recoveredDivision =
      new CompletableFuture<>();
  private final Map<TermIndex, Configuration> configurations = new HashMap<>();

  RatisStateMachine(NodeEnvironment environment) {
    this.environment = environment;
  }

  void reportRecovered(RaftServer.Division division) throws IOException {
    environment
        .getObserver()
        .reportRecovered(RatisConversions.readState(division, environment.getStateMachine()));
    recoveredDivision.complete(division);
  }

  /** Ratis starts its threads before its start returns; they must not disturb the read-back. */
  RaftServer.Division waitForRecovery() {
    return recoveredDivision.join();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latestSnapshot == null ? storage.getLatestSnapshot() : latestSnapshot;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    this.raftStorage = raftStorage;
    storage.init(raftStorage);
    reinitialize();
  }

  @Override
  public synchronized void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  /** {@link #storage} caches its newest snapshot, and releases before 3.1 cannot reload it. */
  private void loadSnapshot() throws IOException {
    SimpleStateMachineStorage reloaded = new SimpleStateMachineStorage();
    reloaded.init(raftStorage);
    SingleFileSnapshotInfo snapshot = reloaded.getLatestSnapshot();
    if (snapshot != null) {
      latestSnapshot = snapshot;
      SnapshotSink sink = environment.getStateMachine().beginRestore();
      try (FileChannel channel = FileChannel.open(snapshot.getFile().getPath())) {
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, channel.size() + 1));
        while (channel.read(buffer.clear()) >= 0) {
          sink.writeBytes(buffer.flip());
        }
      }
      sink.finishRestore();
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
  }

  /** The file and its name are durable before Ratis may purge the log. */
  @Override
  public synchronized long takeSnapshot() throws IOException {
    waitForRecovery();
    TermIndex last = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
    Path temporaryFile = file.toPath().resolveSibling("snapshot.tmp");
    try (FileOutputStream stream = new FileOutputStream(temporaryFile.toFile())) {
      SnapshotSource source = environment.getStateMachine().captureSnapshot();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, source.getTotalBytes()));
      while (source.readBytes(buffer.clear()) >= 0) {
        stream.write(buffer.array(), 0, buffer.position());
      }
      stream.getFD().sync();
    }
    Files.move(temporaryFile, file.toPath(), StandardCopyOption.ATOMIC_MOVE);
    MD5Hash digest = MD5FileUtil.computeMd5ForFile(file);
    MD5FileUtil.saveMD5File(file, digest);
    try (FileChannel directory = FileChannel.open(file.getParentFile().toPath())) {
      directory.force(true);
    }
    boolean reportsDigest =
        Boolean.parseBoolean(environment.getSettings().library().get(DIGEST_SETTING));
    latestSnapshot =
        new SingleFileSnapshotInfo(
            new FileInfo(file.toPath(), reportsDigest ? digest : null),
            last.getTerm(),
            last.getIndex());
    return last.getIndex();
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    environment
        .getStateMachine()
        .applyCommand(
            entry.getIndex() + 1, entry.getStateMachineLogEntry().getLogData().toByteArray());
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public CompletableFuture<Message> query(Message request) {
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** An install also notifies, of a configuration that may be uncommitted. */
  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    configurations.put(
        TermIndex.valueOf(term, index), RatisConversions.convertConfiguration(configuration));
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    Configuration configuration = configurations.remove(TermIndex.valueOf(term, index));
    if (configuration != null) {
      environment
          .getObserver()
          .reportClaim(new Event.ConfigurationApplied(index + 1, configuration));
    }
    super.notifyTermIndexUpdated(term, index);
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    if (member.getPeerId().equals(leader)) {
      environment
          .getObserver()
          .reportClaim(new Event.BecameLeader(waitForRecovery().getInfo().getCurrentTerm()));
    }
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    environment.getObserver().reportClaim(new Event.SteppedDown());
  }

  /** The log accepts nothing more, and Ratis leaves it to the application to stop the server. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    environment.getObserver().reportFailure(cause);
  }

  /** Ratis closes a server that failed, and one that its newest configuration leaves out. */
  @Override
  public void close() {
    if (!closeExpected
        && waitForRecovery()
            .getRaftConf()
            .getCurrentPeers()
            .contains(RatisConversions.createPeer(environment.getNodeId()))) {
      environment.getObserver().reportFailure(new IOException("Ratis closed the server"));
    }
  }
}
