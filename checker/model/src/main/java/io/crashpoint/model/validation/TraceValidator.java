package io.crashpoint.model.validation;

import io.crashpoint.model.NodeView;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.Rule;
import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.linearizability.ClientAnomaly;
import io.crashpoint.model.linearizability.ClientHistoryRules;
import io.crashpoint.model.outcome.OutcomeModel;
import io.crashpoint.model.partial.GapTracker;
import io.crashpoint.model.partial.TraceCoverage;
import io.crashpoint.model.restore.RestoreRules;
import io.crashpoint.model.rules.ElectionRules;
import io.crashpoint.model.rules.LifecycleRules;
import io.crashpoint.model.rules.RecoveredHistory;
import io.crashpoint.model.rules.RecoveryRules;
import io.crashpoint.model.rules.RefusalRules;
import io.crashpoint.model.rules.SnapshotRules;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a trace against the protocol model, one event at a time. Not thread-safe. */
public final class TraceValidator implements EventSink {
  private final Model model;
  private RefusalRules refusals = new RefusalRules();
  private final ClientHistoryRules clientHistory;
  private final @Nullable NodeState[] nodes = new NodeState[NodeSet.MAX_NODE_COUNT];
  private final List<Violation> violations;
  private final RestoreRules restoreRules;

  /** Receives the events after a restore. */
  private @Nullable TraceValidator successor;

  /** Replaces the rules that need the log; null at {@link ClaimLevel#LOG}. */
  private final @Nullable OutcomeModel outcomes;

  /**
   * Creates a validator.
   *
   * @param totallyOrdered whether every event arrives, in real-time order across nodes; otherwise
   *     nodes may interleave in any way and events may be missing
   */
  public TraceValidator(
      ProtocolProfile profile, Configuration initialConfiguration, boolean totallyOrdered) {
    this(
        new Model(
            profile,
            initialConfiguration,
            new History(initialConfiguration),
            totallyOrdered,
            EnumSet.allOf(Rule.class)));
  }

  public TraceValidator(Model model) {
    this(model, null);
  }

  /** A restored cluster continues the results, and the nodes' positions, of {@code earlier}. */
  private TraceValidator(Model model, @Nullable TraceValidator earlier) {
    this.model = model;
    clientHistory = new ClientHistoryRules(model);
    outcomes =
        model.profile.claimLevel() == ClaimLevel.LOG
            ? null
            : new OutcomeModel(model, clientHistory);
    violations = earlier == null ? new ArrayList<>() : earlier.violations;
    restoreRules = new RestoreRules(model, outcomes, earlier == null ? null : earlier.restoreRules);
    if (earlier != null) {
      earlier.getPreconditions().forEach(model::recordPrecondition);
      model.undecidedReasons.addAll(earlier.model.undecidedReasons);
      for (int id = 0; id < nodes.length; id++) {
        getNode(id).incarnation = earlier.getNode(id).incarnation;
        getNode(id).sequence = earlier.getNode(id).sequence;
      }
    }
  }

  /** Returns the validator of the trace's newest cluster: this one, unless a restore followed. */
  public TraceValidator getNewestValidator() {
    return successor == null ? this : successor.getNewestValidator();
  }

  public NodeState getNode(int id) {
    NodeState node = nodes[id];
    if (node == null) {
      Configuration initial = model.initialConfiguration;
      node =
          new NodeState(
              id, model.history.root, !NodeSet.contains(initial.voters() | initial.learners(), id));
      nodes[id] = node;
    }
    return node;
  }

  @Override
  public void accept(int node, int incarnation, long sequence, Event event) {
    if (successor != null) {
      successor.accept(node, incarnation, sequence, event);
    } else {
      NodeState state = getNode(node);
      acceptEvent(state, incarnation, sequence, restoreRules.translateEvent(state, event));
    }
  }

  private void acceptEvent(NodeState state, int incarnation, long sequence, Event event) {
    if (state.phase == NodeState.Phase.DOWN
        && incarnation == state.incarnation
        && (sequence != state.sequence + 1 || !isShutdownEvent(event))) {
      state.resumeIncarnation();
    }
    if (incarnation != state.incarnation || sequence != state.sequence + 1) {
      handleDiscontinuity(state, incarnation, sequence, event);
    }
    state.sequence = sequence;
    state.counters.eventCount++;
    state.counters.recordingStopped |= event instanceof Event.RecordingStopped;

    if (event instanceof Event.Crashed crash && crash.powerLoss()) {
      clientHistory.recordPowerLoss();
    }
    model.history.captureRecorded |= event instanceof Event.SnapshotCaptured;
    try {
      if (event instanceof Event.OperatorAction action) {
        recordAction(action);
      } else if (restoreRules.isClusterRestored()) {
        restoreRules.checkEvent(state, event, () -> checkEvent(state, event));
      } else {
        checkEvent(state, event);
      }
    } catch (Model.Rejection rejection) {
      addViolation(rejection.violation);
      // The rejected event is treated as a gap, so that one defect does not hide the next.
      if (outcomes == null && state.phase != NodeState.Phase.DOWN) {
        GapTracker.skipEvents(model, state);
      }
    }
  }

  private void checkEvent(NodeState state, Event event) {
    if (event instanceof Event.OperationStarted request) {
      clientHistory.recordRequest(request);
    } else if (event instanceof Event.OperationEnded response) {
      clientHistory.checkResponse(state, response);
    } else if (outcomes == null) {
      EventDispatcher.dispatchEvent(model, state, event);
    } else if (model.complete) {
      outcomes.checkEvent(state, event);
    }
    refusals.checkEvent(model, state, event);
    if (event instanceof Event.SnapshotAcknowledged acknowledged) {
      SnapshotRules.recordAcknowledgement(state, acknowledged.index());
    }
  }

  private void recordAction(Event.OperatorAction action) {
    restoreRules.recordAction(action);
    if (action instanceof Event.ClusterRestored restored) {
      Configuration voters = restored.configuration();
      successor =
          new TraceValidator(
              new Model(
                  model.profile,
                  voters,
                  new History(voters),
                  model.complete,
                  EnumSet.allOf(Rule.class)),
              this);
    }
  }

  /** Returns whether a process may record {@code event} while it releases its resources. */
  private static boolean isShutdownEvent(Event event) {
    return event instanceof Event.StorageCalled
        || event instanceof Event.TimerFired
        || event instanceof Event.ClientFailed
        || event instanceof Event.OperatorAction;
  }

  private void handleDiscontinuity(NodeState node, int incarnation, long sequence, Event event) {
    if (incarnation < Math.max(1, node.incarnation)
        || sequence <= (incarnation == node.incarnation ? node.sequence : -1)) {
      throw new IllegalArgumentException(
          "incarnation "
              + incarnation
              + ", sequence "
              + sequence
              + " of node "
              + NodeSet.formatNode(node.id)
              + " follows incarnation "
              + node.incarnation
              + ", sequence "
              + node.sequence);
    }
    if (incarnation != node.incarnation) {
      int skippedCount = incarnation - node.incarnation - 1;
      Event.DiskOrigin origin =
          event instanceof Event.Started started ? started.diskOrigin() : Event.DiskOrigin.UNKNOWN;
      boolean fromClock = incarnation >= MIN_CLOCK_INCARNATION;
      if (fromClock) {
        // The skipped numbers may hide starts, but do not count them.
        skippedCount = Math.min(skippedCount, 1);
      }
      if (skippedCount > 0 && (!fromClock || origin == Event.DiskOrigin.RETAINED)) {
        origin = Event.DiskOrigin.UNKNOWN;
      }
      node.counters.startCount += skippedCount + 1;
      int lostTailCount = skippedCount + (node.phase == NodeState.Phase.DOWN ? 0 : 1);
      if (lostTailCount > 0) {
        node.counters.lostTailCount += lostTailCount;
        GapTracker.skipEvents(model, node);
      }
      node.incarnation = incarnation;
      node.sequence = -1;
      GapTracker.startIncarnation(model, node, origin);
    }
    if (sequence != node.sequence + 1) {
      GapTracker.countMissingEvents(node, sequence - node.sequence - 1);
      if (sequence == node.sequence + 2) {
        skipOneEvent(node);
      } else {
        GapTracker.skipEvents(model, node);
      }
    }
  }

  private void skipOneEvent(NodeState node) {
    try {
      GapTracker.skipEvent(model, node);
    } catch (Model.Rejection rejection) {
      addViolation(rejection.violation);
      GapTracker.skipEvents(model, node);
    }
  }

  void addViolation(Violation violation) {
    if (violations.stream()
        .noneMatch(
            other ->
                other.rule() == violation.rule()
                    && other.node() == violation.node()
                    && other.cause().equals(violation.cause()))) {
      violations.add(violation);
    }
  }

  /** Frees the record of each command, in a pass that will give only its coverage. */
  void discardCalls() {
    refusals = new RefusalRules();
  }

  History getHistory() {
    return model.history;
  }

  boolean isHiddenCommitAssumed() {
    return model.hiddenCommitAssumed;
  }

  boolean isComplete() {
    return model.complete;
  }

  /** Records that a check of the simulator has reached the point at which it can fail. */
  public void recordPrecondition(Precondition precondition) {
    model.recordPrecondition(precondition);
  }

  public void recordPrecondition(Precondition precondition, boolean reached) {
    model.recordPrecondition(precondition, reached);
  }

  /**
   * Records a request to {@code leader}, which is no event of the trace.
   *
   * @param voters the requested voters; 0 for a change of the learners
   */
  public void recordMembershipRequest(int leader, long voters) {
    if (outcomes != null) {
      outcomes.recordMembershipRequest(getNode(leader), voters);
    }
  }

  /** Returns the preconditions that the trace has reached. */
  public Set<Precondition> getPreconditions() {
    return successor == null ? model.getPreconditions() : successor.getPreconditions();
  }

  public @Nullable Violation getFirstViolation() {
    return violations.isEmpty() ? null : violations.get(0);
  }

  /**
   * Runs the checks that need the whole trace. Without a violation, a trace is inconclusive if it
   * shows too little, or if a rule is undecided at one of its events.
   */
  public ValidationResult finishTrace() {
    ValidationResult result = finishTrace(this);
    return successor == null ? result : successor.finishTrace();
  }

  /** Takes the coverage from {@code recordedPass}, which read no restored event. */
  ValidationResult finishTrace(TraceValidator recordedPass) {
    Violation violation = ElectionRules.checkAllLeaders(model.history);
    if (violation != null) {
      addViolation(violation);
    }

    clientHistory.finishTrace().forEach(this::addViolation);
    var coverage = new TraceCoverage(model.history, recordedPass.model);
    for (int id = 0; id < nodes.length; id++) {
      coverage.addNode(recordedPass.getNode(id));
    }
    boolean hasGaps =
        coverage.getNodes().stream()
            .anyMatch(
                node ->
                    node.eventCount() == 0
                        || node.missingEventCount() > 0
                        || node.lostTailCount() > 0);
    refusals.finishTrace(model, hasGaps).forEach(this::addViolation);
    List<String> reasons =
        new ArrayList<>(outcomes == null ? coverage.listShortfalls() : outcomes.listShortfalls());
    reasons.addAll(model.undecidedReasons);
    // Rules make allowances for missing events only while the model is incomplete.
    Verdict accepted = model.complete ? Verdict.PASS : Verdict.PARTIAL_PASS;
    Verdict verdict = reasons.isEmpty() ? accepted : Verdict.INCONCLUSIVE;
    return new ValidationResult(
        violations.isEmpty() ? verdict : Verdict.VIOLATION,
        List.copyOf(violations),
        coverage.getNodes(),
        List.copyOf(reasons));
  }

  /** Returns the operations behind the first violation of linearizability, or null. */
  public @Nullable ClientAnomaly getClientAnomaly() {
    return clientHistory.getFirstAnomaly();
  }

  /** Returns what {@code node} would have to keep if it crashed now. */
  public RecoveryObligation captureObligation(int node) {
    return new RecoveryObligation(model, getNode(node));
  }

  /**
   * Judges {@code state} as the result of a crash at {@code obligation}, without changing the
   * model.
   */
  public RecoveryCheck checkRecovery(RecoveryObligation obligation, RecoveredState state) {
    if (outcomes != null) {
      return outcomes.checkRecovery(obligation, state);
    }
    // What formatting wrote enters the shared tree only with a real recovery.
    RecoveredHistory recovered =
        obligation.formatted
            ? RecoveredHistory.locateState(new History(model.initialConfiguration), state, true)
            : RecoveredHistory.locateState(model.history, state, false);
    return RecoveryRules.checkRecovery(model, obligation, state, recovered);
  }

  /**
   * Returns whether a {@code state} that {@link #checkRecovery} rejects is wrong only for what was
   * saved after {@code savedIndex}, the saved index at its crash.
   */
  public boolean isWrongOnlyAfter(
      long savedIndex, RecoveryObligation obligation, RecoveredState state) {
    return outcomes != null && outcomes.isCorrectAt(savedIndex, obligation, state);
  }

  /**
   * Like {@link #checkRecovery}, for a crash that the run did not have. The run's history after
   * {@code savedIndex}, the saved index at that crash, counts unless the crash prevents it.
   */
  public RecoveryCheck checkProbedRecovery(
      long savedIndex, RecoveryObligation obligation, RecoveredState state) {
    return outcomes == null
        ? checkRecovery(obligation, state)
        : outcomes.checkProbedRecovery(savedIndex, obligation, state);
  }

  /** Returns whether the saved backup, or the one that has started, may hold {@code state}. */
  public boolean isPermittedInBackup(RecoveredState state) {
    return restoreRules.isPermittedInBackup(state);
  }

  /** Returns the violation of a recovery from {@code obligation} that ended in {@code failure}. */
  public Violation createRecoveryFailure(RecoveryObligation obligation, Event.Failed failure) {
    return LifecycleRules.createRecoveryFailure(obligation, failure);
  }

  /** Returns the view of {@code node}; until it has recovered, that of its previous incarnation. */
  public NodeView getNodeView(int node) {
    NodeState state = getNode(node);
    if (outcomes != null) {
      return outcomes.getNodeView(state);
    }
    Entry tip = Objects.requireNonNullElse(state.log.tip, model.history.root);
    Vote vote = Objects.requireNonNullElse(state.vote.durable, Vote.NONE);
    Membership membership = tip.membership;
    return new NodeView(
        state.term,
        vote.term() == state.term ? vote.candidate() : NodeSet.NO_NODE,
        state.leadership != null && state.phase == NodeState.Phase.SERVING,
        tip.index,
        tip.term.number,
        state.log.durable.index,
        state.promises.acknowledged.index,
        state.log.commit.index,
        state.log.snapshot.index,
        Objects.requireNonNullElse(state.configuration, Configuration.EMPTY),
        membership == null ? 0 : membership.entry().index,
        tip.conflictsWith(model.history.saved),
        state.log.install != null,
        state.log.truncationPending);
  }

  /** Returns whether {@code node} is running and has finished its recovery. */
  public boolean isServing(int node) {
    return getNode(node).phase == NodeState.Phase.SERVING;
  }

  /** Returns whether {@code node} is running and has not finished its recovery. */
  public boolean isRecovering(int node) {
    return getNode(node).phase == NodeState.Phase.RECOVERING;
  }

  public ClaimLevel getClaimLevel() {
    return model.profile.claimLevel();
  }

  public long getSavedIndex() {
    return outcomes == null ? model.history.saved.index : outcomes.getSavedIndex();
  }

  public Configuration getSavedConfiguration() {
    if (outcomes != null) {
      return outcomes.getSavedConfiguration();
    }
    Membership membership = model.history.saved.membership;
    return membership == null ? Configuration.EMPTY : membership.configuration();
  }

  public long getSavedCommandCount() {
    return outcomes == null ? model.history.saved.commandCount : outcomes.getSavedCommandCount();
  }

  public long getLastSavedCommandIndex() {
    if (outcomes != null) {
      return outcomes.getLastSavedCommandIndex();
    }
    return Objects.requireNonNullElse(model.history.saved.state, StateDigest.EMPTY)
        .lastCommandIndex();
  }
}
