package io.crashpoint.model.partial;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.rules.AcknowledgementRules;
import io.crashpoint.model.rules.MembershipRules;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.QuorumEvidence;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import java.util.List;
import java.util.Objects;

/**
 * Judges a leader's commit beside its gaps by their length. Each append, acknowledgement and notice
 * that the commit needs and the trace lacks takes one missing event.
 */
final class HiddenQuorumRules {
  private HiddenQuorumRules() {}

  /** Runs before the rules check {@code event}. */
  static void checkEvent(Model model, NodeState node, Event event) {
    QuorumEvidence evidence = node.gap.quorum;
    if (event instanceof Event.MessageReceived received) {
      if (AcknowledgementRules.isAcknowledgement(received.message())) {
        evidence.raiseDurableIndex(received.sender(), received.message().index());
      }
    } else if (event instanceof Event.LogDurable durable) {
      evidence.raiseDurableIndex(node.id, durable.index());
    } else if (event instanceof Event.EntryAppended appended) {
      evidence.recordAppend(appended.entry().index(), node.counters.missingEventCount);
      if (evidence.leadership != null && evidence.leadership.number != appended.entry().term()) {
        evidence.leadership = null;
      }
    } else if (event instanceof Event.Committed committed) {
      checkCommit(model, node, committed.index());
    } else if (event instanceof Event.SteppedDown
        || event instanceof Event.LogTruncated
        || event instanceof Event.InstallStarted
        || event instanceof Event.InstallFinished) {
      evidence.leadership = null;
    }
  }

  /** Runs after the rules have accepted an event. */
  static void recordLeadership(NodeState node) {
    Term term = node.leadership;
    if (term != null) {
      term.lastLeaderSequence = Math.max(term.lastLeaderSequence, node.sequence);
      node.gap.quorum.leadership = node.vote.receivedTerm <= term.number ? term : null;
      node.gap.quorum.missingCountAtLeadership = node.counters.missingEventCount;
    }
  }

  private static void checkCommit(Model model, NodeState node, long index) {
    Entry lastKnown = Objects.requireNonNullElse(node.log.tip, node.gap.tipBeforeGap);
    Term term = lastKnown.term;
    QuorumEvidence evidence = node.gap.quorum;
    if (!node.gap.seen
        || index <= node.log.commit.index
        || index < term.firstIndex
        || (node.leadership == term && node.log.tip != null && index > node.gap.lastAffectedIndex)
        || !isLeader(node, term)) {
      return;
    }
    List<Configuration> configurations = listConfigurations(model, node, lastKnown, index);
    long holders = evidence.getHolders(index);
    long appendCount = Math.max(0, index - lastKnown.index);
    long missingCount = node.counters.missingEventCount - evidence.getMissingCountBefore(index);
    if (configurations.isEmpty()
        || canCompleteQuorum(model, configurations, holders, missingCount - appendCount)
        || (node.log.tip == null
            && canCompleteQuorum(
                model,
                Quorums.listAdjacentConfigurations(configurations.get(0)),
                holders,
                missingCount
                    - Math.max(countAppendsToChange(lastKnown, missingCount), appendCount)))) {
      return;
    }
    model.rejectEvent(
        node,
        SubCase.TOO_FEW_ACKNOWLEDGEMENTS,
        "committed %s, but it recorded that entry as durable only on {%s}, its voters are %s, and its gaps since then hide only %s of its events"
            .formatted(
                Entry.formatPosition(index, term.number),
                NodeSet.formatNodes(holders),
                configurations.get(0),
                missingCount));
  }

  /**
   * Counts the entries after {@code last} through the first that may change the voters, up to
   * {@code maxCount} + 1.
   */
  private static long countAppendsToChange(Entry last, long maxCount) {
    long count = 1;
    for (; count <= maxCount; count++) {
      Entry entry = last.term.findEntry(last.index + count);
      if (entry == null || entry.content == null || entry.content.configuration() != null) {
        break;
      }
    }
    return count;
  }

  /**
   * Returns whether {@code node} leads {@code term} however its gaps are filled: it does so later,
   * or it lacks only one event, which cannot both deliver a later term and depose it.
   */
  private static boolean isLeader(NodeState node, Term term) {
    QuorumEvidence evidence = node.gap.quorum;
    return term.leader == node.id
        && term.leaderIncarnation == node.incarnation
        && (node.leadership == term
            || node.sequence < term.lastLeaderSequence
            || (evidence.leadership == term
                && node.counters.missingEventCount - evidence.missingCountAtLeadership <= 1
                && Math.max(node.term, node.vote.leaderMessageTerm) <= term.number));
  }

  /**
   * Returns the configurations in which {@code index} may be committed with a log that ends at
   * {@code lastKnown}, newest first. Returns none if one is unknown, or if recorded
   * acknowledgements can have committed the first of two hidden changes.
   */
  private static List<Configuration> listConfigurations(
      Model model, NodeState node, Entry lastKnown, long index) {
    QuorumEvidence evidence = node.gap.quorum;
    long nextIndex = lastKnown.index + 1;
    if (lastKnown.membership == null
        || (node.counters.missingEventCount - evidence.getMissingCountBefore(nextIndex) > 1
            && evidence.getHolders(nextIndex) != 0)) {
      return List.of();
    }
    return lastKnown.membership.listConfigurationsSince(
        model.isEffectiveOnAppend() ? index : MembershipRules.getAppliedIndex(node));
  }

  /** Returns whether {@code eventCount} further holders can give a quorum in any configuration. */
  private static boolean canCompleteQuorum(
      Model model, List<Configuration> configurations, long holders, long eventCount) {
    for (Configuration configuration : configurations) {
      int voterCount = Long.bitCount(configuration.voters());
      boolean halfSuffices =
          model.profile.commitQuorum() == ProtocolProfile.CommitQuorum.HALF_OF_EVEN
              && voterCount % 2 == 0;
      if (Quorums.countMissingVoters(configuration, holders) - (halfSuffices ? 1 : 0)
          <= eventCount) {
        return true;
      }
    }
    return false;
  }
}
