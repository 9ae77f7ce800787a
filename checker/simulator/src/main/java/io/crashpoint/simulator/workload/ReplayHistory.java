package io.crashpoint.simulator.workload;

import io.crashpoint.simulator.node.WorkloadDriver.StateReached;
import io.crashpoint.target.workload.StoreDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The digests of the replay after each command, against which a node's state is compared. */
final class ReplayHistory {
  private final Map<Long, StateReached> statesByIndex = new HashMap<>();

  void addState(StateReached replayed) {
    statesByIndex.put(replayed.expectedIndex(), replayed);
  }

  /**
   * Returns whether the replay has reached the last command that any store of {@code state} has.
   */
  boolean hasReached(StateReached state) {
    return statesByIndex.containsKey(getHighestIndex(state));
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
    return getHighestIndex(state) > index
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

  private static long getHighestIndex(StateReached state) {
    return state.stores().values().stream()
        .mapToLong(StoreDigest::appliedIndex)
        .reduce(state.expectedIndex(), Math::max);
  }
}
