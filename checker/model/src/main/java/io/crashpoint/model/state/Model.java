package io.crashpoint.model.state;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.UnverifiedCommit;
import io.crashpoint.model.claim.UnverifiedVote;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state that all rules share, and the means by which a rule rejects an event. */
public final class Model {
  /** Unwinds from the rule that rejected an event. */
  public static final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final transient Violation violation;

    Rejection(Violation violation) {
      super(violation.message(), null, false, false);
      this.violation = violation;
    }
  }

  public final ProtocolProfile profile;
  public final Configuration initialConfiguration;
  public final History history;

  /**
   * Whether every event so far was seen, in real-time order. Only then does the absence of a fact
   * on another node prove anything.
   */
  public boolean complete;

  /** Whether the recorded events arrive in real-time order. */
  public final boolean ordered;

  /** The last command index that a reply of any node has revealed. */
  public long revealedIndex;

  /** The recovered votes whose requests no event of the voter has shown. */
  public final List<UnverifiedVote> unverifiedVotes = new ArrayList<>();

  /** In an incomplete trace: the restarts that recovered from a disk that may be retained. */
  public final List<Restart> restarts = new ArrayList<>();

  /** For each node, the messages from it that peers recorded. */
  public final long[] receiptCountsBySender = new long[NodeSet.MAX_NODE_COUNT];

  /** The commits of earlier terms' entries that no observed quorum or commit justifies. */
  public final List<UnverifiedCommit> unverifiedCommits = new ArrayList<>();

  /** Whether an event was accepted because a leader's commit may be unrecorded. */
  public boolean hiddenCommitAssumed;

  /** The observed events that a rule could neither accept nor reject; each prevents a pass. */
  public final List<String> undecidedReasons = new ArrayList<>();

  private final Set<Rule> enabledRules;
  private final Set<Precondition> preconditions = EnumSet.noneOf(Precondition.class);

  public Model(
      ProtocolProfile profile,
      Configuration initialConfiguration,
      History history,
      boolean complete,
      Set<Rule> enabledRules) {
    this.profile = profile;
    this.initialConfiguration = initialConfiguration;
    this.history = history;
    this.complete = complete;
    ordered = complete;
    this.enabledRules = enabledRules;
  }

  public boolean isEffectiveOnAppend() {
    return profile.configurationEffect() == ProtocolProfile.ConfigurationEffect.ON_APPEND;
  }

  public boolean isLeaderAppointed() {
    return profile.leaderElection() == ProtocolProfile.LeaderElection.BY_COORDINATOR;
  }

  /** Returns the entry that an event names, or null if it cannot exist. */
  public @Nullable Entry findEntry(long index, long term) {
    return complete ? history.findDefined(index, term) : history.assumeEntry(index, term);
  }

  /** Records that a check is about to compare known values. */
  public void recordPrecondition(Precondition precondition) {
    recordPrecondition(precondition, true);
  }

  /** What an adapter reports above its claim level turns on no check. */
  public void recordPrecondition(Precondition precondition, boolean reached) {
    if (reached && profile.claimLevel().includes(precondition.getRequiredLevel())) {
      preconditions.add(precondition);
    }
  }

  public Set<Precondition> getPreconditions() {
    return EnumSet.copyOf(preconditions);
  }

  /** Rejects the current event of {@code node}; {@code message} continues the node's name. */
  public void rejectEvent(NodeState node, SubCase subCase, String message) {
    rejectEvent(node, new Defect(subCase, message), Comparison.UNKNOWN, Comparison.UNKNOWN);
  }

  public void rejectEvent(NodeState node, Defect defect, Comparison data, Comparison voters) {
    rejectEvent(defect.createViolation(node, data, voters));
  }

  public void rejectEvent(Violation violation) {
    if (enabledRules.contains(violation.rule())) {
      throw new Rejection(violation);
    }
  }

  /** Records that {@code rule} is undecided at the current event of {@code node}. */
  public void addUndecided(NodeState node, Rule rule, String message) {
    addUndecided(rule, node.id, node.incarnation, node.sequence, message);
  }

  /**
   * Records that {@code rule} is undecided at an event; {@code message} continues the node's name.
   */
  public void addUndecided(Rule rule, int node, int incarnation, long sequence, String message) {
    undecidedReasons.add(
        rule.getId()
            + " at incarnation "
            + incarnation
            + ", sequence "
            + sequence
            + ": "
            + NodeSet.formatNode(node)
            + " "
            + message);
  }
}
