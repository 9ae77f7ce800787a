package io.crashpoint.targets.ratis;

import io.crashpoint.target.NodeEnvironment;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.util.JavaUtils;

/**
 * Blocking calls over the simulated network, like Ratis's Netty transport. Ratis loads it by name.
 */
public final class RatisTransport implements RpcType {
  static final String PARAMETER_NAME = "stateMachine";

  /** A request or a reply; the body of a failed call's reply is the exception's text. */
  record Envelope(long callId, boolean reply, Object body) implements Serializable {}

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
        return new Endpoint(server, parameters.get(PARAMETER_NAME, RatisStateMachine.class));
      }
    };
  }

  final class Endpoint implements RaftServerRpc {
    private final RaftServer server;
    private final RatisStateMachine stateMachine;
    private final NodeEnvironment environment;
    private final Executor handlers = Executors.newCachedThreadPool();
    private final Map<Long, CompletableFuture<Object>> pendingReplies = new HashMap<>();

    Endpoint(RaftServer server, RatisStateMachine stateMachine) {
      this.server = server;
      this.stateMachine = stateMachine;
      environment = stateMachine.environment;
    }

    void receiveEnvelope(int sender, Envelope envelope) {
      if (!envelope.reply()) {
        handlers.execute(
            () -> {
              Object reply = handleRequest(envelope.body());
              environment.sendMessage(
                  sender,
                  new Envelope(envelope.callId(), true, reply),
                  RatisMessages.decodeReply(envelope.body(), reply));
            });
      } else if (pendingReplies.get(envelope.callId()) != null) {
        pendingReplies.remove(envelope.callId()).complete(envelope.body());
      }
    }

    private Object handleRequest(Object request) {
      try {
        if (request instanceof AppendEntriesRequestProto append) {
          return server.appendEntries(append);
        } else if (request instanceof RequestVoteRequestProto vote) {
          return server.requestVote(vote);
        } else if (request instanceof InstallSnapshotRequestProto install) {
          return server.installSnapshot(install);
        } else if (request instanceof StartLeaderElectionRequestProto election) {
          return server.startLeaderElection(election);
        }
        return server.readIndexAsync((ReadIndexRequestProto) request).join();
      } catch (IOException | RuntimeException exception) {
        return exception.toString();
      }
    }

    private Object callPeer(RaftRpcRequestProto header, Object request) throws IOException {
      // A random id cannot match a reply to an earlier incarnation.
      long callId = environment.getRandom().nextLong();
      CompletableFuture<Object> future = new CompletableFuture<>();
      pendingReplies.put(callId, future);
      stateMachine.waitForRecovery();
      environment.sendMessage(
          RatisConversions.getNodeId(header.getReplyId()),
          new Envelope(callId, false, request),
          RatisMessages.decodeRequest(request));
      try {
        Object reply =
            future.get(
                2 * environment.getSettings().electionTimeoutMillis(), TimeUnit.MILLISECONDS);
        if (reply instanceof String failure) {
          throw new IOException(failure);
        }
        stateMachine.closeExpected |=
            reply instanceof RequestVoteReplyProto vote && vote.getShouldShutdown();
        return reply;
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      } catch (ExecutionException | TimeoutException exception) {
        throw new IOException(exception);
      } finally {
        pendingReplies.remove(callId);
      }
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
      return CompletableFuture.supplyAsync(
          () ->
              JavaUtils.callAsUnchecked(() -> callPeer(header, request), CompletionException::new),
          handlers);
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
