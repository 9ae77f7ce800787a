package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: the saved history only grows, and only when a leader commits an entry of its own term
 * that a quorum of every voter set in force holds durably. Other nodes commit what is saved.
 */
public final class CommitRules {
  private CommitRules() {}

  public static void checkCommit(Model model, NodeState node, long index) {
    if (index <= node.log.commit.index) {
      return;
    }
    Entry entry = node.log.findEntry(index);
    if (entry == null) {
      if (node.log.tip != null && index > node.log.tip.index && !node.gap.mayHideLogChange()) {
        model.rejectEvent(
            node,
            SubCase.COMMIT_BEYOND_LOG,
            "committed index " + index + ", but its log ends at " + node.log.tip);
      }
      return;
    }
    Term leadership = node.leadership;
    model.recordPrecondition(Precondition.FOLLOWER_COMMIT, leadership == null);
    if (leadership != null
        && (entry.term == leadership || isUnsaved(model, node, leadership, entry))) {
      checkQuorum(model, node, leadership, entry);
      markSaved(model, node, entry);
      model.history.recordCommit(leadership, entry);
    } else if (!acceptSaved(model, node, entry)) {
      model.rejectEvent(
          node,
          entry.conflictsWith(model.history.saved)
              ? SubCase.CONFLICTS_WITH_SAVED
              : SubCase.NOT_COMMITTED_BY_LEADER,
          "committed " + entry + ", but the saved history ends at " + model.history.saved);
    }
    node.log.commit = entry;
    node.log.commitKnown = true;
  }

  /**
   * Returns whether the leader of {@code term} cannot have learned that {@code entry} is saved. An
   * earlier leader that committed it has an entry at or after it in this leader's log.
   */
  static boolean isUnsaved(Model model, NodeState node, Term term, Entry entry) {
    if (model.complete) {
      return !entry.isSaved();
    } else if (Math.max(node.vote.receivedTerm, node.vote.leaderMessageTerm) > term.number) {
      return false;
    }
    Entry last = term.base != null && entry.isPrefixOf(term.base) ? term.base : null;
    while (last != null && last.index >= entry.index) {
      last = last.term.finalCommitIndex < entry.index ? last.term.base : null;
    }
    return last != null;
  }

  /**
   * Returns whether {@code entry} may be saved. In an incomplete trace the leader's commit may be
   * hidden, so the claim is adopted, and it must agree with every other.
   */
  static boolean acceptSaved(Model model, NodeState node, Entry entry) {
    if (!model.complete || (!entry.isSaved() && entry.index <= model.history.getFormattedIndex())) {
      markSaved(model, node, entry);
    }
    return entry.isSaved();
  }

  /**
   * Returns whether a leader of a term through {@code lastTerm} may have committed {@code entry}.
   */
  public static boolean mayBeCommitted(Model model, Entry entry, long lastTerm) {
    History history = model.history;
    if (entry.index <= history.getFormattedIndex()) {
      return true;
    }
    long number = entry.term.number;
    do {
      Term term = history.terms.get(number);
      if ((term == null || term.leader == NodeSet.NO_NODE)
          ? number <= history.hiddenLeaderTerm
          : entry.index <= term.finalCommitIndex) {
        model.hiddenCommitAssumed |=
            term == null || term.committed == null || term.committed.index < entry.index;
        return true;
      }
      Long nextKnown = history.terms.higherKey(number);
      if (number < history.hiddenLeaderTerm) {
        number++;
      } else if (nextKnown == null) {
        return false;
      } else {
        number = nextKnown;
      }
    } while (number <= lastTerm);
    return false;
  }

  public static void markSaved(Model model, NodeState node, Entry entry) {
    Entry conflict = model.history.findSavedConflict(entry);
    if (conflict != null) {
      model.rejectEvent(
          node,
          SubCase.TWO_SAVED_HISTORIES,
          "treats "
              + entry
              + " as saved, which conflicts with the saved history through "
              + conflict);
    }
    model.history.markSaved(entry);
  }

  /** Returns how a commit of {@code entry} by the leader of {@code term} lacks a quorum, if so. */
  public static @Nullable Defect findQuorumDefect(
      Model model, NodeState node, Term term, Entry entry, Configuration configuration) {
    long holders = getHolders(node, Math.max(entry.index, term.firstIndex));
    if (isQuorum(model, node, configuration, holders)) {
      return null;
    }
    SubCase subCase = SubCase.TOO_FEW_ACKNOWLEDGEMENTS;
    if (isQuorum(model, node, configuration, getHolders(node, entry.index))) {
      subCase = SubCase.ENTRY_OF_EARLIER_TERM;
    } else if (isQuorum(model, node, configuration, holders | NodeSet.createSingleton(node.id))) {
      subCase = SubCase.LEADER_COPY_NOT_DURABLE;
    }
    return new Defect(
        subCase,
        "committed "
            + entry
            + " in term "
            + term.number
            + (entry.term == term
                ? ", but it knows that entry"
                : ", but it knows an entry of that term")
            + " to be durable only on {"
            + NodeSet.formatNodes(holders)
            + "} and its voters are "
            + configuration);
  }

  private static void checkQuorum(Model model, NodeState node, Term term, Entry entry) {
    long holders = getHolders(node, Math.max(entry.index, term.firstIndex));
    Configuration configuration = findCommitConfiguration(model, node, holders);
    if (node.gap.mayHideQuorum(entry.index)) {
      return;
    } else if (configuration == null) {
      configuration =
          HiddenEntryRules.findViolatedConfiguration(
              model,
              node,
              Rule.COMMIT_WITHOUT_QUORUM,
              voters -> isQuorum(model, node, voters, holders));
    }
    if (configuration == null) {
      return;
    }
    model.recordPrecondition(Precondition.LEADER_COMMIT);
    Defect defect = findQuorumDefect(model, node, term, entry, configuration);
    if (defect != null) {
      model.rejectEvent(node, defect, Comparison.UNKNOWN, Comparison.UNKNOWN);
    }
    MembershipRules.checkCommittedChange(model, node, entry, holders);
    // After a gap, node.log.durable is only an upper bound; an observed notice also raises what is
    // required to be durable.
    if (node.log.durable.index >= Math.max(entry.index, term.firstIndex)
        && (model.complete || entry.isPrefixOf(node.promises.requiredDurable))) {
      node.promises.raiseAcknowledged(entry, term.number);
    }
  }

  /**
   * Returns the leader's configuration; where gaps allow several, one in which {@code holders}
   * suffice.
   */
  public static @Nullable Configuration findCommitConfiguration(
      Model model, NodeState node, long holders) {
    return MembershipRules.findQuorumConfiguration(
        model, node, candidate -> isQuorum(model, node, candidate, holders));
  }

  public static long getHolders(NodeState node, long index) {
    long holders = 0;
    for (int peer = 0; peer < node.matchIndexes.length; peer++) {
      if ((peer == node.id ? node.log.durable.index : node.matchIndexes[peer]) >= index) {
        holders |= NodeSet.createSingleton(peer);
      }
    }
    return holders;
  }

  public static boolean isQuorum(
      Model model, NodeState node, Configuration configuration, long holders) {
    return Quorums.isMajority(configuration, holders)
        || (model.profile.commitQuorum() == ProtocolProfile.CommitQuorum.HALF_OF_EVEN
            && Quorums.isHalfOfEven(configuration, holders)
            && MembershipRules.findPendingChange(model, node, node.log.tip) == null);
  }
}
