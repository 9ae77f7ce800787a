package io.crashpoint.raft.internal.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The compacted entries that have left memory, and that a leader keeps in segment files for lagging
 * peers. They are committed and durable, and end at the base of the entries in memory.
 */
public final class SpilledEntries {
  /** The disk budget, in multiples of {@code maxBacklogBytes}. */
  private static final int MAX_BACKLOG_COUNT = 64;

  /** The memory with which a segment records the offset of one entry. */
  private static final int OFFSET_BYTES = 2 * Integer.BYTES;

  private static final int MIN_ENTRY_LIMIT = 1 << 16;

  /** The entries that one compaction spilled. */
  private record Range(long lastIndex, long byteCount) {}

  private final EntryBuffer entries;
  private final long maxBytes;
  private final long maxEntryCount;
  private final Deque<Range> ranges = new ArrayDeque<>();

  /** The term from each index on, starting at the base or before it. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private long baseIndex;
  private long byteCount;

  public SpilledEntries(EntryBuffer entries, long maxBacklogBytes) {
    this.entries = entries;
    maxBytes = MAX_BACKLOG_COUNT * maxBacklogBytes;
    maxEntryCount = Math.max(MIN_ENTRY_LIMIT, maxBacklogBytes / OFFSET_BYTES);
  }

  /** Returns the index before the first entry that is in memory or spilled. */
  public long getBaseIndex() {
    return ranges.isEmpty() ? entries.getBaseIndex() : baseIndex;
  }

  /** Returns the term at {@code index}, which must not precede the base. */
  public long getTerm(long index) {
    if (index < getBaseIndex()) {
      throw new IndexOutOfBoundsException(
          "entry " + index + " precedes baseIndex " + getBaseIndex());
    }
    return Objects.requireNonNull(terms.floorEntry(index)).getValue();
  }

  /**
   * Removes the entries through {@code compactionIndex} from memory. Those after {@code
   * releasedIndex} stay on disk, as far as they fit the budget.
   */
  public void spillEntries(long compactionIndex, long releasedIndex) {
    baseIndex = Math.max(getBaseIndex(), Math.min(releasedIndex, compactionIndex));
    if (compactionIndex > entries.getBaseIndex()) {
      addRange(Math.max(baseIndex, entries.getBaseIndex()), compactionIndex);
      entries.removeEntriesThrough(compactionIndex);
    }
    while (!ranges.isEmpty() && (ranges.getFirst().lastIndex() <= baseIndex || isOverBudget())) {
      Range range = ranges.removeFirst();
      byteCount -= range.byteCount();
      baseIndex = Math.max(baseIndex, range.lastIndex());
    }
    terms.headMap(Objects.requireNonNullElse(terms.floorKey(baseIndex), 0L)).clear();
  }

  public void clearEntries() {
    ranges.clear();
    terms.clear();
    byteCount = 0;
  }

  private void addRange(long afterIndex, long lastIndex) {
    for (long index = afterIndex; index <= lastIndex; index++) {
      if (terms.isEmpty() || terms.lastEntry().getValue() != entries.getTerm(index)) {
        terms.put(index, entries.getTerm(index));
      }
    }
    Range range = new Range(lastIndex, entries.countBytes(afterIndex, lastIndex));
    ranges.addLast(range);
    byteCount += range.byteCount();
  }

  private boolean isOverBudget() {
    return byteCount > maxBytes || entries.getBaseIndex() - baseIndex > maxEntryCount;
  }
}
