package io.crashpoint.model.partial;

import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.UnverifiedCommit;
import io.crashpoint.model.rules.CommitRules;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a leader can have learned that an entry of an earlier term is saved, when it
 * commits that entry without a quorum for its own term. A gap of an earlier leader may hide that
 * commit, but the new leader can know of it only from a message, and a sender records its commit
 * index before any message that depends on it. This check reads the trace again and keeps message
 * ids, so it runs only for such a commit.
 */
public final class CommitOriginCheck implements EventSink {
  /** What is known of one node's commit index, relative to the checked index. */
  private static final class Sender {
    /** The messages to the leader whose sending a later event may show to precede the commit. */
    final List<Long> undecidedMessageIds = new ArrayList<>();

    int incarnation;
    long nextSequence;
    boolean committed;
    boolean mayHaveCommitted;
  }

  private final UnverifiedCommit commit;
  private final Map<Integer, Sender> senders = new HashMap<>();

  /** The messages that the leader's incarnation received before its commit. */
  private final Set<Long> receivedIds = new HashSet<>();

  /** For each message to the leader, whether its sender had committed the index, if known. */
  private final Map<Long, Boolean> senderCommittedById = new HashMap<>();

  private boolean committedInEarlierIncarnation;

  public CommitOriginCheck(UnverifiedCommit commit) {
    this.commit = commit;
  }

  /** Keeps a commit of {@code index} for this check unless the observed events justify it. */
  static void recordCommit(Model model, NodeState node, long index) {
    Term term = model.history.terms.get(node.term);
    if (term == null
        || index >= term.firstIndex
        || index <= Math.max(node.log.commit.index, model.history.getFormattedIndex())
        || !mayLead(node, term)
        || index <= model.history.getCommittedThrough(term.number - 1).index) {
      return;
    }
    Entry entry = node.log.findEntry(index);
    Configuration configuration =
        node.leadership == term
            ? CommitRules.findCommitConfiguration(
                model, node, CommitRules.getHolders(node, term.firstIndex))
            : null;
    Violation violation = null;
    if (entry != null && configuration != null && node.gap.lastAffectedIndex < term.firstIndex) {
      Defect defect = CommitRules.findQuorumDefect(model, node, term, entry, configuration);
      if (defect == null) {
        return;
      } else if (!node.gap.seen && node.vote.receivedTerm != Long.MAX_VALUE) {
        violation = defect.createViolation(node, Comparison.UNKNOWN, Comparison.UNKNOWN);
      }
    }
    model.unverifiedCommits.add(
        new UnverifiedCommit(node.id, node.incarnation, node.sequence, index, violation));
  }

  /** After a gap, a node that won {@code term} may still lead it until it hears of a later term. */
  private static boolean mayLead(NodeState node, Term term) {
    return node.leadership == term
        || (node.gap.seen
            && term.leader == node.id
            && term.leaderIncarnation == node.incarnation
            && term.leaderSequence < node.sequence
            && node.vote.leaderMessageTerm <= term.number);
  }

  @Override
  public void accept(int node, int incarnation, long sequence, Event event) {
    Sender sender = senders.get(node);
    if (sender == null || sender.incarnation != incarnation) {
      sender = new Sender();
      sender.incarnation = incarnation;
      sender.mayHaveCommitted = true;
      senders.put(node, sender);
    }
    sender.mayHaveCommitted |= sequence != sender.nextSequence;
    sender.nextSequence = sequence + 1;
    if (event instanceof Event.MessageSent sent && sent.receiver() == commit.node()) {
      if (sender.committed || !sender.mayHaveCommitted) {
        senderCommittedById.put(sent.messageId(), sender.committed);
      } else {
        sender.undecidedMessageIds.add(sent.messageId());
      }
    } else if (event instanceof Event.MessageReceived received
        && node == commit.node()
        && incarnation == commit.incarnation()
        && sequence < commit.sequence()) {
      receivedIds.add(received.messageId());
    }
    sender.committed |= getSavedIndex(event) >= commit.index();
    committedInEarlierIncarnation |=
        sender.committed && node == commit.node() && incarnation < commit.incarnation();
    // A commit index only rises within an incarnation, so these two events bound the earlier ones.
    if (!sender.committed
        && (event instanceof Event.Committed || event instanceof Event.Recovered)) {
      sender.undecidedMessageIds.forEach(messageId -> senderCommittedById.put(messageId, false));
      sender.undecidedMessageIds.clear();
      sender.mayHaveCommitted = false;
    }
  }

  /** Returns the highest index that {@code event} shows its node to know as saved. */
  private static long getSavedIndex(Event event) {
    if (event instanceof Event.Committed committed) {
      return committed.index();
    } else if (event instanceof Event.Applied applied) {
      return applied.index();
    } else if (event instanceof Event.InstallStarted started) {
      return started.snapshot().index();
    } else if (event instanceof Event.InstallFinished finished) {
      return finished.snapshot().index();
    } else if (event instanceof Event.Recovered recovered) {
      SnapshotMetadata snapshot = recovered.state().snapshot();
      return Math.max(recovered.state().commitIndex(), snapshot == null ? 0 : snapshot.index());
    }
    return 0;
  }

  /** Returns whether an observed event shows how the leader knew that the index is saved. */
  public boolean hasOrigin() {
    return committedInEarlierIncarnation
        || receivedIds.stream()
            .anyMatch(messageId -> senderCommittedById.getOrDefault(messageId, false));
  }

  /** Returns whether a gap may hide the commit index of the sender of a received message. */
  public boolean mayHideOrigin() {
    return !senderCommittedById.keySet().containsAll(receivedIds);
  }
}
