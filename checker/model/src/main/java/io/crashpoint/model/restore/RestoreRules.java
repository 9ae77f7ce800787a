package io.crashpoint.model.restore;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.outcome.OutcomeModel;
import io.crashpoint.model.rules.RecoveryRules;
import io.crashpoint.model.rules.StateMachineRules;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: each voter of a restored cluster starts with the new voters and the same state. The
 * earlier cluster had that state during the backup, and affects the new one in no other way.
 *
 * <p>An instance belongs to one cluster. The other rules treat restored data as formatted data.
 */
public final class RestoreRules {
  private final Model model;
  private final @Nullable OutcomeModel outcomes;

  /** The backup from which this cluster was created; null in the first cluster. */
  private final @Nullable BackupBounds origin;

  private @Nullable BackupBounds savedBackup;
  private boolean exporting;
  private long requiredIndex;

  /** The state that the first restored voter recovered, after all commands of its log. */
  private @Nullable StateDigest restoredState;

  /** The nodes whose latest replaced disk is an older copy. */
  private long rolledBackNodes;

  private long highestOwnTerm;
  private final Set<Long> foreignTerms = new HashSet<>();

  /** {@code earlier} are the rules of the cluster from which this one was restored, or null. */
  public RestoreRules(
      Model model, @Nullable OutcomeModel outcomes, @Nullable RestoreRules earlier) {
    this.model = model;
    this.outcomes = outcomes;
    origin = earlier == null ? null : earlier.savedBackup;
    savedBackup = origin;
    if (earlier != null && origin == null) {
      model.undecidedReasons.add("the trace has a restore, but no saved backup before it");
    }
  }

  /** Returns whether {@code event} shows that its trace has more than one cluster. */
  public static boolean impliesRestore(Event event) {
    return event instanceof Event.ClusterRestored
        || event instanceof Event.ForeignMessageReceived
        || (event instanceof Event.Started started
            && (started.diskOrigin() == Event.DiskOrigin.RESTORED
                || started.diskOrigin() == Event.DiskOrigin.EARLIER_CLUSTER));
  }

  /**
   * Returns {@code event} as the other rules must see it. To them, the disk of an earlier cluster
   * is a replaced one, and any exception on it is a refusal to start.
   */
  public Event translateEvent(NodeState node, Event event) {
    if (event instanceof Event.Started started
        && started.diskOrigin() != Event.DiskOrigin.RETAINED) {
      long singleton = NodeSet.createSingleton(node.id);
      rolledBackNodes =
          started.diskOrigin() == Event.DiskOrigin.ROLLED_BACK
              ? rolledBackNodes | singleton
              : rolledBackNodes & ~singleton;
      node.disk.restored = started.diskOrigin() == Event.DiskOrigin.RESTORED;
      node.disk.foreign = started.diskOrigin() == Event.DiskOrigin.EARLIER_CLUSTER;
      if (node.disk.restored) {
        return new Event.Started(Event.DiskOrigin.RETAINED);
      } else if (node.disk.foreign) {
        model.recordPrecondition(Precondition.FOREIGN_DIRECTORY);
        return new Event.Started(Event.DiskOrigin.REPLACED);
      }
    } else if (event instanceof Event.Failed failed
        && failed.kind() == Event.FailureKind.THREW
        && node.disk.foreign) {
      return new Event.Failed(Event.FailureKind.STOPPED, failed.reason(), failed.faultInjected());
    }
    return event;
  }

  /** Runs {@code otherRules} for {@code event}, unless these rules reject it first. */
  public void checkEvent(NodeState node, Event event, Runnable otherRules) {
    if (event instanceof Event.Recovered recovered
        && isCopyOfRestoredDisk(node, recovered.state())) {
      node.disk.restored = true;
      node.disk.formatted = true;
    }
    boolean restoredVoter = isRestoredVoter(node);
    if (event instanceof Event.Recovered recovered) {
      checkForeignDisk(node, recovered.state());
      if (restoredVoter) {
        checkRestoredState(node, recovered.state());
      }
    }
    checkTerm(node, event);
    otherRules.run();
    if (restoredVoter && event instanceof Event.Recovered recovered) {
      if (outcomes == null) {
        requireRestoredCommands(node);
      } else {
        outcomes.requireRestoredCommands(node, recovered.state());
      }
    }
  }

  /** Until a restored voter has recovered, only the restore can have written a history. */
  private boolean isCopyOfRestoredDisk(NodeState node, RecoveredState state) {
    return restoredState == null
        && NodeSet.contains(rolledBackNodes, node.id)
        && state.lastIndex() > 0;
  }

  /** Returns whether {@link #checkEvent} has anything to check in this cluster. */
  public boolean isClusterRestored() {
    return origin != null;
  }

  public void recordAction(Event.OperatorAction action) {
    if (action instanceof Event.BackupStarted started) {
      exporting = started.exported();
      requiredIndex = exporting ? getLastIndex(listSavedStates()) : model.revealedIndex;
    } else if (action instanceof Event.BackupSaved) {
      savedBackup = createBounds();
    }
  }

  /** Returns whether the saved backup, or the one that has started, may hold {@code state}. */
  public boolean isPermittedInBackup(RecoveredState state) {
    List<Long> digests = listStates(state).stream().map(StateDigest::digest).toList();
    return state.state().intact()
        && ((savedBackup != null && savedBackup.permitsDigests(digests))
            || createBounds().permitsDigests(digests));
  }

  /** Returns the bounds of the backup that has started, if it ends now. */
  private BackupBounds createBounds() {
    if (origin != null && restoredState == null) {
      // No voter has recovered yet, so the directories hold only what the restore wrote.
      return origin;
    }
    List<StateDigest> states = new ArrayList<>(listSavedStates());
    if (exporting && outcomes == null) {
      addStates(states, model.history.listUnsavedEntries());
    }
    long restoredIndex = 0;
    if (restoredState != null) {
      // No node need have applied the restored commands, or revealed them to a client.
      states.add(restoredState);
      restoredIndex = restoredState.lastCommandIndex();
    }
    return BackupBounds.create(
        states, Math.max(requiredIndex, restoredIndex), exporting && outcomes != null);
  }

  private List<StateDigest> listSavedStates() {
    if (outcomes != null) {
      return outcomes.listSavedStates();
    }
    List<StateDigest> states = new ArrayList<>();
    for (Entry entry = model.history.saved;
        entry != null;
        entry = entry.findAncestor(entry.index - 1)) {
      addStates(states, List.of(entry));
    }
    return states;
  }

  private static void addStates(List<StateDigest> states, List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.state != null) {
        states.add(entry.state);
      }
    }
  }

  private static long getLastIndex(List<StateDigest> states) {
    return states.stream().mapToLong(StateDigest::lastCommandIndex).max().orElse(0);
  }

  private boolean isRestoredVoter(NodeState node) {
    return node.disk.restored
        && node.disk.formatted
        && NodeSet.contains(model.initialConfiguration.voters(), node.id);
  }

  private void checkRestoredState(NodeState node, RecoveredState state) {
    BackupBounds backup = Objects.requireNonNull(origin);
    List<StateDigest> states = listStates(state);
    List<Long> digests = states.stream().map(StateDigest::digest).toList();
    StateDigest lastState = states.get(states.size() - 1);
    long digest = lastState.digest();
    model.recordPrecondition(Precondition.RESTORED_CLUSTER);
    if (!state.state().intact() || !backup.permitsDigests(digests)) {
      boolean stale =
          state.state().intact()
              && (digest == Digests.EMPTY_STATE || backup.staleDigests().contains(digest));
      rejectData(
          node,
          stale ? SubCase.BACKUP_LACKS_WRITES : SubCase.DATA_NOT_IN_BACKUP,
          "a state of the earlier cluster that includes its command at index "
              + backup.requiredIndex(),
          state);
    } else if (restoredState != null && restoredState.digest() != digest) {
      rejectData(
          node,
          SubCase.RESTORED_NODES_DIFFER,
          "the data that another voter got from that backup",
          state);
    }
    restoredState = lastState;
    model.revealedIndex = Math.max(model.revealedIndex, lastState.lastCommandIndex());
    checkRestoredVoters(node, state.configuration());
  }

  /** Returns the state of the state machine, and that after each later command of the log. */
  private static List<StateDigest> listStates(RecoveredState state) {
    long appliedIndex =
        Math.max(
            state.state().lastCommandIndex(),
            state.snapshot() == null ? 0 : state.snapshot().index());
    List<StateDigest> states = new ArrayList<>(List.of(state.state()));
    for (LogEntry entry : state.entries()) {
      if (entry.index() > appliedIndex && entry.commandHash() != 0) {
        long digest =
            Digests.extendState(states.get(states.size() - 1).digest(), entry.commandHash());
        states.add(new StateDigest(entry.index(), digest, true));
      }
    }
    return states;
  }

  private void rejectData(NodeState node, SubCase subCase, String expected, RecoveredState state) {
    String actual =
        RecoveryRules.formatData(state) + ", and " + StateMachineRules.formatState(state.state());
    model.rejectEvent(
        node,
        new Defect(subCase, "was restored with " + actual + "; expected " + expected),
        Comparison.createIncorrect(expected, actual),
        Comparison.UNKNOWN);
  }

  private void checkRestoredVoters(NodeState node, Configuration actual) {
    // Voters that take effect on apply may still be in the log.
    if (!model.profile.claimLevel().includes(ClaimLevel.VOTERS)
        || (!model.isEffectiveOnAppend() && actual.equals(Configuration.EMPTY))) {
      return;
    }
    model.recordPrecondition(Precondition.RESTORED_VOTERS);
    Configuration expected = model.initialConfiguration;
    if (!actual.equals(expected)) {
      model.rejectEvent(
          node,
          new Defect(
              SubCase.RESTORED_VOTERS_DIFFER,
              "was restored with the voters " + actual + "; expected " + expected),
          Comparison.UNKNOWN,
          Comparison.createIncorrect(expected, actual));
    }
  }

  /** The restore reported the commands durable on every voter, so they are saved. */
  private void requireRestoredCommands(NodeState node) {
    Entry last = node.log.tip;
    while (last != null && last.index > node.log.snapshot.index && !hasCommand(last)) {
      last = last.findAncestor(last.index - 1);
    }
    if (last != null) {
      model.history.markSaved(last);
      node.promises.raiseRequiredDurable(last);
    }
  }

  private static boolean hasCommand(Entry entry) {
    return entry.content != null && entry.content.commandHash() != 0;
  }

  private void checkForeignDisk(NodeState node, RecoveredState state) {
    boolean foreign = node.disk.foreign;
    node.disk.foreign = false;
    if (foreign && (state.lastIndex() > 0 || state.state().lastCommandIndex() > 0)) {
      model.rejectEvent(
          node,
          SubCase.FOREIGN_DIRECTORY_RECOVERED,
          "recovered "
              + RecoveryRules.formatData(state)
              + " from a directory of the earlier cluster");
    }
  }

  /** Only a candidate raises the cluster's highest term: by one, or with a vote for itself. */
  private void checkTerm(NodeState node, Event event) {
    if (event instanceof Event.ForeignMessageReceived received) {
      long term = received.message().term();
      model.recordPrecondition(Precondition.FOREIGN_TERM, term > highestOwnTerm + 1);
      foreignTerms.add(term);
    } else if (event instanceof Event.Recovered recovered) {
      highestOwnTerm = Math.max(highestOwnTerm, recovered.state().term());
    } else if (event instanceof Event.MessageSent sent) {
      highestOwnTerm = Math.max(highestOwnTerm, sent.message().term());
    } else if (event instanceof Event.VoteDurable vote) {
      if (outcomes == null
          && node.phase == NodeState.Phase.SERVING
          && vote.term() > highestOwnTerm + 1
          && vote.votedFor() != node.id
          && foreignTerms.contains(vote.term())) {
        model.rejectEvent(
            node,
            SubCase.FOREIGN_TERM_ADOPTED,
            "stored term " + vote.term() + ", which only a message of the earlier cluster had");
      }
      highestOwnTerm = Math.max(highestOwnTerm, vote.term());
    }
  }
}
