package io.crashpoint.model.outcome;

import static io.crashpoint.model.rules.StateMachineRules.formatState;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.rules.SnapshotRules;
import io.crashpoint.model.rules.StateMachineRules;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.ProtocolProfile.ConfigurationEffect;
import io.crashpoint.trace.StateDigest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: all state machines apply one sequence of proposed commands and configurations, and it
 * holds each acknowledged write at its index.
 */
final class ApplyRules {
  private final Model model;
  private final AppliedHistory history;

  ApplyRules(Model model, AppliedHistory history) {
    this.model = model;
    this.history = history;
  }

  void checkApplied(NodeState node, Event.Applied event) {
    model.recordPrecondition(Precondition.APPLY);
    long previousIndex = node.apply.index;
    if (node.leadership != null) {
      // No message shows whether the commit counted the leader's own copy.
      node.promises.possiblyCountedIndex =
          Math.max(node.promises.possiblyCountedIndex, event.index());
    }
    node.apply.index = event.index();
    node.apply.progressIndex = Math.max(node.apply.progressIndex, event.index());
    if (event.equals(history.commands.get(event.index()))
        || (history.isFormatted(event.index())
            && history.isSaved(new StateDigest(event.index(), event.stateDigest(), true)))) {
      return;
    }
    Defect defect = findDefect(previousIndex, event);
    if (defect == null) {
      history.addCommand(event);
    } else if (node.phase == NodeState.Phase.SERVING) {
      // The steps of a recovery are judged together, by the state that it returns.
      model.rejectEvent(
          node,
          defect,
          Comparison.createIncorrect(
              formatState(history.getState(event.index())) + ", or its successor",
              formatState(new StateDigest(event.index(), event.stateDigest(), true))),
          Comparison.UNKNOWN);
    }
  }

  /** {@code event} is not in the history; returns why it cannot extend it. */
  private @Nullable Defect findDefect(long previousIndex, Event.Applied event) {
    long index = event.index();
    String applied = "applied a command at index " + index + " after index " + previousIndex;
    if (index <= previousIndex) {
      return new Defect(SubCase.COMMAND_REPEATED, applied);
    } else if (!history.proposals.containsCommand(event.commandHash())) {
      return new Defect(SubCase.COMMAND_NEVER_PROPOSED, applied + " that no client proposed");
    }
    Map.Entry<Long, Long> acknowledged = history.acknowledgedCommands.higherEntry(previousIndex);
    if (acknowledged != null
        && (acknowledged.getKey() < index
            || (acknowledged.getKey() == index
                && acknowledged.getValue() != event.commandHash()))) {
      return new Defect(
          SubCase.ACKNOWLEDGED_WRITE_MISSING,
          applied + ", without the write that was acknowledged at index " + acknowledged.getKey());
    }
    Long savedHash = history.findCommandHash(index);
    if ((savedHash != null && savedHash != event.commandHash())
        || history.configurations.containsKey(index)) {
      return new Defect(
          SubCase.WRONG_COMMAND, applied + ", where another entry was applied before");
    }
    return history.isExtendedBy(event)
        ? null
        : new Defect(
            SubCase.COMMAND_SKIPPED, applied + ", without a command that was applied before");
  }

  void checkConfiguration(NodeState node, Event.ConfigurationApplied event) {
    Configuration actual = event.configuration();
    Configuration saved = history.configurations.get(event.index());
    model.recordPrecondition(Precondition.APPLIED_CONFIGURATION, saved != null);
    if (saved != null && !saved.equals(actual)) {
      model.rejectEvent(
          node,
          new Defect(
              SubCase.APPLIED_CONFIGURATION_DIFFERS,
              "applied the voters %s at index %s, where %s were applied before"
                  .formatted(actual, event.index(), saved)),
          Comparison.UNKNOWN,
          Comparison.createIncorrect(saved, actual));
    }
    Long savedHash = history.findCommandHash(event.index());
    if (savedHash != null && savedHash != 0) {
      model.rejectEvent(
          node,
          SubCase.CONFIGURATION_REPLACES_COMMAND,
          "applied a configuration at index " + event.index() + ", where a command is saved");
    }
    // Probes are judged after the run has ended, so a rejected event must not enter the history.
    history.configurations.put(event.index(), actual);
    history.raiseSavedIndex(event.index());
    node.configuration = actual;
    if (model.profile.configurationEffect() != ConfigurationEffect.ON_DISCOVERY) {
      node.apply.progressIndex = Math.max(node.apply.progressIndex, event.index());
    }
  }

  /** A library may acknowledge a write before any node applies it. */
  void checkWrite(NodeState node, Event.WriteAcknowledged write) {
    Long savedHash = history.findCommandHash(write.index());
    model.recordPrecondition(Precondition.WRITE_REPLY);
    if (savedHash != null && savedHash != write.commandHash()) {
      model.rejectEvent(
          node,
          SubCase.OTHER_ENTRY_SAVED,
          "acknowledged a write at index " + write.index() + ", where another entry is saved");
    }
    history.acknowledgedCommands.put(write.index(), write.commandHash());
    history.raiseSavedIndex(write.index());
    model.revealedIndex = Math.max(model.revealedIndex, write.index());
  }

  void checkSaved(NodeState node, long snapshotIndex) {
    StateDigest expected = history.getState(snapshotIndex);
    boolean captureRequired = !SnapshotRules.isCaptureOptional(model, node, expected);
    model.recordPrecondition(Precondition.SNAPSHOT_CONTENT, captureRequired);
    if (captureRequired && !node.apply.captures.contains(expected)) {
      model.rejectEvent(
          node,
          new Defect(
              SubCase.INDEX_DISAGREES_WITH_CONTENT,
              "saved a snapshot at index "
                  + snapshotIndex
                  + " without capturing the state at that index"),
          Comparison.createIncorrect(formatState(expected), "no capture of that state"),
          Comparison.UNKNOWN);
    }
  }

  void checkRestored(NodeState node, StateDigest state) {
    node.apply.index = state.lastCommandIndex();
    node.apply.snapshotIndex = state.lastCommandIndex();
    node.apply.progressIndex = Math.max(node.apply.progressIndex, state.lastCommandIndex());
    node.apply.installing = false;
    node.apply.restoredState = state;
    if (node.phase != NodeState.Phase.SERVING) {
      return;
    }
    node.apply.installIndex = Math.max(node.apply.installIndex, state.lastCommandIndex());
    node.configuration = history.getConfiguration(state.lastCommandIndex()).getValue();
    model.recordPrecondition(Precondition.RESTORE);
    if (!history.isSaved(state)) {
      model.rejectEvent(
          node,
          StateMachineRules.createRestoreDefect(state),
          Comparison.createIncorrect("a saved state", formatState(state)),
          Comparison.UNKNOWN);
    }
  }
}
