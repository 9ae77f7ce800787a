package io.crashpoint.model.state;

import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of entries by index. Consecutive indexes take consecutive slots, and need no boxing.
 */
public final class EntryTable {
  private @Nullable Entry[] slots = new Entry[16];
  private int size;

  @Nullable Entry findEntry(long index) {
    return slots[findSlot(index)];
  }

  /** Adds {@code entry}, whose index must be absent. */
  void addEntry(Entry entry) {
    if (++size > slots.length / 2) {
      @Nullable Entry[] previousSlots = slots;
      slots = new Entry[2 * previousSlots.length];
      for (Entry previous : previousSlots) {
        if (previous != null) {
          slots[findSlot(previous.index)] = previous;
        }
      }
    }
    slots[findSlot(entry.index)] = entry;
  }

  /** Probes with an odd stride from the index, because a stride of 1 would scan a whole log. */
  private int findSlot(long index) {
    int mask = slots.length - 1;
    int slot = (int) index & mask;
    for (Entry entry = slots[slot]; entry != null && entry.index != index; entry = slots[slot]) {
      slot = (slot + ((int) Digests.combine(0, index) | 1)) & mask;
    }
    return slot;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Returns the entries from {@code firstIndex} on, in index order. */
  List<Entry> listEntriesFrom(long firstIndex) {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : slots) {
      if (entry != null && entry.index >= firstIndex) {
        entries.add(entry);
      }
    }
    entries.sort(Comparator.comparingLong(entry -> entry.index));
    return entries;
  }
}
