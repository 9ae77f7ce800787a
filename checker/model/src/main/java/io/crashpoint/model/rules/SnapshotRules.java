package io.crashpoint.model.rules;

import io.crashpoint.model.Answer;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: a snapshot's index, term, configuration and content describe one saved entry, and an
 * install keeps the log only where it continues that entry.
 */
public final class SnapshotRules {
  /** What a node did with a snapshot. */
  private enum Action {
    SAVED(SubCase.SAVED_SNAPSHOT_OF_UNSAVED_ENTRY, SubCase.SAVED_SNAPSHOT_CONFIGURATION),
    RECEIVED(SubCase.RECEIVED_SNAPSHOT_OF_UNSAVED_ENTRY, SubCase.RECEIVED_SNAPSHOT_CONFIGURATION),
    INSTALLED(
        SubCase.INSTALLED_SNAPSHOT_OF_UNSAVED_ENTRY, SubCase.INSTALLED_SNAPSHOT_CONFIGURATION);

    final SubCase unsavedEntry;
    final SubCase wrongVoters;

    Action(SubCase unsavedEntry, SubCase wrongVoters) {
      this.unsavedEntry = unsavedEntry;
      this.wrongVoters = wrongVoters;
    }

    String formatVerb() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private SnapshotRules() {}

  public static void checkSaved(Model model, NodeState node, SnapshotMetadata snapshot) {
    Entry entry = checkMetadata(model, node, snapshot, Action.SAVED);
    if (entry == null) {
      return;
    }
    Comparison data = compareCaptures(model, node, entry);
    model.recordPrecondition(Precondition.SNAPSHOT_CONTENT, data.answer() != Answer.UNKNOWN);

    if (data.answer() == Answer.INCORRECT) {
      model.rejectEvent(
          node,
          new Defect(
              SubCase.INDEX_DISAGREES_WITH_CONTENT,
              "saved a snapshot at " + entry + " without capturing the state at that index"),
          data,
          MembershipRules.compareVoters(entry.membership, snapshot.configuration(), node.joining));
    }
    if (entry.index > node.log.snapshot.index) {
      node.log.snapshot = entry;
    }
    // The snapshot is a durable copy of a prefix that the log may not have synced yet.
    if (node.log.tip != null
        && entry.index > node.log.durable.index
        && entry.isPrefixOf(node.log.tip)) {
      node.log.durable = entry;
    }
  }

  /**
   * Compares the state at {@code entry} with those that the node captured for its own snapshots.
   */
  private static Comparison compareCaptures(Model model, NodeState node, Entry entry) {
    Set<StateDigest> captures = node.apply.captures;
    if (entry.state != null && captures.contains(entry.state)) {
      return Comparison.createCorrect("snapshot at " + entry);
    } else if (entry.state == null
        || isCaptureOptional(model, node, entry.state)
        || node.gap.mayHideCapture(entry.state)) {
      return Comparison.UNKNOWN;
    } else if (captures.isEmpty()) {
      return Comparison.createIncorrect(StateMachineRules.formatState(entry.state), "no capture");
    }
    StateDigest newest =
        Collections.max(captures, Comparator.comparingLong(StateDigest::lastCommandIndex));
    return Comparison.createIncorrect(
        StateMachineRules.formatState(entry.state),
        "no capture of that state; the newest is " + StateMachineRules.formatState(newest));
  }

  /**
   * Returns whether a node without a capture may save a snapshot of {@code state}: it may have
   * loaded that state, or the recorder reports no captures.
   */
  public static boolean isCaptureOptional(Model model, NodeState node, StateDigest state) {
    return node.apply.captures.isEmpty()
        && (!model.history.captureRecorded
            || node.apply.installing
            || state.equals(node.apply.restoredState)
            || node.mayHaveLoaded(state));
  }

  public static void recordAcknowledgement(NodeState node, long index) {
    node.promises.snapshotIndex = Math.max(node.promises.snapshotIndex, index);
  }

  /** Returns the defect if {@code state} lacks a snapshot that a request acknowledged. */
  public static @Nullable Defect findLostSnapshot(
      RecoveryObligation obligation, RecoveredState state) {
    long index = state.snapshot() == null ? 0 : state.snapshot().index();
    return index >= obligation.acknowledgedSnapshotIndex
        ? null
        : new Defect(
            SubCase.SNAPSHOT_BEHIND_ACKNOWLEDGEMENT,
            "recovered %s, but a snapshot request had acknowledged one through index %s"
                .formatted(
                    index == 0 ? "no snapshot" : "a snapshot at index " + index,
                    obligation.acknowledgedSnapshotIndex));
  }

  public static void checkInstallStarted(Model model, NodeState node, SnapshotMetadata snapshot) {
    Entry entry = checkMetadata(model, node, snapshot, Action.RECEIVED);
    if (entry == null) {
      return;
    }
    node.log.install = entry;
    node.log.lastInstall = entry;
    node.log.installMayBeAdopted = true;
    node.log.loadedSnapshots.add(entry);
    node.log.highestIndex = Math.max(node.log.highestIndex, entry.index);
    node.addHistory(entry);
    if (!entry.isPrefixOf(node.promises.requiredDurable)) {
      node.promises.lowerRequiredDurable(model.history, entry);
    }
  }

  public static void checkInstallFinished(
      Model model, NodeState node, Event.InstallFinished event) {
    Entry entry = checkMetadata(model, node, event.snapshot(), Action.INSTALLED);
    if (entry == null) {
      return;
    }
    node.gap.recordConfigurationChange();
    Entry tip = node.log.tip;
    Entry kept = entry;
    if (event.lastIndex() != entry.index) {
      if (event.lastIndex() < entry.index
          || (tip != null && (entry.isMissingFrom(tip) || event.lastIndex() > tip.index))) {
        model.rejectEvent(
            node,
            new Defect(
                SubCase.INSTALL_KEEPS_UNRELATED_LOG,
                "installed a snapshot at "
                    + entry
                    + " and reports last index "
                    + event.lastIndex()
                    + ", but its log does not continue the snapshot"),
            Comparison.createIncorrect(
                "history through " + entry, "last index " + event.lastIndex()),
            MembershipRules.compareVoters(
                entry.membership, event.snapshot().configuration(), node.joining));
      }
      kept = tip == null ? null : tip.findAncestor(event.lastIndex());
    }
    if (kept == null) {
      node.forgetLog(model.history);
    } else {
      // The commit index may already be that of a later install, whose entries no log has held.
      Entry held = node.gap.getLastKnownTip(node.log);
      if (Math.max(held.index, node.promises.acknowledged.index) > kept.index
          && (kept.isPrefixOf(node.promises.acknowledged)
              || (kept.index < node.log.commit.index && !kept.isMissingFrom(held)))) {
        LogRules.checkDiscard(
            model, node, kept, SubCase.INSTALL_BELOW_COMMIT, SubCase.INSTALL_WITHOUT_CONFLICT);
      }
      node.promises.lowerRequiredDurable(model.history, kept);
      if (tip != kept) {
        if (tip != null) {
          LogRules.checkLeaderKeepsLog(model, node, kept);
        }
        node.addHistory(tip);
      }
      node.setTip(kept, kept);
      Entry durable = model.history.getCommonPrefix(node.log.durable, kept);
      node.log.durable = durable.index > entry.index ? durable : entry;
    }
    // No appended configuration entry remains that could still await its adoption.
    node.configurationJustAppended &= kept != entry;
    node.promises.raiseRequiredDurable(entry);
    if (entry.index > node.log.commit.index) {
      node.log.commit = entry;
    }
    node.log.snapshot = entry;
    node.log.adoptedSnapshot = entry;
    node.log.loadedSnapshots.add(entry);
    node.apply.configurationIndex = Math.min(node.apply.configurationIndex, entry.index);
    if (node.log.install == null || node.log.install.index <= entry.index) {
      node.log.lastInstall = entry;
      node.log.install = null;
    }
    node.log.truncationPending = false;
    StateMachineRules.checkRestoredSnapshot(model, node);
  }

  /** Returns the snapshot's entry; {@code action} says what the node did with the snapshot. */
  private static @Nullable Entry checkMetadata(
      Model model, NodeState node, SnapshotMetadata snapshot, Action action) {
    Entry entry = model.findEntry(snapshot.index(), snapshot.term());
    Entry atIndex = entry == null ? model.history.findSaved(snapshot.index()) : entry;
    Comparison voters =
        MembershipRules.compareVoters(
            atIndex == null ? null : atIndex.membership, snapshot.configuration(), node.joining);
    model.recordPrecondition(
        action.wrongVoters.getPrecondition(), voters.answer() != Answer.UNKNOWN);
    if (entry == null || !CommitRules.acceptSaved(model, node, entry)) {
      String position = Entry.formatPosition(snapshot.index(), snapshot.term());
      model.rejectEvent(
          node,
          new Defect(
              action.unsavedEntry,
              action.formatVerb() + " a snapshot at " + position + ", which is not a saved entry"),
          Comparison.createIncorrect(
              "a prefix of the saved history through " + model.history.saved,
              "snapshot at " + position),
          voters);
    } else if (voters.answer() == Answer.INCORRECT) {
      model.rejectEvent(
          node,
          new Defect(
              action.wrongVoters,
              action.formatVerb()
                  + " a snapshot at "
                  + entry
                  + " with the voters "
                  + voters.actual()
                  + ", but that index has "
                  + voters.expected()),
          action == Action.SAVED
              ? compareCaptures(model, node, entry)
              : Comparison.createCorrect("snapshot at " + entry),
          voters);
    } else if (entry.membership == null) {
      model.history.recordSnapshot(entry, snapshot.configuration());
    }
    return entry;
  }
}
