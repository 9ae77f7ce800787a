package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.AnsweredRead;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.StateDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: the saved history is a linearization of the clients' operations. A write is
 * acknowledged at its saved index, and a read includes all that an earlier reply revealed.
 */
public final class ClientRules {

  private ClientRules() {}

  /** A new incarnation answers no request from before the configurations that are saved by now. */
  static void recordStart(Model model, NodeState node) {
    Membership saved = (model.complete ? model.history.saved : node.log.commit).membership;
    if (saved != null) {
      node.apply.acknowledgedChangeIndex =
          Math.max(node.apply.acknowledgedChangeIndex, saved.entry().index);
    }
  }

  public static void recordCall(Model model, NodeState node, Event.ClientCalled call) {
    if (call.commandHash() == 0) {
      node.apply.readBounds.put(
          call.callId(), model.ordered ? model.revealedIndex : node.apply.revealedIndex);
    }
  }

  public static void checkWrite(Model model, NodeState node, Event.WriteAcknowledged write) {
    Entry entry = StateMachineRules.findSaved(model, node, write.index());
    model.recordPrecondition(Precondition.WRITE_REPLY);

    if (entry == null && model.complete) {
      model.rejectEvent(
          node,
          SubCase.INDEX_NOT_SAVED,
          "acknowledged a write at index "
              + write.index()
              + ", but the saved history ends at "
              + model.history.saved);
    } else if (entry != null
        && entry.content != null
        && entry.content.commandHash() != write.commandHash()) {
      model.rejectEvent(
          node,
          SubCase.OTHER_ENTRY_SAVED,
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
    Entry pending = MembershipRules.findPendingChange(model, node, node.log.tip);
    // A leader that has heard of a later term may have learned there that its change is saved.
    if (!model.complete && node.vote.leaderMessageTerm > node.term) {
      pending = null;
    }
    long savedIndex =
        model.history.findSavedVoters(
            requested.voters(),
            pending == null || model.complete ? Long.MAX_VALUE : pending.index - 1);
    model.recordPrecondition(Precondition.VOTER_CHANGE_REPLY);
    String action = "acknowledged a change to the voters " + requested;
    Membership unsaved = pending == null ? null : pending.membership;
    if (savedIndex < 0) {
      String message = action + ", which no saved configuration has";
      if (model.complete || isAbsentBefore(unsaved, requested)) {
        model.rejectEvent(node, SubCase.VOTERS_NOT_SAVED, message);
      } else {
        model.addUndecided(node, Rule.UNSAVED_WRITE_ACKNOWLEDGED, message);
      }
    } else if (savedIndex < node.apply.acknowledgedChangeIndex || isChangeTo(unsaved, requested)) {
      model.addUndecided(
          node,
          Rule.UNSAVED_WRITE_ACKNOWLEDGED,
          action
              + ", which only the superseded configuration at index "
              + savedIndex
              + " has, and no event shows when that change was requested");
    } else {
      // Without an order, a configuration above the commit index may be saved only after this
      // reply.
      long knownIndex = model.history.findSavedVoters(requested.voters(), node.log.commit.index);
      node.apply.acknowledgedChangeIndex = Math.max(node.apply.acknowledgedChangeIndex, knownIndex);
    }
  }

  /**
   * Returns whether no configuration before {@code change} can have the {@code requested} voters.
   */
  private static boolean isAbsentBefore(@Nullable Membership change, Configuration requested) {
    Membership previous = change == null ? null : change.previous();
    List<Configuration> earlier =
        previous == null ? List.of() : previous.listConfigurationsSince(0);
    return !earlier.isEmpty()
        && earlier.stream()
            .noneMatch(configuration -> configuration.voters() == requested.voters());
  }

  private static boolean isChangeTo(@Nullable Membership change, Configuration requested) {
    return change != null
        && change.previous() != null
        && change.configuration().voters() == requested.voters()
        && change.previous().configuration().voters() != requested.voters();
  }

  public static void checkRead(Model model, NodeState node, Event.ReadAnswered read) {
    checkRead(model, node, read, StateMachineRules.mayBeSaved(model, read.state()));
  }

  /** {@code saved} is whether the state of {@code read} may be a saved one. */
  public static void checkRead(
      Model model, NodeState node, Event.ReadAnswered read, boolean saved) {
    StateDigest state = read.state();
    Long bound = node.apply.readBounds.remove(read.callId());
    var answered = new AnsweredRead(node.id, node.incarnation, node.sequence, state);
    model.recordPrecondition(Precondition.READ_AFTER_REPLY, bound != null && bound > 0);
    if (!saved) {
      model.rejectEvent(createReadViolation(answered, SubCase.STATE_NOT_SAVED, "a saved state"));
    } else if (bound != null && state.lastCommandIndex() < bound) {
      model.rejectEvent(createStaleRead(answered, bound));
    }
    revealIndex(model, node, state.lastCommandIndex());
  }

  /**
   * Returns the violation of {@code read}, called after a reply had revealed {@code revealedIndex}.
   */
  public static Violation createStaleRead(AnsweredRead read, long revealedIndex) {
    return createReadViolation(
        read,
        SubCase.COMPLETED_OPERATION_MISSING,
        "a state that includes the command at index " + revealedIndex);
  }

  private static Violation createReadViolation(
      AnsweredRead read, SubCase subCase, String expected) {
    String actual = StateMachineRules.formatState(read.state());
    return new Defect(subCase, "answered a read from " + actual + "; expected " + expected)
        .createViolation(
            read.node(),
            read.incarnation(),
            read.sequence(),
            Comparison.createIncorrect(expected, actual),
            Comparison.UNKNOWN);
  }

  private static void revealIndex(Model model, NodeState node, long index) {
    node.apply.revealedIndex = Math.max(node.apply.revealedIndex, index);
    model.revealedIndex = Math.max(model.revealedIndex, index);
  }
}
