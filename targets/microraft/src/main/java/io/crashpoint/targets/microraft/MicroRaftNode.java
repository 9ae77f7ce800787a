package io.crashpoint.targets.microraft;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.microraft.MembershipChangeMode;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Starts a {@link RaftNode} as an application would, and forwards the harness's calls to it. */
@SuppressWarnings("FutureReturnValueIgnored") // Requests other than client calls may be ignored.
final class MicroRaftNode implements TargetNode {
  /** Bounds the journal's growth from snapshots that no step asked for. */
  private static final int SNAPSHOT_BYTES_PER_ENTRY = 10_000;

  private final NodeSettings settings;
  private final NodeObserver observer;
  private final ClaimReporter reporter;
  private final JournaledStore store;
  private final RaftNode node;
  private final RaftState state;
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();

  MicroRaftNode(NodeEnvironment environment, long initialMembers) throws IOException {
    settings = environment.getSettings();
    observer = environment.getObserver();
    reporter = new ClaimReporter(environment);
    SimulatedRuntime runtime = new SimulatedRuntime(environment, reporter);
    store = new JournaledStore(environment, reporter);
    RaftNode.RaftNodeBuilder builder =
        RaftNode.newBuilder()
            .setGroupId("group")
            .setConfig(createConfig(environment.getStateMachine().getSnapshotBytes()))
            .setExecutor(runtime)
            .setTransport(runtime)
            .setClock(runtime)
            .setRandom(environment.getRandom())
            .setStateMachine(new KeyValueAdapter(environment, reporter))
            .setStore(store);
    try {
      store
          .restoreState()
          .ifPresentOrElse(
              builder::setRestoredState,
              () ->
                  builder
                      .setLocalEndpoint(new Endpoint(environment.getNodeId()))
                      .setInitialGroupMembers(Endpoint.toEndpoints(initialMembers)));
      node = builder.build();
    } catch (Throwable failure) {
      releaseResources();
      throw failure;
    }
    state = ((RaftNodeImpl) node).state();
    reporter.observeState(state);
    node.start()
        .exceptionally(
            failure -> {
              environment.getObserver().reportFailure(failure);
              return null;
            });
  }

  /**
   * MicroRaft cannot turn periodic snapshots off, so an interval of 0 selects a library setting,
   * raised for large snapshots.
   */
  private RaftConfig createConfig(long snapshotBytes) {
    long heartbeatMillis = settings.heartbeatIntervalMillis();
    int interval = settings.snapshotIntervalEntries();
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(
            Math.max(1, settings.electionTimeoutMillis() / heartbeatMillis))
        .setLeaderElectionTimeoutMillis(
            Math.max(1, settings.electionTimeoutMillis() * 500 / heartbeatMillis))
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .setCommitCountToTakeSnapshot(
            interval > 0
                ? interval
                : Math.max(
                    settings.getLibraryInteger("default_snapshot_interval", 1),
                    (int) (snapshotBytes / SNAPSHOT_BYTES_PER_ENTRY)))
        .setAppendEntriesRequestBatchSize(settings.getLibraryInteger("batch_entries", 1))
        .setMaxPendingLogEntryCount(settings.getLibraryInteger("max_pending_entries", 1))
        .setTransferSnapshotsFromFollowersEnabled(
            settings.isLibraryEnabled("snapshots_from_followers"))
        .build();
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    node.handle((RaftMessage) payload);
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    reportRequest("replicate", node.replicate(command))
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                callback.onSuccess(result.getCommitIndex());
              } else if (failure instanceof NotLeaderException
                  || failure instanceof CannotReplicateException) {
                callback.onRefusal();
              } else {
                callback.onFailure();
              }
            });
  }

  /** A request that is queued behind {@code terminate} completes only after it. */
  private <T> CompletionStage<T> reportRequest(String name, CompletionStage<T> outcome) {
    observer.reportRequest(
        name, CompletableFuture.anyOf(outcome.toCompletableFuture(), stopRequest));
    return outcome;
  }

  @Override
  public void requestRead(OperationCallback callback) {
    callback.reportQueryOutcome(
        reportRequest(
                "query",
                node.<byte[]>query(
                    KeyValueAdapter.QUERY,
                    QueryPolicy.LINEARIZABLE,
                    Optional.empty(),
                    Optional.empty()))
            .thenApply(Ordered::getResult));
  }

  /** Promotes learners; then adds voters; then removes voters. */
  @Override
  public void changeVoters(long voters) {
    Configuration current = TraceConversions.convertMembers(state.effectiveGroupMembers());
    long missingVoters = voters & ~current.voters();
    if ((current.learners() & voters) != 0) {
      changeMember(current.learners() & voters, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    } else if (missingVoters != 0) {
      changeMember(
          missingVoters,
          settings.isLibraryEnabled("join_as_learner")
                  && Long.bitCount(current.learners()) < RaftGroupMembers.MAX_LEARNER_COUNT
              ? MembershipChangeMode.ADD_LEARNER
              : MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    } else if (current.voters() != voters) {
      changeMember(current.voters() & ~voters, MembershipChangeMode.REMOVE_MEMBER);
    }
  }

  @Override
  public void addLearner(int learner) {
    changeMember(NodeSet.createSingleton(learner), MembershipChangeMode.ADD_LEARNER);
  }

  @Override
  public void removeLearner(int learner) {
    changeMember(NodeSet.createSingleton(learner), MembershipChangeMode.REMOVE_MEMBER);
  }

  private void changeMember(long candidates, MembershipChangeMode mode) {
    reportRequest(
            "changeMembership",
            node.changeMembership(
                new Endpoint(Long.numberOfTrailingZeros(candidates)),
                mode,
                state.committedGroupMembers().getLogIndex()))
        .thenAccept(
            members -> {
              reporter.reportChanges();
              observer.reportVoterChange(
                  TraceConversions.convertMembers(members.getResult()).voters());
            });
  }

  @Override
  public void requestSnapshot() {
    reportRequest("takeSnapshot", node.takeSnapshot())
        .thenAccept(
            result ->
                observer.reportClaim(new Event.SnapshotAcknowledged(result.getCommitIndex())));
  }

  @Override
  public void transferLeadership(int successor) {
    reportRequest("transferLeadership", node.transferLeadership(new Endpoint(successor)));
  }

  @Override
  public CompletionStage<?> stopNode() {
    stopRequest.complete(true);
    return node.terminate();
  }

  @Override
  public void releaseResources() {
    store.close();
  }
}
