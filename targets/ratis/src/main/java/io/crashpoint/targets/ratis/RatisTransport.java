package io.crashpoint.targets.ratis;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexReplyProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Blocking calls over the simulated network, like Ratis's Netty transport. Ratis loads it by name.
 */
public final class RatisTransport implements RpcType {
  static final String PARAMETER_NAME = "peerCalls";

  /** Returns the calls of a group, or null once it is removed. */
  interface Router {
    @Nullable PeerCalls findPeerCalls(RaftGroupId groupId);
  }

  @Override
  public String name() {
    return RatisTransport.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RpcType getRpcType() {
        return RatisTransport.this;
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return new Endpoint(parameters.get(PARAMETER_NAME, Router.class));
      }
    };
  }

  /** Returns the reply of {@code server} to a {@code request} of a peer's endpoint. */
  static Object handleRequest(RaftServer server, Object request) throws IOException {
    if (request instanceof AppendEntriesRequestProto append) {
      return server.appendEntries(append);
    } else if (request instanceof RequestVoteRequestProto vote) {
      return server.requestVote(vote);
    } else if (request instanceof InstallSnapshotRequestProto install) {
      return server.installSnapshot(install);
    } else if (request instanceof StartLeaderElectionRequestProto election) {
      return server.startLeaderElection(election);
    }
    // An endless wait here would be named as the mechanism of any stall.
    return IOUtils.getFromFuture(
        server.readIndexAsync((ReadIndexRequestProto) request),
        () -> "readIndex",
        RaftServerConfigKeys.Rpc.REQUEST_TIMEOUT_DEFAULT);
  }

  private final class Endpoint implements RaftServerRpc {
    private final Router router;

    Endpoint(Router router) {
      this.router = router;
    }

    private PeerCalls getCalls(RaftRpcRequestProto header) throws IOException {
      PeerCalls calls = router.findPeerCalls(ProtoUtils.toRaftGroupId(header.getRaftGroupId()));
      if (calls == null) {
        throw new IOException("the group was removed");
      }
      return calls;
    }

    private Object callPeer(RaftRpcRequestProto header, Object request) throws IOException {
      return getCalls(header).callPeer(RatisConversions.getNodeId(header.getReplyId()), request);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      return (RequestVoteReplyProto) callPeer(request.getServerRequest(), request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
        throws IOException {
      return (AppendEntriesReplyProto) callPeer(request.getServerRequest(), request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
        throws IOException {
      return (InstallSnapshotReplyProto) callPeer(request.getServerRequest(), request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(
        StartLeaderElectionRequestProto request) throws IOException {
      return (StartLeaderElectionReplyProto) callPeer(request.getServerRequest(), request);
    }

    /** A follower that answers a read asks its leader for the read index. */
    @Override
    public RaftServerAsynchronousProtocol async() {
      return new RaftServerAsynchronousProtocol() {
        @Override
        public CompletableFuture<AppendEntriesReplyProto> appendEntriesAsync(
            AppendEntriesRequestProto request) {
          return startCall(request.getServerRequest(), request)
              .thenApply(AppendEntriesReplyProto.class::cast);
        }

        @Override
        public CompletableFuture<ReadIndexReplyProto> readIndexAsync(
            ReadIndexRequestProto request) {
          return startCall(request.getServerRequest(), request)
              .thenApply(ReadIndexReplyProto.class::cast);
        }
      };
    }

    private CompletableFuture<Object> startCall(RaftRpcRequestProto header, Object request) {
      try {
        return getCalls(header).submitTask(() -> callPeer(header, request));
      } catch (IOException exception) {
        return CompletableFuture.failedFuture(exception);
      }
    }

    @Override
    public RpcType getRpcType() {
      return RatisTransport.this;
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
      return InetSocketAddress.createUnresolved("simulated", 1);
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception exception, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
  }
}
