package io.crashpoint.simulator.application;

import io.crashpoint.simulator.application.Observation.Operation;
import io.crashpoint.simulator.application.Observation.StateReached;
import io.crashpoint.target.workload.StoreDigest;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The digests and the result of the replay after each command, to compare a node's state with. */
public final class ReplayHistory {
  private final NavigableMap<Long, StateReached> statesByIndex = new TreeMap<>();
  private long lastCommandIndex;

  /** Records that a node was given the command at {@code index}, which the replay will apply. */
  public void recordCommand(long index) {
    lastCommandIndex = index;
  }

  public void addState(StateReached replayed) {
    statesByIndex.put(replayed.expectedIndex(), replayed);
  }

  /**
   * Returns whether the replay has reached the last command that any store of {@code state} has.
   */
  public boolean hasReached(StateReached state) {
    return statesByIndex.containsKey(state.getHighestIndex());
  }

  /** Returns the result of the command at {@code index}, or null if the replay has none. */
  public @Nullable Bytes findResult(long index) {
    StateReached replayed = statesByIndex.get(index);
    return replayed == null ? null : replayed.result();
  }

  /** Returns whether the replay has applied the command at {@code index} with some effect. */
  public boolean isDigestChangedAt(long index) {
    StateReached replayed = statesByIndex.get(index);
    Map.Entry<Long, StateReached> previous = statesByIndex.lowerEntry(index);
    return replayed != null
        && previous != null
        && replayed.digest() != previous.getValue().digest();
  }

  /** Returns how {@code state} or its result differs from the replay, or null. */
  @Nullable WorkloadProblem findDifference(StateReached state) {
    if (isBeyondReplay(state)) {
      return null;
    }
    String site = state.operation().formatSite();
    String difference = describeDifference(state);
    if (difference != null) {
      return WorkloadProblem.createDivergence(site + ", " + difference, "workload state " + site);
    }
    Bytes result = state.result();
    Bytes expected = findResult(state.expectedIndex());
    return result == null || expected == null || result.equals(expected)
        ? null
        : WorkloadProblem.createWrongResult(
            describeResults("the command", state.expectedIndex(), result, expected),
            "result of a command");
  }

  /** Only a probe can outrun the replay: by a command that no node applied, or after a failure. */
  private boolean isBeyondReplay(StateReached state) {
    long index = state.getHighestIndex();
    return (state.operation() == Operation.APPLY && state.expectedIndex() > lastCommandIndex)
        || (index <= lastCommandIndex && statesByIndex.ceilingKey(index) == null);
  }

  public static String describeResults(String subject, long index, Bytes result, Bytes expected) {
    return "%s at applied index %s returned %s, but a replay of the committed commands returns %s"
        .formatted(subject, index, result, expected);
  }

  /** Returns how {@code state} differs from the replay, or null if it does not. */
  @Nullable String describeDifference(StateReached state) {
    long index = state.expectedIndex();
    StateReached replayed = statesByIndex.get(index);
    if (state.appliedIndex() != index) {
      return "the applied index is %s, expected %s".formatted(state.appliedIndex(), index);
    } else if (replayed == null) {
      return "the applied index is " + index + ", at which no command was applied";
    }
    for (Map.Entry<String, StoreDigest> store : state.stores().entrySet()) {
      String difference = describeStoreDifference(store.getKey(), store.getValue(), index);
      if (difference != null) {
        return difference;
      }
    }
    // While a store is ahead, the whole state corresponds to no single index.
    return state.getHighestIndex() > index
        ? null
        : compareDigests("the state", index, state.digest(), replayed.digest());
  }

  /** A store whose index is below {@code stateIndex} is not given the commands in between again. */
  private @Nullable String describeStoreDifference(
      String name, StoreDigest store, long stateIndex) {
    long index = Math.max(store.appliedIndex(), stateIndex);
    String subject = "the store \"" + name + "\"";
    StateReached replayed = statesByIndex.get(index);
    if (replayed == null) {
      return subject + " has applied index " + index + ", at which no command was applied";
    }
    StoreDigest expected = replayed.stores().get(name);
    return expected == null
        ? subject + " is absent from a replay of the committed commands through index " + index
        : compareDigests(subject, index, store.digest(), expected.digest());
  }

  private static @Nullable String compareDigests(
      String subject, long index, long digest, long expectedDigest) {
    return digest == expectedDigest
        ? null
        : "%s at applied index %s has digest %016x, but a replay of the committed commands has %016x"
            .formatted(subject, index, digest, expectedDigest);
  }
}
