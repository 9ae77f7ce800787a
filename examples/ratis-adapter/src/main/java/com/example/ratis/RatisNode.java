package com.example.ratis;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.UUID;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** One Ratis server. Ratis counts log indexes from 0, and Crashpoint from 1. */
public record RatisNode(NodeEnvironment environment, RaftServer server) implements TargetNode {
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

  /** The entry point that {@code META-INF/services} names. */
  public static final class RatisTarget implements Target {
    @Override
    public ProtocolProfile getProtocolProfile() {
      return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.STATE_MACHINE);
    }

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      var parameters = new Parameters();
      parameters.put("environment", environment, NodeEnvironment.class);
      var peers = new ArrayList<RaftPeer>();
      for (int voter : NodeSet.toArray(environment.getInitialConfiguration().voters())) {
        peers.add(RaftPeer.newBuilder().setId(NodeSet.formatNode(voter)).build());
      }
      var builder = RaftServer.newBuilder().setGroup(RaftGroup.valueOf(GROUP, peers));
      builder.setServerId(RaftPeerId.valueOf(NodeSet.formatNode(environment.getNodeId())));
      builder.setStateMachine(new RatisStateMachine(environment.getStateMachine()));
      builder.setProperties(createProperties(environment)).setParameters(parameters);
      var node = new RatisNode(environment, builder.setOption(StartupOption.RECOVER).build());
      node.server.start();
      environment.getObserver().reportRecovered(node.readRecoveredState());
      return node;
    }
  }

  private static RaftProperties createProperties(NodeEnvironment environment) {
    var settings = environment.getSettings();
    int interval = settings.snapshotIntervalEntries();
    int chunkBytes = settings.snapshotChunkBytes();
    var properties = new RaftProperties();
    properties.set("raft.rpc.type", RatisTransport.class.getName());
    properties.set("raft.server.storage.dir", environment.getDataDirectory().toString());
    properties.set("raft.server.rpc.timeout.min", settings.electionTimeoutMillis() + "ms");
    properties.set("raft.server.rpc.timeout.max", 2 * settings.electionTimeoutMillis() + "ms");
    properties.setInt("raft.server.log.appender.snapshot.chunk.size.max", chunkBytes);
    properties.setBoolean("raft.server.snapshot.auto.trigger.enabled", interval > 0);
    properties.setInt("raft.server.snapshot.auto.trigger.threshold", interval);
    // Short runs must compact the log, and every start allocates the buffers.
    properties.set("raft.server.log.purge.upto.snapshot.index", "true");
    properties.set("raft.server.log.purge.gap", "1");
    properties.set("raft.server.log.segment.size.max", "4KB");
    properties.set("raft.server.log.appender.buffer.byte-limit", "32KB");
    properties.set("raft.server.log.write.buffer.size", "64KB");
    return properties;
  }

  private RecoveredState readRecoveredState() throws IOException {
    var log = server.getDivision(GROUP).getRaftLog();
    var snapshot = server.getDivision(GROUP).getStateMachine().getLatestSnapshot();
    long snapshotIndex = snapshot == null ? 0 : snapshot.getIndex() + 1;
    long snapshotTerm = snapshot == null ? 0 : snapshot.getTerm();
    var entries = new ArrayList<LogEntry>();
    for (long index = snapshotIndex; index < log.getNextIndex(); index++) {
      var entry = log.get(index);
      if (entry != null) { // A hole is reported as it is.
        byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
        long commandHash = entry.hasStateMachineLogEntry() ? Digests.hashCommand(command) : 0;
        entries.add(new LogEntry(index + 1, entry.getTerm(), commandHash, null));
      }
    }
    var voters = environment.getInitialConfiguration();
    return new RecoveredState(
        log.loadMetadata().getTerm(),
        NodeSet.NO_NODE, // No rule reads the vote below claim level MESSAGES.
        snapshot == null ? null : new SnapshotMetadata(snapshotIndex, snapshotTerm, voters),
        snapshotIndex + 1,
        entries,
        log.getNextIndex(),
        entries.isEmpty() ? snapshotTerm : entries.get(entries.size() - 1).term(),
        log.getLastCommittedIndex() + 1,
        voters,
        environment.getStateMachine().getDigest());
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    new Thread(() -> RatisTransport.handleMessage(environment, server, sender, payload)).start();
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    var request = RaftClientRequest.newBuilder().setType(RaftClientRequest.writeRequestType());
    request.setClientId(ClientId.randomId()).setServerId(server.getId()).setGroupId(GROUP);
    request.setMessage(Message.valueOf(ByteString.copyFrom(command)));
    try {
      var future = server.submitClientRequestAsync(request.build());
      future.whenComplete(
          (reply, error) -> {
            if (error == null && reply.isSuccess()) {
              callback.onSuccess(reply.getLogIndex() + 1);
            } else {
              callback.onFailure();
            }
          });
    } catch (IOException e) {
      callback.onFailure();
    }
  }

  @Override
  public void requestSnapshot() {
    server.snapshotManagementAsync(
        SnapshotManagementRequest.newCreate(ClientId.randomId(), server.getId(), GROUP, 0, 900, 1));
  }
}
