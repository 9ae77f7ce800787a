package io.crashpoint.model.rules;

import io.crashpoint.model.Answer;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.StateDigest;
import org.jspecify.annotations.Nullable;

/** Invariant: a state machine always holds the state after some prefix of the saved history. */
public final class StateMachineRules {
  private StateMachineRules() {}

  public static void checkApplied(Model model, NodeState node, Event.Applied event) {
    Entry entry = findSaved(model, node, event.index());
    StateDigest actual = new StateDigest(event.index(), event.stateDigest(), true);
    model.recordPrecondition(Precondition.APPLY);

    if (entry == null) {
      if (model.complete) {
        rejectApply(
            model,
            node,
            SubCase.ENTRY_NOT_SAVED,
            actual,
            "a prefix of the saved history through " + model.history.saved);
      }
    } else if (entry.content != null && entry.content.commandHash() != event.commandHash()) {
      rejectApply(model, node, SubCase.WRONG_COMMAND, actual, "the command saved at " + entry);
    } else if (entry.state == null) {
      entry.state = actual;
    } else if (!entry.state.equals(actual)) {
      rejectApply(
          model,
          node,
          event.index() <= node.apply.index ? SubCase.COMMAND_REPEATED : SubCase.COMMAND_SKIPPED,
          actual,
          formatState(entry.state));
    }
    node.gap.recordApply(model.history, node.apply.index, event.index());
    node.apply.index = event.index();
    node.apply.indexKnown = true;
    node.apply.configurationIndex = event.index();
  }

  private static void rejectApply(
      Model model, NodeState node, SubCase subCase, StateDigest actual, String expected) {
    model.rejectEvent(
        node,
        new Defect(
            subCase,
            "applied a command at index "
                + actual.lastCommandIndex()
                + (node.apply.indexKnown ? " after index " + node.apply.index : "")
                + "; expected "
                + expected),
        Comparison.createIncorrect(expected, formatState(actual)),
        compareCurrentVoters(node));
  }

  public static void checkRestored(Model model, NodeState node, StateDigest state) {
    model.recordPrecondition(Precondition.RESTORE);

    if (!mayBeSaved(model, state)) {
      // A restore may precede the notice of its install, so the node's own snapshot is no
      // reference.
      Entry snapshot =
          node.log.install == null && state.intact()
              ? model.history.findSaved(state.lastCommandIndex())
              : node.log.install;
      model.rejectEvent(
          node,
          createRestoreDefect(state),
          Comparison.createIncorrect(
              snapshot == null || snapshot.state == null
                  ? "a saved state"
                  : formatState(snapshot.state),
              formatState(state)),
          compareCurrentVoters(node));
    }
    node.apply.index = state.lastCommandIndex();
    node.apply.configurationIndex = Math.min(node.apply.configurationIndex, node.apply.index);
    node.apply.restoredState = state;
    node.apply.restoreUnchecked = true;
    checkRestoredSnapshot(model, node);
  }

  /**
   * Rejects a restored state that is older than the adopted snapshot, unless another snapshot of
   * the node holds it. The restore and the install may come in either order.
   */
  static void checkRestoredSnapshot(Model model, NodeState node) {
    StateDigest actual = node.apply.restoredState;
    Entry snapshot = node.log.adoptedSnapshot;
    if (!node.apply.restoreUnchecked
        || snapshot.state == null
        || actual.lastCommandIndex() >= snapshot.state.lastCommandIndex()) {
      return;
    }
    node.apply.restoreUnchecked = false;
    if (!node.apply.captures.contains(actual) && !node.mayHaveLoaded(actual)) {
      model.rejectEvent(
          node,
          new Defect(
              SubCase.RESTORED_STATE_BEHIND_SNAPSHOT,
              "restored " + formatState(actual) + " from its snapshot at " + snapshot),
          Comparison.createIncorrect(formatState(snapshot.state), formatState(actual)),
          compareCurrentVoters(node));
    }
  }

  /** Returns whether {@code state} may be the state after a prefix of the saved history. */
  static boolean mayBeSaved(Model model, StateDigest state) {
    Entry entry = model.history.findSaved(state.lastCommandIndex());
    return state.intact()
        && (entry == null
            ? !model.complete || state.lastCommandIndex() <= model.history.getFormattedIndex()
            : entry.state == null || entry.state.equals(state));
  }

  /**
   * Returns the entry at {@code index} that the node treats as saved; null if it is unsaved or
   * unknown.
   */
  static @Nullable Entry findSaved(Model model, NodeState node, long index) {
    Entry entry = model.history.findSaved(index);
    if (entry == null && !model.complete) {
      entry = node.log.findEntry(index);
      return entry != null && CommitRules.acceptSaved(model, node, entry) ? entry : null;
    }
    return entry;
  }

  private static Comparison compareCurrentVoters(NodeState node) {
    Comparison voters =
        MembershipRules.compareVoters(
            node.log.tip == null ? null : node.log.tip.membership,
            node.configuration,
            node.joining);
    // A mismatch is not yet a fault: the claim may follow, and checkConfiguration judges it then.
    return voters.answer() == Answer.CORRECT ? voters : Comparison.UNKNOWN;
  }

  /** Returns the defect of a restore of {@code state}, which is not a saved state. */
  public static Defect createRestoreDefect(StateDigest state) {
    return new Defect(
        state.intact() ? SubCase.RESTORED_STATE_NOT_SAVED : SubCase.RESTORED_BYTES_DAMAGED,
        "restored " + formatState(state));
  }

  public static String formatState(StateDigest state) {
    return state.intact()
        ? "state "
            + Long.toHexString(state.digest())
            + " after the command at index "
            + state.lastCommandIndex()
        : "a state from damaged snapshot bytes";
  }
}
