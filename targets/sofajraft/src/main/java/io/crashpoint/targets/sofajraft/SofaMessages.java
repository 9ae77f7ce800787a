package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;

/** Decodes the protocol meaning of SOFAJRaft's requests and replies. */
final class SofaMessages {
  private static final Message OTHER = new Message(Kind.OTHER, 0, 0, 0, false);

  private SofaMessages() {}

  static Message decodeRequest(Object request) {
    if (request instanceof AppendEntriesRequest append) {
      int entryCount = append.getEntriesCount();
      return entryCount == 0
          ? new Message(Kind.HEARTBEAT, append.getTerm(), 0, 0, false)
          : new Message(
              Kind.APPEND_REQUEST,
              append.getTerm(),
              append.getPrevLogIndex() + entryCount,
              append.getEntries(entryCount - 1).getTerm(),
              false);
    } else if (request instanceof RequestVoteRequest vote) {
      return new Message(
          vote.getPreVote() ? Kind.PRE_VOTE_REQUEST : Kind.VOTE_REQUEST,
          vote.getTerm(),
          vote.getLastLogIndex(),
          vote.getLastLogTerm(),
          false);
    } else if (request instanceof InstallSnapshotRequest install) {
      return new Message(
          Kind.SNAPSHOT_CHUNK,
          install.getTerm(),
          install.getMeta().getLastIncludedIndex(),
          install.getMeta().getLastIncludedTerm(),
          false);
    } else if (request instanceof GetFileRequest) {
      return new Message(Kind.SNAPSHOT_RESPONSE, 0, 0, 0, false);
    }
    return OTHER;
  }

  /** A reply names no index, so the leader reads it with its {@code request}. */
  static Message decodeReply(Object request, Object reply) {
    Message sent = decodeRequest(request);
    if (reply instanceof AppendEntriesResponse append) {
      return new Message(
          sent.kind() == Kind.HEARTBEAT ? Kind.HEARTBEAT_RESPONSE : Kind.APPEND_RESPONSE,
          append.getTerm(),
          sent.index(),
          sent.logTerm(),
          append.getSuccess());
    } else if (reply instanceof RequestVoteResponse vote) {
      return new Message(
          sent.kind() == Kind.VOTE_REQUEST ? Kind.VOTE_RESPONSE : Kind.PRE_VOTE_RESPONSE,
          vote.getTerm(),
          0,
          0,
          vote.getGranted());
    } else if (reply instanceof InstallSnapshotResponse install) {
      return new Message(
          Kind.SNAPSHOT_RESPONSE,
          install.getTerm(),
          sent.index(),
          sent.logTerm(),
          install.getSuccess());
    } else if (reply instanceof GetFileResponse) {
      return new Message(Kind.SNAPSHOT_CHUNK, 0, 0, 0, false);
    }
    return OTHER;
  }
}
