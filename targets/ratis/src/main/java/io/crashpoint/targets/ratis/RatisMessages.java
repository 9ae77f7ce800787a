package io.crashpoint.targets.ratis;

import io.crashpoint.targets.ratis.grpc.GrpcEndpoint;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;

/** Decodes the protocol meaning of Ratis's requests and replies. */
final class RatisMessages implements GrpcEndpoint.CallObserver {
  private final RatisStateMachine stateMachine;

  RatisMessages(RatisStateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  @Override
  public void waitForRecovery() {
    stateMachine.waitForRecovery();
  }

  @Override
  public void observeReply(Object reply) {
    stateMachine.closeExpected |=
        reply instanceof RequestVoteReplyProto vote && vote.getShouldShutdown();
  }

  @Override
  public Message decodeRequest(Object request) {
    if (request instanceof AppendEntriesRequestProto append) {
      int entryCount = append.getEntriesCount();
      return entryCount == 0
          ? new Message(Kind.HEARTBEAT, append.getLeaderTerm(), 0, 0, false)
          : new Message(
              Kind.APPEND_REQUEST,
              append.getLeaderTerm(),
              append.getEntries(entryCount - 1).getIndex() + 1,
              append.getEntries(entryCount - 1).getTerm(),
              false);
    } else if (request instanceof RequestVoteRequestProto vote) {
      TermIndexProto last = vote.getCandidateLastEntry();
      return new Message(
          vote.getPreVote() ? Kind.PRE_VOTE_REQUEST : Kind.VOTE_REQUEST,
          vote.getCandidateTerm(),
          last.getTerm() == 0 ? 0 : last.getIndex() + 1,
          last.getTerm(),
          false);
    } else if (request instanceof InstallSnapshotRequestProto install
        && install.hasSnapshotChunk()) {
      TermIndexProto last = install.getSnapshotChunk().getTermIndex();
      return new Message(
          Kind.SNAPSHOT_CHUNK, install.getLeaderTerm(), last.getIndex() + 1, last.getTerm(), false);
    }
    return new Message(Kind.OTHER, 0, 0, 0, false);
  }

  /** Only an append is answered after a later request, and its reply needs no request. */
  @Override
  public Message decodeReply(Object request, Object reply) {
    Message sent = decodeRequest(request);
    if (reply instanceof AppendEntriesReplyProto append) {
      return new Message(
          append.getIsHearbeat() ? Kind.HEARTBEAT_RESPONSE : Kind.APPEND_RESPONSE,
          append.getTerm(),
          append.getMatchIndex() + 1,
          0,
          append.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS);
    } else if (reply instanceof RequestVoteReplyProto vote) {
      return new Message(
          sent.kind() == Kind.VOTE_REQUEST ? Kind.VOTE_RESPONSE : Kind.PRE_VOTE_RESPONSE,
          vote.getTerm(),
          0,
          0,
          vote.getServerReply().getSuccess());
    } else if (reply instanceof InstallSnapshotReplyProto install) {
      if (install.getResult() == InstallSnapshotResult.SNAPSHOT_INSTALLED) {
        return new Message(
            Kind.SNAPSHOT_RESPONSE, install.getTerm(), install.getSnapshotIndex() + 1, 0, true);
      }
      return new Message(
          Kind.SNAPSHOT_RESPONSE,
          install.getTerm(),
          sent.index(),
          sent.logTerm(),
          install.getResult() == InstallSnapshotResult.SUCCESS
              && ((InstallSnapshotRequestProto) request).getSnapshotChunk().getDone());
    } else if (reply instanceof SnapshotDownload.Chunk) {
      SnapshotDownload.Listing snapshot = ((SnapshotDownload.ChunkRequest) request).snapshot();
      return new Message(
          Kind.SNAPSHOT_CHUNK, snapshot.leaderTerm(), snapshot.index() + 1, snapshot.term(), false);
    }
    return new Message(Kind.OTHER, 0, 0, 0, false);
  }
}
