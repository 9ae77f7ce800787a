package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.StateDigest;

/**
 * Invariant: the saved history is a linearization of the clients' operations. A write is
 * acknowledged at its saved index, and a read includes all that an earlier reply revealed.
 */
public final class ClientRules {
  private ClientRules() {}

  public static void recordCall(Model model, NodeState node, Event.ClientCalled call) {
    if (call.commandHash() == 0) {
      node.apply.readBounds.put(
          call.callId(), model.complete ? model.revealedIndex : node.apply.revealedIndex);
    }
  }

  public static void checkWrite(Model model, NodeState node, Event.WriteAcknowledged write) {
    Entry entry = StateMachineRules.findSaved(model, node, write.index());
    if (entry == null && model.complete) {
      model.rejectEvent(
          node,
          Rule.UNSAVED_WRITE_ACKNOWLEDGED,
          "index-not-saved",
          "acknowledged a write at index "
              + write.index()
              + ", but the saved history ends at "
              + model.history.saved);
    } else if (entry != null
        && entry.content != null
        && entry.content.commandHash() != write.commandHash()) {
      model.rejectEvent(
          node,
          Rule.UNSAVED_WRITE_ACKNOWLEDGED,
          "other-entry-saved",
          "acknowledged a write at index "
              + write.index()
              + ", but the entry saved at "
              + entry
              + " holds something else");
    }
    revealIndex(model, node, write.index());
  }

  /** A saved joint configuration suffices, because no leader undoes it. */
  public static void checkVoterChange(Model model, NodeState node, Configuration requested) {
    Membership saved = model.history.saved.membership;
    while (saved != null && saved.configuration().voters() != requested.voters()) {
      saved = saved.previous();
    }
    if (saved != null) {
      return;
    }
    String message =
        "acknowledged a change to the voters " + requested + ", which no saved configuration has";
    if (model.complete) {
      model.rejectEvent(node, Rule.UNSAVED_WRITE_ACKNOWLEDGED, "voters-not-saved", message);
    } else {
      model.addUndecided(
          Rule.UNSAVED_WRITE_ACKNOWLEDGED, node.id, node.incarnation, node.sequence, message);
    }
  }

  public static void checkRead(Model model, NodeState node, Event.ReadAnswered read) {
    checkRead(model, node, read, StateMachineRules.mayBeSaved(model, read.state()));
  }

  /** {@code saved} is whether the state of {@code read} may be a saved one. */
  public static void checkRead(
      Model model, NodeState node, Event.ReadAnswered read, boolean saved) {
    StateDigest state = read.state();
    Long bound = node.apply.readBounds.remove(read.callId());
    if (!saved) {
      rejectRead(model, node, "state-not-saved", state, "a saved state");
    } else if (bound != null && state.lastCommandIndex() < bound) {
      rejectRead(
          model,
          node,
          "completed-operation-missing",
          state,
          "a state that includes the command at index " + bound);
    }
    revealIndex(model, node, state.lastCommandIndex());
  }

  private static void rejectRead(
      Model model, NodeState node, String cause, StateDigest state, String expected) {
    String actual = StateMachineRules.formatState(state);
    model.rejectEvent(
        node,
        new Defect(
            Rule.STALE_READ, cause, "answered a read from " + actual + "; expected " + expected),
        Comparison.createIncorrect(expected, actual),
        Comparison.UNKNOWN);
  }

  private static void revealIndex(Model model, NodeState node, long index) {
    node.apply.revealedIndex = Math.max(node.apply.revealedIndex, index);
    model.revealedIndex = Math.max(model.revealedIndex, index);
  }
}
