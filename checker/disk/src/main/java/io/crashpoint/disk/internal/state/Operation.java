package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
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
 * @param unlinkedInode the inode that loses a name, whose entries must be removed first
 * @param targetAncestors the directories that must have their names first, or a move into them
 *     would make {@code inode} unreachable
 */
public record Operation(
    StorageCall call,
    long transaction,
    int inode,
    @Nullable Slot removed,
    @Nullable Slot added,
    @Nullable Integer unlinkedInode,
    List<Integer> targetAncestors) {

  public static Operation createTruncation(StorageCall call, long transaction, int inode) {
    return new Operation(call, transaction, inode, null, null, null, List.of());
  }

  /** Returns whether this operation can persist only if {@code earlier} does. */
  boolean dependsOn(Operation earlier) {
    if (isTruncation() || earlier.isTruncation()) {
      return inode == earlier.inode && isTruncation() == earlier.isTruncation();
    }
    return inode == earlier.inode
        || earlier.changesSlot(removed)
        || earlier.changesSlot(added)
        || (unlinkedInode != null && earlier.changesDirectory(unlinkedInode))
        || (!targetAncestors.isEmpty() && targetAncestors.contains(earlier.inode));
  }

  private boolean changesSlot(@Nullable Slot slot) {
    return slot != null && (slot.equals(removed) || slot.equals(added));
  }

  boolean affectsInode(int id) {
    return inode == id || (unlinkedInode != null && unlinkedInode == id);
  }

  boolean changesDirectory(int directory) {
    return (removed != null && removed.inode() == directory)
        || (added != null && added.inode() == directory);
  }

  /** Returns whether this is an {@code ftruncate}, which may also extend its file. */
  public boolean isTruncation() {
    return call.kind() == CallKind.TRUNCATE;
  }

  /** Returns whether this is a truncation inside a block, which writes zeros to the rest of it. */
  public boolean zeroesBlock() {
    return call.shortensFile() && call.offset() % Range.BLOCK_SIZE != 0;
  }

  long getHash() {
    return Hashes.combineHashes(
        Hashes.combineHashes(transaction, inode), hashSlot(removed), hashSlot(added));
  }

  static long hashSlot(@Nullable Slot slot) {
    return slot == null ? 0 : Hashes.combineHashes(slot.inode(), Hashes.hashText(slot.name()));
  }
}
