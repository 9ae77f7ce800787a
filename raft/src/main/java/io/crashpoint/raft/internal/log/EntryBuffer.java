package io.crashpoint.raft.internal.log;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.internal.Encoding;
import java.util.ArrayList;
import java.util.List;

/** The retained log entries in memory, and the index and term of the entry before them. */
public final class EntryBuffer {
  private final List<LogEntry> entries = new ArrayList<>();

  /** Element {@code n} is the running total of encoded bytes at {@code baseIndex + n}. */
  private final List<Long> byteTotals = new ArrayList<>(List.of(0L));

  private long baseIndex;
  private long baseTerm;

  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return baseIndex + entries.size();
  }

  public LogEntry getEntry(long index) {
    return entries.get(getPosition(index));
  }

  public long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  /** Returns an immutable copy of the entries from {@code firstIndex} through {@code lastIndex}. */
  public List<LogEntry> copyEntries(long firstIndex, long lastIndex) {
    return List.copyOf(entries.subList(getPosition(firstIndex), getPosition(lastIndex + 1)));
  }

  /** Returns the entries from {@code firstIndex} on, as a view that any change invalidates. */
  public List<LogEntry> viewEntries(long firstIndex) {
    return entries.subList(getPosition(firstIndex), entries.size());
  }

  /**
   * Returns the size of the retained entries after {@code afterIndex} through {@code lastIndex}.
   */
  public long countBytes(long afterIndex, long lastIndex) {
    return Math.max(0, getByteTotal(lastIndex) - getByteTotal(afterIndex));
  }

  public void addEntry(LogEntry entry) {
    if (entry.index() != getLastIndex() + 1) {
      throw new IllegalStateException(
          "cannot append entry " + entry.index() + " after " + getLastIndex());
    }
    byteTotals.add(byteTotals.get(entries.size()) + Encoding.getSize(entry));
    entries.add(entry);
  }

  public void removeEntriesAfter(long lastIndex) {
    entries.subList(getPosition(lastIndex + 1), entries.size()).clear();
    byteTotals.subList(entries.size() + 1, byteTotals.size()).clear();
  }

  public void removeEntriesThrough(long index) {
    baseTerm = getTerm(index);
    entries.subList(0, getPosition(index + 1)).clear();
    byteTotals.subList(0, getPosition(index + 1)).clear();
    baseIndex = index;
  }

  public void resetEntries(long newBaseIndex, long newBaseTerm) {
    removeEntriesAfter(baseIndex);
    baseIndex = newBaseIndex;
    baseTerm = newBaseTerm;
  }

  private long getByteTotal(long index) {
    return byteTotals.get(getPosition(Math.max(baseIndex, Math.min(index, getLastIndex())) + 1));
  }

  private int getPosition(long index) {
    return Math.toIntExact(index - baseIndex - 1);
  }
}
