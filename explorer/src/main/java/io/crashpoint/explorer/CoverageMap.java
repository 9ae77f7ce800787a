package io.crashpoint.explorer;

/**
 * The {@link Feature} keys that a campaign has seen, each with the first round that may use it. A
 * run sees exactly the keys of its own round and earlier ones, however far the campaign has moved
 * on.
 *
 * <p>One thread adds keys while others read. A reader must learn of its round after that round's
 * keys were added.
 */
public final class CoverageMap {
  /**
   * Open addressing. A round is stored plus 1, so that a slot that is being written reads as empty
   * or as a later round.
   */
  private record Table(long[] keys, int[] rounds) {
    int findSlot(long key) {
      int slot = (int) key & (keys.length - 1);
      while (rounds[slot] != 0 && keys[slot] != key) {
        slot = (slot + 1) & (keys.length - 1);
      }
      return slot;
    }

    void putKey(int slot, long key, int storedRound) {
      keys[slot] = key;
      rounds[slot] = storedRound;
    }
  }

  private volatile Table table = new Table(new long[1024], new int[1024]);
  private int keyCount;

  /** Adds the keys of {@code round}. Rounds are added in order. */
  public void addKeys(int round, long[] keys) {
    for (long key : keys) {
      addKey(round, key);
    }
  }

  /** Adds {@code key}, and returns whether it is new. */
  public boolean addKey(int round, long key) {
    if (2 * keyCount >= table.keys().length) {
      growTable();
    }
    Table current = table;
    int slot = current.findSlot(key);
    if (current.rounds()[slot] != 0) {
      return false;
    }
    current.putKey(slot, key, round + 1);
    keyCount++;
    return true;
  }

  public boolean isKnown(long key, int round) {
    Table current = table;
    int storedRound = current.rounds()[current.findSlot(key)];
    return storedRound != 0 && storedRound <= round + 1;
  }

  private void growTable() {
    Table old = table;
    Table grown = new Table(new long[2 * old.keys().length], new int[2 * old.keys().length]);
    for (int slot = 0; slot < old.keys().length; slot++) {
      if (old.rounds()[slot] != 0) {
        grown.putKey(grown.findSlot(old.keys()[slot]), old.keys()[slot], old.rounds()[slot]);
      }
    }
    table = grown;
  }
}
