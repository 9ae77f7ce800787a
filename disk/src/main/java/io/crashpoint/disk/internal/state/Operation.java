package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.internal.content.Hashes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An atomic metadata change that is not durable under every model. A file's move to another
 * directory is two operations in one transaction: adding the new name, then removing the old one.
 *
 * @param call the call that made it
 * @param transaction its position in the ordered journal
 * @param removed the name that it removes
 * @param added the name that it points at {@code inode}
 * @param unlinkedInode the inode that loses a name
 * @param requiredKeys it can persist only after the earlier operations that provide one of these
 */
public record Operation(
    StorageCall call,
    long transaction,
    int inode,
    @Nullable Slot removed,
    @Nullable Slot added,
    @Nullable Integer unlinkedInode,
    List<Slot> providedKeys,
    List<Slot> requiredKeys) {

  private static final int MAX_KEY_COUNT = 5;

  public static Operation createTruncation(StorageCall call, long transaction, int inode) {
    List<Slot> keys = List.of(Slot.createSizeKey(inode));
    return new Operation(call, transaction, inode, null, null, null, keys, keys);
  }

  /**
   * Creates an operation on names.
   *
   * @param unlinkedInode the inode that loses a name, whose entries must be removed first
   * @param targetAncestors the directories that must have their names first, or a move into them
   *     would make {@code inode} unreachable
   */
  public static Operation createNameChange(
      StorageCall call,
      long transaction,
      int inode,
      @Nullable Slot removed,
      @Nullable Slot added,
      @Nullable Integer unlinkedInode,
      List<Integer> targetAncestors) {
    List<Slot> provided = new ArrayList<>(MAX_KEY_COUNT);
    List<Slot> required = new ArrayList<>(MAX_KEY_COUNT);
    provided.add(Slot.createLocationKey(inode));
    required.add(provided.get(0));
    for (Slot slot : new Slot[] {removed, added}) {
      if (slot != null) {
        provided.add(slot);
        provided.add(Slot.createEntriesKey(slot.inode()));
        required.add(slot);
      }
    }
    if (unlinkedInode != null) {
      required.add(Slot.createEntriesKey(unlinkedInode));
    }
    targetAncestors.forEach(ancestor -> required.add(Slot.createLocationKey(ancestor)));
    return new Operation(
        call, transaction, inode, removed, added, unlinkedInode, provided, required);
  }

  boolean affectsInode(int id) {
    return inode == id || (unlinkedInode != null && unlinkedInode == id);
  }

  boolean changesDirectory(int directory) {
    return (removed != null && removed.inode() == directory)
        || (added != null && added.inode() == directory);
  }

  public boolean isTruncation() {
    return call.kind() == CallKind.TRUNCATE;
  }

  long getHash() {
    return Hashes.combineHashes(
        Hashes.combineHashes(transaction, inode), hashSlot(removed), hashSlot(added));
  }

  static long hashSlot(@Nullable Slot slot) {
    return slot == null ? 0 : Hashes.combineHashes(slot.inode(), Hashes.hashText(slot.name()));
  }
}
