package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.util.Objects;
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
    Supplier<String> change =
        () ->
            "changed the voters from "
                + current.configuration()
                + " to "
                + next
                + " at index "
                + (parent.index + 1);
    if (parent.index >= model.history.formattedIndex
        && !isOverlappingStep(model.profile, current.configuration(), next)) {
      model.rejectEvent(
          node,
          Rule.UNSAFE_MEMBERSHIP_CHANGE,
          "quorums-do-not-overlap",
          change.get() + " in one step");
    }
    Entry pending = node.leadership == null ? null : findPendingChange(model, node, parent);
    if (pending != null) {
      model.rejectEvent(
          node,
          Rule.UNSAFE_MEMBERSHIP_CHANGE,
          "previous-change-uncommitted",
          change.get() + " before the change at " + pending + " was committed");
    }
    // Only the leader creates entries of its term, so one of them shows that it still led.
    boolean uncommitted =
        (node.leadership != null && node.log.commitKnown && node.log.commit.term != node.leadership)
            || (!model.complete && node.gap.uncommittedTerm == term);
    if (current.configuration().outgoingVoters() == 0 && uncommitted) {
      model.rejectEvent(
          node,
          Rule.UNSAFE_MEMBERSHIP_CHANGE,
          "no-commit-in-own-term",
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
    if (change == null || change.index <= model.history.formattedIndex) {
      return null;
    }
    // Only the node itself can commit an entry of the term that it leads.
    boolean pending =
        model.complete
            ? !change.isSaved()
            : change.term == node.leadership
                && node.log.commitKnown
                && node.log.commit.index < change.index;
    return pending ? change : null;
  }

  /**
   * Returns the configuration by which the node must count votes and acknowledgements, if known.
   */
  public static @Nullable Configuration findQuorumConfiguration(Model model, NodeState node) {
    if (!model.isEffectiveOnAppend()
        || (node.log.install != null && node.log.installMayBeAdopted)) {
      checkConfiguration(model, node);
      return node.configuration;
    }
    return node.log.tip == null || node.log.tip.membership == null
        ? null
        : node.log.tip.membership.configuration();
  }

  /**
   * Checks the claimed configuration against the history. It runs when the node next acts, because
   * one claim may follow a whole batch of appends.
   */
  public static void checkConfiguration(Model model, NodeState node) {
    Configuration actual = node.configuration;
    Entry tip = node.log.tip;
    Entry last = model.isEffectiveOnAppend() ? tip : node.log.commit;
    if (tip == null || last == null || last.membership == null) {
      return;
    }
    Membership expected = last.membership;
    if (model.isEffectiveOnAppend()
        && node.log.install == null
        && (actual == null || expected.matchesConfiguration(actual, node.joining))) {
      // However a gap is filled, any other claim would break this rule now. A joining node's empty
      // configuration is legal only where the initial one is, so the initial one can stand for it.
      node.configuration = Objects.requireNonNullElse(actual, expected.configuration());
      node.gap.recordVerified(expected.configuration());
      return;
    } else if (actual == null) {
      return;
    }
    if (model.isEffectiveOnAppend()
        ? expected.matchesConfiguration(actual, node.joining)
        : !node.log.commitKnown
            || expected.matchesSince(node.log.adoptedSnapshot.index, actual, node.joining)) {
      return;
    }
    Entry install = node.log.install;
    if (install != null
        && node.log.installMayBeAdopted
        && (install.membership == null
            || install.membership.matchesConfiguration(actual, node.joining))) {
      return;
    }
    String cause = "configuration-entry-ignored";
    if (actual.equals(Configuration.EMPTY)) {
      cause = "no-configuration";
    } else if (!expected.matchesSince(0, actual, node.joining)) {
      cause = "configuration-not-in-history";
    } else if (expected.entry().index <= node.log.adoptedSnapshot.index) {
      cause = "snapshot-configuration-ignored";
    }
    model.rejectEvent(
        node,
        new Defect(
            Rule.WRONG_VOTERS,
            cause,
            "uses the voters "
                + actual
                + ", but its history through "
                + last
                + " gives "
                + expected.configuration()),
        Comparison.createCorrect("history through " + tip),
        Comparison.createIncorrect(expected.configuration(), actual));
  }

  /**
   * Where a configuration takes effect on apply, a candidate must have applied every committed one.
   */
  static void checkCampaign(Model model, NodeState node) {
    Membership committed = node.log.commit.membership;
    if (!model.isEffectiveOnAppend()
        && node.log.commitKnown
        && committed != null
        && node.configuration != null
        && !committed.matchesConfiguration(node.configuration, node.joining)) {
      model.rejectEvent(
          node,
          Rule.UNSAFE_MEMBERSHIP_CHANGE,
          "campaign-with-unapplied-change",
          "campaigned with the voters "
              + node.configuration
              + " after it committed "
              + committed.configuration());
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
