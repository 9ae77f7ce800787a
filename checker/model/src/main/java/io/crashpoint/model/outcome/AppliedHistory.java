package io.crashpoint.model.outcome;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The saved history as state machines show it. The first node that applies an index defines it; an
 * index below the last command that holds no command is an entry of the library's own.
 */
final class AppliedHistory {
  final NavigableMap<Long, Event.Applied> commands = new TreeMap<>();

  /** The hash of the command that a client was told is saved at each index. */
  final NavigableMap<Long, Long> acknowledgedCommands = new TreeMap<>();

  final Proposals proposals;

  /** The initial configuration is at index 0. */
  final NavigableMap<Long, Configuration> configurations = new TreeMap<>();

  /** For each term, the saved index when the next higher term first appeared. */
  private final NavigableMap<Long, Long> savedIndexesByTerm = new TreeMap<>();

  /** The states that formatting wrote, by their last command index. Their commands are unknown. */
  private final NavigableMap<Long, StateDigest> formattedStates =
      new TreeMap<>(Map.of(0L, StateDigest.EMPTY));

  /**
   * The keys of {@link #configurations} that are the index of a snapshot, whose entry is unknown.
   */
  private final Set<Long> formattedSnapshotIndexes = new HashSet<>();

  private long highestTerm;
  private long savedIndex;
  private StateDigest lastState = StateDigest.EMPTY;

  AppliedHistory(Configuration initialConfiguration) {
    this(initialConfiguration, new Proposals());
  }

  private AppliedHistory(Configuration initialConfiguration, Proposals proposals) {
    this.proposals = proposals;
    configurations.put(0L, initialConfiguration);
  }

  /** Returns the history as it was when {@code index} was the saved index. */
  AppliedHistory copyThrough(long index) {
    AppliedHistory copy = new AppliedHistory(getConfiguration(0).getValue(), proposals);
    copy.commands.putAll(commands.headMap(index, true));
    copy.acknowledgedCommands.putAll(acknowledgedCommands.headMap(index, true));
    copy.configurations.putAll(configurations.headMap(index, true));
    formattedSnapshotIndexes.forEach(key -> copy.configurations.put(key, configurations.get(key)));
    copy.formattedSnapshotIndexes.addAll(formattedSnapshotIndexes);
    copy.formattedStates.putAll(formattedStates);
    savedIndexesByTerm.forEach(
        (term, saved) -> copy.savedIndexesByTerm.put(term, Math.min(saved, index)));
    copy.highestTerm = highestTerm;
    copy.savedIndex = index;
    copy.lastState = copy.getState(Long.MAX_VALUE);
    return copy;
  }

  /**
   * Adopts what a first incarnation recovered before any command was saved. The first claim at an
   * index holds.
   */
  void recordFormatted(RecoveredState recovered) {
    StateDigest state = recovered.state();
    if (!commands.isEmpty() || !acknowledgedCommands.isEmpty() || !state.intact()) {
      return;
    }
    formattedStates.putIfAbsent(state.lastCommandIndex(), state);
    lastState = getState(Long.MAX_VALUE);
    recovered.entries().forEach(entry -> proposals.addFormattedCommand(entry.commandHash()));
    SnapshotMetadata snapshot = recovered.snapshot();
    if (snapshot != null
        && snapshot.index() > savedIndex
        && !snapshot.configuration().equals(Configuration.EMPTY)) {
      configurations.putIfAbsent(snapshot.index(), snapshot.configuration());
      formattedSnapshotIndexes.add(snapshot.index());
    }
  }

  /** Returns whether a formatted state includes the entry at {@code index}. */
  boolean isFormatted(long index) {
    return index > 0 && index <= formattedStates.lastKey();
  }

  /** Returns the configuration that the entry at {@code index} is known to hold, or null. */
  @Nullable Configuration findConfigurationEntry(long index) {
    return formattedSnapshotIndexes.contains(index) ? null : configurations.get(index);
  }

  /** Returns a saved index through which {@code state} has adopted every configuration. */
  long findConfigurationIndex(RecoveredState state, boolean effectiveOnAppend) {
    long index = state.snapshot() == null ? 0 : state.snapshot().index();
    for (LogEntry entry : state.entries()) {
      Configuration applied = findConfigurationEntry(entry.index());
      if (entry.index() > index
          && applied != null
          && applied.equals(entry.configuration())
          && (effectiveOnAppend
              || !getConfiguration(index).getValue().equals(state.configuration()))) {
        index = entry.index();
      }
    }
    return index;
  }

  /** Returns whether {@code event} applies one new command to the newest state. */
  boolean isExtendedBy(Event.Applied event) {
    return event.index() > lastState.lastCommandIndex()
        && event.stateDigest() == Digests.extendState(lastState.digest(), event.commandHash());
  }

  void addCommand(Event.Applied event) {
    commands.put(event.index(), event);
    proposals.saveCommand(event.index(), event.commandHash());
    lastState = new StateDigest(event.index(), event.stateDigest(), true);
    raiseSavedIndex(event.index());
  }

  void raiseSavedIndex(long index) {
    savedIndex = Math.max(savedIndex, index);
  }

  void raiseTerm(long term) {
    if (term > highestTerm) {
      savedIndexesByTerm.put(highestTerm, savedIndex);
      highestTerm = term;
    }
  }

  long getHighestTerm() {
    return highestTerm;
  }

  long getSavedIndex() {
    return savedIndex;
  }

  /** Returns an index through which the leader of {@code term} holds the saved history. */
  long getSavedIndex(long term) {
    if (term >= highestTerm) {
      return savedIndex;
    }
    Map.Entry<Long, Long> entry = savedIndexesByTerm.floorEntry(term);
    return entry == null ? 0 : entry.getValue();
  }

  StateDigest getLastState() {
    return lastState;
  }

  /** Returns the state after the last command at or below {@code index}. */
  StateDigest getState(long index) {
    Map.Entry<Long, Event.Applied> entry = commands.floorEntry(index);
    return entry == null
        ? Objects.requireNonNull(formattedStates.floorEntry(Math.max(0, index))).getValue()
        : new StateDigest(entry.getKey(), entry.getValue().stateDigest(), true);
  }

  List<StateDigest> listStates() {
    List<StateDigest> states = new ArrayList<>(formattedStates.values());
    commands.keySet().forEach(index -> states.add(getState(index)));
    return states;
  }

  boolean isSaved(StateDigest state) {
    long index = state.lastCommandIndex();
    return (isFormatted(index) && !formattedStates.containsKey(index))
        ? state.intact()
        : state.equals(getState(index));
  }

  boolean isSaved(LogEntry entry) {
    Configuration configuration = entry.configuration();
    return configuration == null
        ? entry.commandHash() != 0
            && Objects.equals(findCommandHash(entry.index()), entry.commandHash())
        : configuration.equals(findConfigurationEntry(entry.index()));
  }

  /** Returns whether another entry is known to be saved at the index of {@code entry}. */
  boolean isUnsaved(LogEntry entry) {
    Long savedHash = findCommandHash(entry.index());
    Configuration applied = findConfigurationEntry(entry.index());
    return (savedHash != null && savedHash != entry.commandHash())
        || (applied != null && !applied.equals(entry.configuration()));
  }

  /** Returns the hash of the command saved at {@code index}: 0 for none, null if unknown. */
  @Nullable Long findCommandHash(long index) {
    if (index > lastState.lastCommandIndex() || isFormatted(index)) {
      return acknowledgedCommands.get(index);
    }
    Event.Applied command = commands.get(index);
    return command == null ? 0 : command.commandHash();
  }

  /**
   * Returns the hashes of the commands known to be saved in ({@code fromIndex}, {@code toIndex}].
   */
  NavigableMap<Long, Long> getCommandHashes(long fromIndex, long toIndex) {
    NavigableMap<Long, Long> hashes =
        new TreeMap<>(acknowledgedCommands.subMap(fromIndex, false, toIndex, true));
    commands
        .subMap(fromIndex, false, toIndex, true)
        .forEach((index, command) -> hashes.put(index, command.commandHash()));
    return hashes;
  }

  /** Returns the last configuration at or below {@code index}, with its index. */
  Map.Entry<Long, Configuration> getConfiguration(long index) {
    return Objects.requireNonNull(configurations.floorEntry(Math.max(0, index)));
  }

  /** Returns the configuration in force at {@code index} and all later ones, by index. */
  NavigableMap<Long, Configuration> getConfigurationsSince(long index) {
    return configurations.tailMap(getConfiguration(index).getKey(), true);
  }
}
