package io.crashpoint.simulator.liveness;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.simulator.workload.LoadThrottle;
import io.crashpoint.simulator.workload.PacedWriter;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Progress under load. Faults end, but writes continue at a rate that the cluster sustains, and the
 * leader is asked for a snapshot in each election timeout. Every member must come within one
 * election timeout of the acknowledged writes, in at most {@link #MAX_INSTALL_COUNT} installs under
 * one leader, and a requested voter change must commit.
 */
public final class LoadCheck {
  /** One suffices; the rest allow for pauses that earlier steps began, and for late chunks. */
  public static final int MAX_INSTALL_COUNT = 8;

  private static final int REFUSAL_TIMEOUTS_PER_BOUND = 4;

  private static final String LAGGING_PROBLEM = "the node did not catch up while writes continued";

  private static final String THROTTLED_PROBLEM =
      "settle_under_load is undecided: a node caught up only after repeated snapshot transfers, at a load that was reduced because the leader's disk kept growing; use a smaller snapshot.bytes";

  private record Acknowledgement(long timeMicros, long index) {}

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final Recorder recorder;
  private final TraceValidator validator;
  private final EventQueue queue;
  private final int[] installCounts;
  private final long[] installedIndexes;
  private final LoadThrottle throttle;
  private final ArrayDeque<Acknowledgement> acknowledgements = new ArrayDeque<>();
  private final long startIndex;

  /** The saved index at the start of the current attempt, which follows the last fault. */
  private long attemptStartIndex;

  /** The highest index that was acknowledged an election timeout ago. */
  private long requiredIndex;

  private long caughtUpNodes;
  private boolean faultOccurred;
  private boolean interrupted;
  private long nextSnapshotMicros;

  /** Why the latest request for a voter change did not reach the leader; null if it did. */
  private @Nullable String withholdingCause;

  /** Why a stall is no violation. */
  private @Nullable String undecidedCause;

  public LoadCheck(RunContext context, ConsensusGroup group, Clients clients, Recorder recorder) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    this.recorder = recorder;
    validator = group.getValidator();
    queue = context.queue();
    throttle = new LoadThrottle(context.getSetting(ClusterSettings.SNAPSHOT_BYTES));
    installCounts = new int[cluster.getNodes().size()];
    installedIndexes = new long[installCounts.length];
    startIndex = validator.getSavedIndex();
  }

  /**
   * Requires the progress; {@code requestedVoters} is the {@link NodeSet} to change to, or 0 for
   * none. A stall without the target's load settings makes the run inconclusive.
   */
  public void checkProgress(long requestedVoters) {
    long voters = context.getClaimLevel().includes(ClaimLevel.VOTERS) ? requestedVoters : 0;
    if (cluster.exemptStallByDamage()) {
      return;
    }
    LivenessCheck liveness = new LivenessCheck(context, group, clients, recorder);
    liveness.endFaults();
    cluster.startNewNodes(voters);
    boolean changeRequired = !areVotersCommitted(voters);
    long timeoutMicros = liveness.progress.getBounds().getBoundMicros();
    VoterChangeRequest request =
        new VoterChangeRequest(voters, timeoutMicros / REFUSAL_TIMEOUTS_PER_BOUND);
    GroupTrace.EventObserver observer = (node, event) -> observeEvent(node, event, request);
    group.getTrace().addObserver(observer);
    PacedWriter writer = new PacedWriter(context, clients);
    Runnable sendRequests = () -> sendRequests(voters, request, writer);
    while (!queue.isHalted()
        && undecidedCause == null
        && validator.getFirstViolation() == null
        && !cluster.exemptStallByDamage()
        && !liveness.stalls.hasLastingStall()
        && !isComplete(voters)) {
      WaitResult result =
          liveness.progress.judgeAttempt(
              () -> loadCluster(liveness.progress, voters, sendRequests, timeoutMicros),
              timeoutMicros);
      if (!result.isCompleted() && !queue.isHalted()) {
        reportStall(liveness, result);
      }
    }
    boolean undecided = isComplete(voters) && throttle.mayHideStall();
    boolean checked = isComplete(voters) && !undecided && findSettingConflict() == null;
    validator.recordPrecondition(Precondition.LOAD_CATCH_UP, checked);
    validator.recordPrecondition(Precondition.LOAD_VOTER_CHANGE, checked && changeRequired);
    group.getTrace().removeObserver(observer);
    cluster.setSettling(false);
    if (undecidedCause != null) {
      recorder.getStatistics().setUndecidedStall(undecidedCause);
    } else if (undecided) {
      recorder.getStatistics().setUndecidedStall(THROTTLED_PROBLEM);
    }
  }

  /**
   * Returns false at a stall. Addressed faults may still be due; one ends the attempt, so that the
   * bounds count only what follows the last.
   */
  private boolean loadCluster(
      ProgressWait progress, long voters, Runnable sendRequests, long timeoutMicros) {
    long startMicros = queue.getNowMicros();
    attemptStartIndex = validator.getSavedIndex();
    Arrays.fill(installCounts, 0);
    faultOccurred = false;
    interrupted = false;
    Runnable poll =
        () -> {
          if (queue.getNowMicros() > startMicros) {
            updateProgress();
            faultOccurred |= cluster.getSlowCallEndMicros() > startMicros;
            interrupted = faultOccurred || isComplete(voters) || findReinstallingNode() != null;
          }
          if (!interrupted) {
            sendRequests.run();
          }
        };
    progress.tryUnderLoad(() -> interrupted, poll, timeoutMicros);
    return faultOccurred || isComplete(voters) || cluster.exemptStallByDamage();
  }

  private void sendRequests(long voters, VoterChangeRequest request, PacedWriter writer) {
    ClusterNode leader = group.getLeader();
    if (leader == null) {
      return;
    }
    boolean admitted = throttle.admitInterval(leader.measureUsage().byteCount());
    if (admitted) {
      writer.writeIfDue(leader);
    }
    if (!areVotersCommitted(voters)) {
      long nextVoters =
          request.selectVoters(validator.getSavedConfiguration(), queue.getNowMicros());
      withholdingCause = group.getMembershipRequests().findWithholdingCause(nextVoters);
      group.getMembershipRequests().changeVoters(nextVoters);
    }
    if (admitted && queue.getNowMicros() >= nextSnapshotMicros) {
      nextSnapshotMicros = queue.getNowMicros() + context.getElectionTimeouts(1);
      group.submitCall(leader, TargetNode::requestSnapshot);
    }
  }

  private void updateProgress() {
    long nowMicros = queue.getNowMicros();
    acknowledgements.add(new Acknowledgement(nowMicros, clients.getHighestAcknowledgedIndex()));
    while (acknowledgements.element().timeMicros() <= nowMicros - context.getElectionTimeouts(1)) {
      requiredIndex = acknowledgements.remove().index();
    }
    for (ClusterNode node : cluster.getNodes()) {
      if (requiredIndex > startIndex && group.getAppliedCommandIndex(node) >= requiredIndex) {
        caughtUpNodes |= NodeSet.createSingleton(node.getId());
      }
    }
  }

  private void observeEvent(int node, Event event, VoterChangeRequest request) {
    if (event instanceof Event.MessageSent sent) {
      if (sent.message().kind() == Message.Kind.APPEND_REQUEST
          || sent.message().kind() == Message.Kind.SNAPSHOT_CHUNK) {
        request.recordContact(sent.receiver());
      }
      if (sent.message().kind() == Message.Kind.SNAPSHOT_CHUNK
          && !NodeSet.contains(caughtUpNodes, sent.receiver())) {
        throttle.recordChunk(sent.receiver(), sent.message().index());
      }
    } else if (event instanceof Event.InstallFinished install) {
      countInstall(node, install.snapshot().index());
    } else if (event instanceof Event.SnapshotRestored restore
        && context.getClaimLevel() != ClaimLevel.LOG
        && validator.isServing(node)) {
      countInstall(node, restore.state().lastCommandIndex());
    } else if (event instanceof Event.BecameLeader) {
      Arrays.fill(installCounts, 0);
    } else if (event instanceof Event.Crashed
        || (event instanceof Event.Failed failed && failed.faultInjected())
        || (event instanceof Event.StorageCalled call && call.failed())) {
      faultOccurred = true;
    }
  }

  /**
   * A transport may have queued any number of snapshots during a fault. So all snapshots up to
   * {@link #attemptStartIndex} count as one install, as do copies of a later one.
   */
  private void countInstall(int node, long snapshotIndex) {
    long countedIndex = Math.max(snapshotIndex, attemptStartIndex);
    if (countedIndex != installedIndexes[node]) {
      installedIndexes[node] = countedIndex;
      installCounts[node]++;
    }
  }

  private boolean isComplete(long voters) {
    return getLaggingMembers() == 0 && areVotersCommitted(voters);
  }

  private long getLaggingMembers() {
    return LivenessCheck.getMembers(validator) & ~caughtUpNodes;
  }

  private boolean areVotersCommitted(long voters) {
    return voters == 0 || group.areVotersSaved(voters);
  }

  private @Nullable ClusterNode findReinstallingNode() {
    for (int node : NodeSet.toArray(getLaggingMembers())) {
      if (installCounts[node] > MAX_INSTALL_COUNT) {
        return cluster.getNode(node);
      }
    }
    return null;
  }

  /**
   * Describes a running node's library setting with which the target claims no progress; null if
   * there is none.
   */
  private @Nullable String findSettingConflict() {
    Map<String, String> loadSettings =
        new TreeMap<>(context.target().getTarget().getLoadSettings());
    for (ClusterNode node : cluster.getNodes()) {
      Incarnation incarnation = node.findIncarnation();
      for (Map.Entry<String, String> required : loadSettings.entrySet()) {
        if (incarnation != null
            && !incarnation
                .getSettings()
                .getLibrarySetting(required.getKey())
                .equals(required.getValue())) {
          return "settle_under_load stalled, but the target claims progress under load only with library setting '%s' at %s"
              .formatted(required.getKey(), required.getValue());
        }
      }
    }
    return null;
  }

  private void reportStall(LivenessCheck liveness, WaitResult result) {
    undecidedCause = findSettingConflict();
    if (undecidedCause != null) {
      return;
    }
    StallReporter stalls = liveness.stalls;
    ClusterNode reinstalling = findReinstallingNode();
    long lagging = getLaggingMembers();
    if (reinstalling != null) {
      String detail = ", in " + MAX_INSTALL_COUNT + " snapshot installs without faults";
      stalls.reportStall(result.withStallDetail(detail), reinstalling, LAGGING_PROBLEM);
    } else if (requiredIndex <= startIndex) {
      stalls.reportReplicationStall(
          result, liveness.findBlockingNode(), "the cluster saved no write");
    } else if (lagging != 0) {
      stalls.reportReplicationStall(
          result, cluster.getNode(Long.numberOfTrailingZeros(lagging)), LAGGING_PROBLEM);
    } else if (withholdingCause != null) {
      undecidedCause = "settle_under_load is undecided: " + withholdingCause;
    } else {
      stalls.reportStall(result, group.getLeader(), "the requested voter change did not commit");
    }
  }
}
