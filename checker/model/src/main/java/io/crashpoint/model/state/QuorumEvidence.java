package io.crashpoint.model.state;

import io.crashpoint.trace.NodeSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node's recorded events show of its quorums, whatever its gaps hide. Each count is a value
 * of {@link NodeCounters#missingEventCount}.
 */
public final class QuorumEvidence {
  /**
   * For each peer, an upper bound of its recorded acknowledgements; for the node, of its notices.
   */
  private final long[] durableIndexes = new long[NodeSet.MAX_NODE_COUNT];

  /** The count at a time when the log ended before each index. */
  private final NavigableMap<Long, Long> missingCountsByAppendedIndex = new TreeMap<>();

  /**
   * The term that the node last led without having heard of a later one, until a recorded event may
   * end that.
   */
  public @Nullable Term leadership;

  /** The count when the node was last known to lead. */
  public long missingCountAtLeadership;

  /** Returns a count from before the entry at {@code index} was appended. */
  public long getMissingCountBefore(long index) {
    Map.Entry<Long, Long> append = missingCountsByAppendedIndex.floorEntry(index);
    return append == null ? 0 : append.getValue();
  }

  /** No earlier acknowledgement or notice covers the entry that is appended at {@code index}. */
  public void recordAppend(long index, long missingCount) {
    for (int node = 0; node < durableIndexes.length; node++) {
      durableIndexes[node] = Math.min(durableIndexes[node], index - 1);
    }
    if (getMissingCountBefore(index) != missingCount) {
      missingCountsByAppendedIndex.tailMap(index).clear();
      missingCountsByAppendedIndex.put(index, missingCount);
    }
  }

  public void raiseDurableIndex(int node, long index) {
    durableIndexes[node] = Math.max(durableIndexes[node], index);
  }

  /** Returns the nodes that a recorded event may show to hold the entry at {@code index}. */
  public long getHolders(long index) {
    long holders = 0;
    for (int node = 0; node < durableIndexes.length; node++) {
      holders |= durableIndexes[node] >= index ? NodeSet.createSingleton(node) : 0;
    }
    return holders;
  }
}
