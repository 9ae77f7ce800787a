package io.crashpoint.targets.ratis;

import io.crashpoint.target.KeyValueStateMachine;
import java.security.MessageDigest;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;

/** The requests that a test sends to a {@link RealFollower}, as its leader A in term 1. */
final class LeaderRequests {
  static final UUID GROUP = new UUID(1, 1);
  static final long INITIAL_VOTERS = 0b0111;
  static final long NEW_VOTERS = 0b1011;
  static final RaftRpcRequestProto HEADER =
      RaftRpcRequestProto.newBuilder()
          .setRequestorId(ByteString.copyFromUtf8("A"))
          .setReplyId(ByteString.copyFromUtf8("B"))
          .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(GROUP)))
          .build();

  private LeaderRequests() {}

  /** Returns one of three chunks of the snapshot. */
  static InstallSnapshotRequestProto createChunk(String transferId, int index) throws Exception {
    InstallSnapshotRequestProto.Builder request = createInstall().toBuilder();
    FileChunkProto.Builder chunk =
        request
            .getSnapshotChunkBuilder()
            .setRequestId(transferId)
            .setRequestIndex(index)
            .setDone(index == 2)
            .getFileChunksBuilder(0);
    int totalBytes = chunk.getData().size();
    int offset = index * totalBytes / 3;
    chunk
        .setOffset(offset)
        .setData(chunk.getData().substring(offset, (index + 1) * totalBytes / 3))
        .setDone(index == 2);
    return request.build();
  }

  static LogEntryProto createConfiguration(long term, long index, long voters) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(ProtoUtils.toRaftPeerProtos(RatisConversions.createPeers(voters))))
        .build();
  }

  static AppendEntriesRequestProto createAppend(long index) {
    return createAppend(index, 1);
  }

  static AppendEntriesRequestProto createAppend(long index, int entryCount) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(HEADER)
            .setLeaderTerm(1)
            .setLeaderCommit(-1);
    for (int offset = 0; offset < entryCount; offset++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setIndex(index + offset)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ClientId.valueOf(GROUP).toByteString())
                      .setLogData(ByteString.copyFromUtf8("command"))));
    }
    return (index == 0
            ? request
            : request.setPreviousLog(TermIndex.valueOf(1, index - 1).toProto()))
        .build();
  }

  static InstallSnapshotRequestProto createInstall() throws Exception {
    byte[] bytes =
        new KeyValueStateMachine(8192, event -> {}).captureSnapshot().readChunks(1 << 20).get(0);
    return InstallSnapshotRequestProto.newBuilder()
        .setServerRequest(HEADER)
        .setLeaderTerm(1)
        .setSnapshotChunk(
            InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                .setRequestId("1")
                .setTermIndex(TermIndex.valueOf(1, 9).toProto())
                .setDone(true)
                .addFileChunks(
                    FileChunkProto.newBuilder()
                        .setFilename("sm/snapshot.1_9")
                        .setData(ByteString.copyFrom(bytes))
                        .setFileDigest(
                            ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(bytes)))
                        .setDone(true)))
        .build();
  }
}
