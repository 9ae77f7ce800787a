package io.crashpoint.targets.jgroups;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.NodeSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jgroups.Address;
import org.jgroups.JChannel;
import org.jgroups.protocols.FD_ALL3;
import org.jgroups.protocols.MERGE3;
import org.jgroups.protocols.PING;
import org.jgroups.protocols.UNICAST3;
import org.jgroups.protocols.pbcast.GMS;
import org.jgroups.protocols.pbcast.NAKACK2;
import org.jgroups.protocols.pbcast.STABLE;
import org.jgroups.protocols.raft.NO_DUPES;
import org.jgroups.protocols.raft.RAFT;
import org.jgroups.protocols.raft.REDIRECT;
import org.jgroups.raft.Settable;
import org.jgroups.stack.Protocol;
import org.jgroups.stack.ProtocolStack;
import org.jgroups.util.Util;

/** One incarnation of a member: a channel whose timeouts follow the run's election timeout. */
final class JGroupsNode implements TargetNode {
  private final NodeObserver observer;
  private final SimulatedTransport transport;
  private final ObservedRaft raft;
  private final REDIRECT redirect = new REDIRECT();

  /** Receives writes. Only {@link #redirect} forwards them to the leader. */
  private final Settable entryPoint;

  /** Whether the operator waits until a new member is in the leader's view, as a learner. */
  private final boolean addsAfterJoin;

  private final JChannel channel = new EmptyChannel();

  /** Joining and leaving block until messages arrive, so neither runs on the protocol executor. */
  private final Executor operator = Executors.newSingleThreadExecutor();

  private final Executor snapshotExecutor = Executors.newSingleThreadExecutor();
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
  private CompletableFuture<?> memberChange = CompletableFuture.completedFuture(null);

  JGroupsNode(NodeEnvironment environment) {
    observer = environment.getObserver();
    raft = new ObservedRaft(environment);
    transport = new SimulatedTransport(environment, raft);
    addsAfterJoin =
        JGroupsTarget.supportsLearners()
            && environment.getSettings().isLibraryEnabled("add_after_join");
    entryPoint = environment.getSettings().isLibraryEnabled("redirect") ? redirect : raft;
    operator.execute(
        () -> {
          try {
            connectChannel(environment);
          } catch (Exception exception) {
            environment.getObserver().reportFailure(exception);
          }
        });
  }

  private void connectChannel(NodeEnvironment environment) throws Exception {
    long timeoutMillis = environment.getSettings().electionTimeoutMillis();
    String electionName = environment.getSettings().getLibrarySetting("election_protocol");
    Protocol election =
        Class.forName(RAFT.class.getPackageName() + "." + electionName)
            .asSubclass(Protocol.class)
            .getConstructor()
            .newInstance();
    ProtocolStack stack = channel.getProtocolStack();
    for (Protocol protocol :
        List.<Protocol>of(
            transport,
            new PING(),
            new MERGE3().setMinInterval(timeoutMillis).setMaxInterval(3 * timeoutMillis),
            new FD_ALL3().setTimeout(2 * timeoutMillis).setInterval(timeoutMillis / 2),
            new NAKACK2().useMcastXmit(false).setXmitInterval(timeoutMillis / 2),
            new UNICAST3()
                .setXmitInterval(timeoutMillis / 2)
                .setMaxRetransmitTime(20 * timeoutMillis)
                .setConnCloseTimeout(20 * timeoutMillis),
            new STABLE().setDesiredAverageGossip(10 * timeoutMillis),
            new SilentNoDupes(),
            new GMS()
                .printLocalAddress(false)
                .setJoinTimeout(timeoutMillis)
                .setMergeTimeout(3 * timeoutMillis)
                .setViewAckCollectionTimeout(timeoutMillis),
            election.setValue("vote_timeout", timeoutMillis),
            raft,
            redirect)) {
      stack.addProtocol(protocol.setProtocolStack(stack));
    }
    // ProtocolStack.init also searches all protocols for socket addresses, a quarter of a start's
    // time.
    stack.setDownProtocol(redirect);
    stack.initProtocolStack(null);
    transport.getDiagnosticsHandler().setEnabled(false);
    try {
      channel.name(raft.raftId()).connect("cluster");
    } catch (IllegalStateException exception) {
      if (!raft.isStartRefused()) {
        throw exception;
      }
      environment.getObserver().reportRecovered(raft.readState());
    }
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    transport.receivePayload(sender, (byte[]) payload);
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    callback.reportOutcome(
        callLeader("setAsync", entryPoint, () -> entryPoint.setAsync(command, 0, command.length))
            .thenApply(index -> ByteBuffer.wrap(index).getLong()));
  }

  @Override
  public void requestRead(OperationCallback callback) {
    byte[] command = Util.stringToBytes(ObservedRaft.READ_COMMAND);
    callback.reportQueryOutcome(
        callLeader("getAsync", raft, () -> raft.getAsync(command, 0, command.length)));
  }

  /** The library queues changes, so the next is requested only when the last has ended. */
  @Override
  public void changeVoters(long voters) {
    long members = raft.getConfiguration().voters();
    long missing = voters & ~members;
    if (memberChange.isDone() && voters != members) {
      String name =
          NodeSet.formatNode(NodeSet.toArray(missing != 0 ? missing : members & ~voters)[0]);
      if (missing != 0 && addsAfterJoin && !raft.isInView(name)) {
        return;
      }
      // The library would remove the last voter, after the removals that an earlier leader
      // appended.
      if (missing == 0 && Long.bitCount(members) - raft.countPendingRemovals() <= 1) {
        return;
      }
      memberChange =
          callLeader(
              missing != 0 ? "addServer" : "removeServer",
              raft,
              () -> missing != 0 ? raft.addServer(name) : raft.removeServer(name));
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The request may be ignored.
  public void requestSnapshot() {
    snapshotExecutor.execute(
        () ->
            callLibrary(
                () -> {
                  raft.snapshot();
                  return CompletableFuture.completedFuture(null);
                }));
  }

  @Override
  public CompletionStage<?> stopNode() {
    stopRequest.complete(true);
    return CompletableFuture.runAsync(channel::close, operator);
  }

  /**
   * Makes {@code call} only if {@code receiver} can reach a leader. The library need not complete a
   * request that it redirects, or one that is pending at a stop.
   */
  private CompletableFuture<byte[]> callLeader(
      String name, Settable receiver, Callable<CompletableFuture<byte[]>> call) {
    CompletableFuture<byte[]> outcome =
        (receiver instanceof REDIRECT ? raft.leader() != null : raft.isLeader())
            ? callLibrary(call)
            : CompletableFuture.failedFuture(new IllegalStateException("no leader is reachable"));
    if (!(receiver instanceof REDIRECT)) {
      observer.reportRequest(name, CompletableFuture.anyOf(outcome, stopRequest));
    }
    return outcome;
  }

  /** The library refuses a request by an exception. */
  private <T> CompletableFuture<T> callLibrary(Callable<CompletableFuture<T>> call) {
    try {
      return raft.recovered
          ? call.call()
          : CompletableFuture.failedFuture(new IllegalStateException("recovery has not ended"));
    } catch (Exception exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  /**
   * Refuses a restarted member while its old address is in the view. It sends no rejection, so the
   * joiner repeats its request, as an application repeats a rejected {@code connect}.
   */
  private static final class SilentNoDupes extends NO_DUPES {
    @Override
    protected void sendJoinRejectedMessageTo(Address joiner, String reason) {}
  }

  /** The public constructors resolve the addresses of the machine's sockets. */
  private static final class EmptyChannel extends JChannel {
    EmptyChannel() {
      super(false);
      prot_stack = new ProtocolStack().setChannel(this);
    }
  }
}
