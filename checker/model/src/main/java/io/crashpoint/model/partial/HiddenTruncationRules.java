package io.crashpoint.model.partial;

import io.crashpoint.model.Rule;
import io.crashpoint.model.rules.AcknowledgementRules;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.Objects;

/**
 * A gap before a restart may hide a truncation, which releases the node from uncommitted entries.
 * If a recovery lacks such an entry, and the trace shows no leader that would have made the node
 * remove it, the loss is undecided.
 */
final class HiddenTruncationRules {
  private HiddenTruncationRules() {}

  /** Runs before a gap weakens the promises of {@code node}. */
  static void recordGap(NodeState node) {
    if (node.log.tip != null) {
      node.gap.requiredBeforeGap = node.promises.requiredDurable;
      node.gap.termBeforeGap = node.term;
    }
  }

  /** An acknowledgement shows an entry of the log although a gap hides the log's end. */
  static void recordSent(Model model, NodeState node, Event.MessageSent sent) {
    Message message = sent.message();
    if (node.log.tip != null
        || !AcknowledgementRules.isAcknowledgement(message)
        || message.index() <= 0) {
      return;
    }
    Term term = model.history.getTerm(message.term());
    Entry entry =
        term.leader == sent.receiver()
            ? AcknowledgementRules.findAcknowledged(model, term, message)
            : null;
    Entry requiredDurable = node.gap.requiredBeforeGap;
    if (entry != null && (requiredDurable == null || requiredDurable.isPrefixOf(entry))) {
      node.gap.requiredBeforeGap = entry;
      node.gap.termBeforeGap = message.term();
    }
  }

  static void recordStateChange(NodeState node, Event event) {
    if (node.gap.requiredBeforeGap != null
        && (event instanceof Event.EntryAppended
            || event instanceof Event.LogTruncated
            || event instanceof Event.InstallStarted
            || event instanceof Event.InstallFinished)) {
      node.gap.requiredBeforeGap = null;
    }
  }

  /** Runs after the rules have adopted {@code state}. */
  static void checkRecovered(Model model, NodeState node, RecoveredState state) {
    Entry requiredDurable = node.gap.requiredBeforeGap;
    node.gap.requiredBeforeGap = null;
    Entry tip = Objects.requireNonNull(node.log.tip);
    if (requiredDurable == null || !requiredDurable.isMissingFrom(tip)) {
      return;
    }
    Entry removed =
        Objects.requireNonNullElse(
            requiredDurable.findAncestor(
                model.history.getCommonPrefix(requiredDurable, tip).index + 1),
            requiredDurable);
    long firstTerm = Math.min(node.gap.termBeforeGap, state.term());
    if (model.history.terms.subMap(firstTerm, true, state.term(), true).values().stream()
        .noneMatch(term -> mayConflict(term, removed))) {
      model.addUndecided(
          Rule.DURABLE_ENTRY_LOST,
          node.id,
          node.incarnation,
          node.sequence,
          "recovered a history through "
              + tip
              + ", but had to keep "
              + requiredDurable
              + " beside a gap, and the trace shows no leader whose log lacks "
              + removed);
    }
  }

  private static boolean mayConflict(Term term, Entry entry) {
    return (term.leader != NodeSet.NO_NODE || !term.entries.isEmpty())
        && !term.isInLeaderLog(entry);
  }
}
