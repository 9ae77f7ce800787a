package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: a node's configuration derives from its history, and the quorums of any two
 * configurations that can be in force at once overlap.
 */
public final class MembershipRules {
  private MembershipRules() {}

  /** Checks a configuration entry of {@code term} that follows {@code parent}. */
  static void checkChange(
      Model model, NodeState node, Entry parent, Term term, Configuration next) {
    Membership current = parent.membership;
    if (current == null || Membership.hasSameVoters(current.configuration(), next)) {
      return;
    }
    model.recordPrecondition(Precondition.VOTER_CHANGE, node.leadership != null);
    Supplier<String> change =
        () ->
            "changed the voters from "
                + current.configuration()
                + " to "
                + next
                + " at index "
                + (parent.index + 1);
    if (parent.index >= model.history.getFormattedIndex()
        && !isOverlappingStep(model.profile, current.configuration(), next)) {
      model.rejectEvent(node, SubCase.QUORUMS_DO_NOT_OVERLAP, change.get() + " in one step");
    }
    Entry pending = node.leadership == null ? null : findPendingChange(model, node, parent);
    if (pending != null) {
      model.rejectEvent(
          node,
          SubCase.PREVIOUS_CHANGE_UNCOMMITTED,
          change.get() + " before the change at " + pending + " was committed");
    }
    // Only the leader creates entries of its term, so one of them shows that it still led.
    boolean uncommitted =
        (node.leadership != null && node.log.commitKnown && node.log.commit.term != node.leadership)
            || (!model.complete && node.gap.hasNoCommitIn(term));
    // A joint quorum includes one of the current voters, so the joint entry is itself such a
    // commit.
    if (current.configuration().outgoingVoters() == 0
        && next.outgoingVoters() == 0
        && uncommitted) {
      model.rejectEvent(
          node,
          SubCase.NO_COMMIT_IN_OWN_TERM,
          change.get() + " before it committed an entry of term " + term.number);
    }
  }

  private static boolean isOverlappingStep(
      ProtocolProfile profile, Configuration current, Configuration next) {
    if (current.outgoingVoters() != 0) {
      return next.outgoingVoters() == 0
          && (next.voters() == current.voters() || next.voters() == current.outgoingVoters());
    } else if (next.outgoingVoters() != 0) {
      return profile.membershipChange() == ProtocolProfile.MembershipChange.JOINT
          && next.outgoingVoters() == current.voters();
    }
    return Long.bitCount(current.voters() ^ next.voters()) == 1;
  }

  /** Returns the last voter change through {@code last} if it is known to be uncommitted. */
  static @Nullable Entry findPendingChange(Model model, NodeState node, @Nullable Entry last) {
    Entry change =
        last == null || last.membership == null ? null : last.membership.findVoterChange();
    if (change == null || change.index <= model.history.getFormattedIndex()) {
      return null;
    }
    // Only the node itself can commit an entry of the term that it leads.
    Term leadership = node.leadership;
    boolean pending =
        model.complete
            ? !change.isSaved()
            : leadership != null
                && node.log.commitKnown
                && node.log.commit.index < change.index
                && (change.term == leadership
                    || CommitRules.isUnsaved(model, node, leadership, change));
    return pending ? change : null;
  }

  /**
   * Where a configuration takes effect on apply, a change needs a quorum of the voters that it
   * replaces. Those of an older configuration need not overlap with the new ones.
   */
  static void checkCommittedChange(Model model, NodeState node, Entry entry, long holders) {
    if (model.isEffectiveOnAppend()) {
      return;
    }
    Entry change = findPendingChange(model, node, entry);
    Membership replaced =
        change == null || change.membership == null ? null : change.membership.previous();
    model.recordPrecondition(Precondition.VOTER_CHANGE_ON_APPLY, replaced != null);
    if (replaced != null && !CommitRules.isQuorum(model, node, replaced.configuration(), holders)) {
      model.rejectEvent(
          node,
          SubCase.PREVIOUS_CHANGE_UNAPPLIED,
          "committed the change at "
              + change
              + " without a quorum of the voters "
              + replaced.configuration()
              + ", which it had not applied");
    }
  }

  /**
   * Returns the configuration by which the node must count votes and acknowledgements, if known.
   * Where gaps allow several, returns one that {@code hasQuorum} accepts, or else the newest.
   */
  static @Nullable Configuration findQuorumConfiguration(
      Model model, NodeState node, Predicate<Configuration> hasQuorum) {
    if (!model.isEffectiveOnAppend()
        || (node.log.install != null && node.log.installMayBeAdopted)) {
      checkConfiguration(model, node);
      if (node.configuration != null || model.isEffectiveOnAppend()) {
        return node.configuration;
      }
      List<Configuration> candidates = listApplicableConfigurations(node);
      return candidates.isEmpty()
          ? null
          : candidates.stream().filter(hasQuorum).findFirst().orElse(candidates.get(0));
    }
    return node.log.tip == null || node.log.tip.membership == null
        ? null
        : node.log.tip.membership.configuration();
  }

  /** Returns the last entry that the node may have applied, or null if unknown. */
  static @Nullable Entry findLastApplicable(NodeState node) {

    return node.log.commitKnown && !node.gap.mayVotersExceedCommit()
        ? node.log.commit
        : node.log.tip;
  }

  /** Returns the configurations that may be in force on apply, newest first; none if unknown. */
  private static List<Configuration> listApplicableConfigurations(NodeState node) {
    Entry last = findLastApplicable(node);
    return node.log.tip == null
            || node.log.install != null
            || last == null
            || last.membership == null
        ? List.of()
        : last.membership.listConfigurationsSince(getAppliedIndex(node));
  }

  /** Returns an index through which {@code node} has applied every configuration. */
  public static long getAppliedIndex(NodeState node) {
    return Math.max(node.log.adoptedSnapshot.index, node.apply.configurationIndex);
  }

  /**
   * Returns the index through which the voters of {@code state} show that a recovery applied the
   * log, which is at least {@code appliedIndex}; 0 where a configuration takes effect on append.
   */
  static long findAppliedIndex(Model model, RecoveredState state, Entry tip, long appliedIndex) {
    if (model.isEffectiveOnAppend()) {
      return 0;
    }
    long index = appliedIndex;
    for (Membership current = tip.membership; current != null; current = current.previous()) {
      if (current.configuration().equals(state.configuration())) {
        index = Math.max(appliedIndex, current.entry().index);
      }
      if (current.entry().index <= appliedIndex) {
        return index;
      }
    }
    return appliedIndex;
  }

  /**
   * Checks the claimed configuration against the history. It runs when the node next acts, because
   * one claim may follow a whole batch of appends.
   */
  public static void checkConfiguration(Model model, NodeState node) {
    Configuration actual = node.configuration;
    Entry tip = node.log.tip;
    Entry last = model.isEffectiveOnAppend() ? tip : findLastApplicable(node);
    if (tip == null || last == null) {
      return;
    } else if (last.membership == null) {
      adoptConfiguration(model, node, tip);
      return;
    }
    Membership expected = last.membership;
    model.recordPrecondition(Precondition.VOTERS_IN_USE, actual != null);

    if (model.isEffectiveOnAppend()
        && node.log.install == null
        && (actual == null || expected.matchesConfiguration(actual, node.joining))) {
      // However a gap is filled, any other claim would break this rule now. A joining node's empty
      // configuration is legal only where the initial one is, so the initial one can stand for it.
      node.configuration = Objects.requireNonNullElse(actual, expected.configuration());
      node.gap.recordVerified(expected.configuration());
      return;
    } else if (actual == null) {
      List<Configuration> candidates =
          model.isEffectiveOnAppend() ? List.of() : listApplicableConfigurations(node);
      node.configuration = candidates.size() == 1 ? candidates.get(0) : null;
      return;
    }
    if (model.isEffectiveOnAppend()
        ? expected.matchesConfiguration(actual, node.joining)
        : expected.matchesSince(getAppliedIndex(node), actual, node.joining)) {
      return;
    }
    Entry install = node.log.install;
    if (install != null
        && node.log.installMayBeAdopted
        && (install.membership == null
            || install.membership.matchesConfiguration(actual, node.joining))) {
      return;
    }
    SubCase subCase = SubCase.CONFIGURATION_ENTRY_IGNORED;
    if (actual.equals(Configuration.EMPTY)) {
      subCase = SubCase.NO_CONFIGURATION;
    } else if (!expected.matchesSince(0, actual, node.joining)) {
      subCase = SubCase.CONFIGURATION_NOT_IN_HISTORY;
    } else if (expected.entry().index <= node.log.adoptedSnapshot.index) {
      subCase = SubCase.SNAPSHOT_CONFIGURATION_IGNORED;
    }
    model.rejectEvent(
        node,
        new Defect(
            subCase,
            "uses the voters "
                + actual
                + ", but its history through "
                + last
                + " gives "
                + expected.configuration()),
        Comparison.createCorrect("history through " + tip),
        Comparison.createIncorrect(expected.configuration(), actual));
  }

  /** Where no log gives the configuration at {@code tip}, all others must agree with this claim. */
  private static void adoptConfiguration(Model model, NodeState node, Entry tip) {
    Configuration claimed = node.configuration;
    if (!model.ordered
        && model.isEffectiveOnAppend()
        && node.log.install == null
        && claimed != null
        && !claimed.equals(Configuration.EMPTY)) {
      model.history.recordSnapshot(tip, claimed);
      tip.membership = tip.snapshotMembership;
    }
  }

  /**
   * Where a configuration takes effect on apply, a candidate must have applied every committed one.
   * A request may wait for a sync while a leader of {@code termNumber} or later announces a commit.
   */
  static void checkCampaign(Model model, NodeState node, long termNumber) {
    Membership committed = node.log.commit.membership;
    Entry last = findLastApplicable(node);
    if (model.isEffectiveOnAppend()
        || last == null
        || last.membership == null
        || committed == null
        || node.configuration == null) {
      return;
    }
    model.recordPrecondition(Precondition.CAMPAIGN_ON_APPLY);
    if (last.membership.matchesSince(node.log.commit.index, node.configuration, node.joining)) {
      return;
    }
    String message =
        "campaigned with the voters "
            + node.configuration
            + " after it committed "
            + committed.configuration();
    int leader = model.history.getTerm(termNumber).leader;
    if (node.vote.receivedTerm < termNumber || leader == node.id) {
      model.rejectEvent(node, SubCase.CAMPAIGN_WITH_UNAPPLIED_CHANGE, message);
    } else if (node.vote.observedReceivedTerm < termNumber && leader == NodeSet.NO_NODE) {
      model.addUndecided(
          node,
          Rule.UNSAFE_MEMBERSHIP_CHANGE,
          message + ", and a gap may hide a leader that ended the campaign");
    }
  }

  static Comparison compareVoters(
      @Nullable Membership expected, @Nullable Configuration actual, boolean joining) {
    if (expected == null || actual == null) {
      return Comparison.UNKNOWN;
    }
    return expected.matchesConfiguration(actual, joining)
        ? Comparison.createCorrect(actual)
        : Comparison.createIncorrect(expected.configuration(), actual);
  }
}
