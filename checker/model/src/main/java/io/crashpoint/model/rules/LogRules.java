package io.crashpoint.model.rules;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import java.util.Objects;

/**
 * Invariant: a log is a path of the history tree. It loses an acknowledged entry only to a leader
 * whose log lacks that entry.
 */
public final class LogRules {
  private LogRules() {}

  public static void checkAppend(Model model, NodeState node, Event.EntryAppended event) {
    LogEntry content = event.entry();
    Entry parent = model.findEntry(content.index() - 1, event.previousTerm());
    if (parent != null
        && parent == node.log.install
        && node.log.tip != null
        && !parent.isPrefixOf(node.log.tip)) {
      node.addHistory(node.log.tip);
      node.log.durable = model.history.getCommonPrefix(node.log.durable, parent);
      node.log.tip = parent;
    }
    model.recordPrecondition(Precondition.APPEND);
    if (parent == null || (node.log.tip != null && parent != node.log.tip)) {
      model.rejectEvent(
          node,
          SubCase.APPEND_NOT_CONTIGUOUS,
          "appended "
              + Entry.formatPosition(content.index(), content.term())
              + " after an entry of term "
              + event.previousTerm()
              + (node.log.tip == null
                  ? " that cannot exist"
                  : ", but its log ends at " + node.log.tip));
      return;
    }
    if (!model.complete) {
      ElectionRules.checkImpliedElection(model, node, content);
    } else if (model.history.findDefined(content.index(), content.term()) == null) {
      ElectionRules.checkEntryCreation(model, node, content);
    }
    Entry entry = model.history.defineEntry(content, parent);
    if (entry == null) {
      model.rejectEvent(
          node,
          SubCase.ENTRY_DIFFERS,
          "appended an entry at "
              + Entry.formatPosition(content.index(), content.term())
              + " whose content or predecessor differs from another copy");
      return;
    }
    Entry known = node.log.install == null ? node.log.commit : node.log.install;
    if (entry.index <= known.index && entry.isMissingFrom(known)) {
      model.rejectEvent(
          node,
          SubCase.APPEND_REPLACES_SAVED_ENTRY,
          "appended " + entry + ", but knows another history to be saved through " + known);
    }
    if (node.leadership == entry.term) {
      model.history.recordCreation(entry);
    } else {
      node.leadership = null;
    }
    if (content.configuration() != null) {
      node.gap.recordConfigurationChange();
      MembershipRules.checkChange(model, node, parent, entry.term, content.configuration());
      node.configurationJustAppended = true;
    }

    node.setTip(entry, parent);
    node.log.installMayBeAdopted = false;
    if (node.log.install != null
        && entry.index > node.log.install.index
        && node.log.durable.index >= node.log.install.index) {
      node.log.install = null;
    }
  }

  public static void checkTruncation(Model model, NodeState node, long firstRemovedIndex) {
    Entry tip = node.log.tip;
    if (tip != null && firstRemovedIndex > tip.index) {
      return;
    }
    Entry kept = tip == null ? null : tip.findAncestor(Math.max(0, firstRemovedIndex - 1));
    if (tip == null || kept == null) {
      node.forgetLog(model.history);
      return;
    }
    checkLeaderKeepsLog(model, node, kept);
    Entry install = node.log.install;
    Entry removed = tip.findAncestor(kept.index + 1);
    // Entries that an incoming snapshot replaces may leave memory early, but the disk must still
    // keep
    // them.
    boolean replaced =
        install != null
            && node.log.installMayBeAdopted
            && removed != null
            && !removed.isMissingFrom(install);
    if (!replaced) {
      model.recordPrecondition(Precondition.TRUNCATION);
      checkDiscard(
          model, node, kept, SubCase.TRUNCATION_BELOW_COMMIT, SubCase.TRUNCATION_WITHOUT_CONFLICT);
      node.promises.lowerRequiredDurable(model.history, kept);
    }
    node.addHistory(tip);
    node.log.tip = kept;
    node.gap.recordTruncation(kept.index);
    node.log.durable = model.history.getCommonPrefix(node.log.durable, kept);
    node.log.truncationPending = true;
  }

  /** A leader only appends, because its voters compared their logs with the whole of its own. */
  static void checkLeaderKeepsLog(Model model, NodeState node, Entry kept) {
    if (node.leadership != null && node.vote.receivedTerm <= node.term) {
      model.rejectEvent(
          node,
          SubCase.LEADER_LOG_REPLACED,
          "replaced its log with one that ends at " + kept + " while it led term " + node.term);
    }
    node.leadership = null;
  }

  /** Checks that the node may drop its entries after {@code kept}. */
  static void checkDiscard(
      Model model, NodeState node, Entry kept, SubCase belowCommit, SubCase withoutConflict) {
    if (node.log.commit.index > kept.index) {
      rejectDiscard(
          model,
          node,
          kept,
          node.log.commit,
          new Defect(
              belowCommit,
              "cut its log back to " + kept + ", below its commit point at " + node.log.commit));
    }
    Entry acknowledged = node.promises.acknowledged;
    Entry removed = acknowledged.findAncestor(kept.index + 1);
    if (removed != null && !mayConflictWithLeader(model, node, removed)) {
      rejectDiscard(
          model,
          node,
          kept,
          acknowledged,
          new Defect(
              withoutConflict,
              "cut its log back to "
                  + kept
                  + ", but it had acknowledged "
                  + acknowledged
                  + " and its leader's log holds "
                  + removed));
    }
  }

  private static boolean mayConflictWithLeader(Model model, NodeState node, Entry removed) {
    if (removed.isPrefixOf(model.history.getCommittedThrough(node.term))) {
      return false;
    } else if (node.vote.receivedTerm == Long.MAX_VALUE) {
      return true;
    }
    for (long number = Math.max(node.term, node.vote.receivedTerm); number >= node.term; ) {
      Term term = model.history.getTerm(number);
      boolean mayHaveLeader = !model.complete || term.leader != NodeSet.NO_NODE;
      if (mayHaveLeader && !term.isInLeaderLog(removed)) {
        return true;
      }
      number =
          model.complete
              ? Objects.requireNonNullElse(model.history.terms.lowerKey(number), -1L)
              : number - 1;
    }
    return false;
  }

  private static void rejectDiscard(
      Model model, NodeState node, Entry kept, Entry requiredDurable, Defect defect) {
    model.rejectEvent(
        node,
        defect,
        Comparison.createIncorrect("history through " + requiredDurable, "history through " + kept),
        MembershipRules.compareVoters(
            requiredDurable.membership,
            kept.membership == null ? null : kept.membership.configuration(),
            node.joining));
  }

  /** A notice that arrives after its entry was truncated covers only what the log still shares. */
  public static void recordDurable(Model model, NodeState node, Event.LogDurable event) {
    Entry entry = model.findEntry(event.index(), event.term());
    model.recordPrecondition(Precondition.DURABILITY_NOTICE);

    if (entry == null || !node.mayHaveHeld(entry)) {
      model.rejectEvent(
          node,
          SubCase.NOTICE_FOR_UNKNOWN_ENTRY,
          "reported "
              + Entry.formatPosition(event.index(), event.term())
              + " durable, but it never held that entry");
      return;
    }
    if (node.log.tip == null) {

      return;
    }
    Entry covered = entry.findCommonPrefix(node.log.tip);
    if (covered == null) {
      node.log.durable = node.log.tip;
      return;
    }
    if (covered.index > node.log.durable.index) {
      node.log.durable = covered;
    }
    node.promises.raiseRequiredDurable(covered);
    node.log.truncationPending &= covered != entry;
  }
}
