package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The immutable state of a whole volume, captured from a running disk or left by a crash. */
public final class VolumeState {
  public static final Predicate<String> ALL_PATHS = path -> true;

  public static final VolumeState EMPTY =
      new VolumeState(
          Journal.EMPTY,
          List.of(InodeState.createEmpty(Namespace.ROOT_INODE, true, Attributes.OF_DIRECTORY)),
          1,
          0,
          false);

  private final Journal journal;
  private final List<InodeState> inodes;
  private final int nextInodeId;
  private final long lineageHash;
  private final boolean isDamaged;
  private final int atomicWriteBytes;
  private final Predicate<String> damageFilter;
  private volatile long fingerprint;

  /**
   * Creates a state.
   *
   * @param inodes every inode that has a name or could regain one, sorted by id
   * @param lineageHash identifies the history that led here, and seeds the identities of new pages
   * @param isDamaged whether damage has changed synced bytes anywhere in that history
   */
  public VolumeState(
      Journal journal,
      List<InodeState> inodes,
      int nextInodeId,
      long lineageHash,
      boolean isDamaged) {
    this(journal, inodes, nextInodeId, lineageHash, isDamaged, Range.SECTOR_SIZE, ALL_PATHS);
  }

  private VolumeState(
      Journal journal,
      List<InodeState> inodes,
      int nextInodeId,
      long lineageHash,
      boolean isDamaged,
      int atomicWriteBytes,
      Predicate<String> damageFilter) {
    this.atomicWriteBytes = atomicWriteBytes;
    this.damageFilter = damageFilter;
    this.isDamaged = isDamaged;
    this.journal = journal;
    this.inodes = inodes;
    this.nextInodeId = nextInodeId;
    this.lineageHash = lineageHash;
  }

  public Journal getJournal() {
    return journal;
  }

  public List<InodeState> getInodes() {
    return inodes;
  }

  public int getNextInodeId() {
    return nextInodeId;
  }

  public boolean isDamaged() {
    return isDamaged;
  }

  public VolumeState markDamaged() {
    return new VolumeState(
        journal, inodes, nextInodeId, lineageHash, true, atomicWriteBytes, damageFilter);
  }

  /** Returns the size of the aligned units that a power loss stores whole or not at all. */
  public int getAtomicWriteBytes() {
    return atomicWriteBytes;
  }

  /** Returns whether a crash may damage the synced bytes of the file at {@code path}. */
  public boolean isDamageable(String path) {
    return damageFilter.test(path);
  }

  public VolumeState withCrashSettings(int newAtomicWriteBytes, Predicate<String> newDamageFilter) {
    return new VolumeState(
        journal, inodes, nextInodeId, lineageHash, isDamaged, newAtomicWriteBytes, newDamageFilter);
  }

  public long getLineageHash() {
    return lineageHash;
  }

  public List<Namespace.Link> listLinks() {
    return journal.getCurrentNamespace().listLinks();
  }

  public InodeState getInode(int id) {
    return inodes.get(findInodeIndex(id));
  }

  /** Returns the index of inode {@code id} in {@link #getInodes}. */
  public int findInodeIndex(int id) {
    int low = 0;
    int high = inodes.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (inodes.get(middle).id() < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (inodes.get(low).id() != id) {
      throw new IllegalStateException("Inode " + id + " has a name but no state");
    }
    return low;
  }

  @Nullable InodeState findInode(String path) {
    int id = journal.getCurrentNamespace().findInode(path);
    return id < 0 ? null : getInode(id);
  }

  public List<FileSummary> listFiles() {
    List<FileSummary> files = new ArrayList<>();
    for (Namespace.Link link : listLinks()) {
      InodeState inode = getInode(link.inode());
      if (!inode.isDirectory()) {
        long size = inode.current().getSize();
        Change change = inode.lastChange();
        long unsyncedBytes = change == null ? 0 : Math.min(size, change.writtenBytes);
        files.add(new FileSummary(link.path(), size, unsyncedBytes));
      }
    }
    return files;
  }

  /** Each file must fit into an array. */
  public long hashFiles() {
    long hash = journal.getCurrentNamespace().hashHardLinks();
    for (Namespace.Link link : listLinks()) {
      InodeState inode = getInode(link.inode());
      long bytesHash = inode.isDirectory() ? 1 : inode.visible().hashBytes();
      hash += Hashes.combineHashes(link.pathHash(), bytesHash, inode.attributes().getHash());
    }
    return hash;
  }

  public long getFingerprint() {
    if (fingerprint == 0) {
      long hash = journal.getCurrentNamespace().hashHardLinks();
      for (Namespace.Link link : listLinks()) {
        hash += Hashes.combineHashes(link.pathHash(), getInode(link.inode()).getHash());
      }
      if (!journal.getOperations().isEmpty()) {
        hash += journal.getHash();
        for (InodeState inode : inodes) {
          hash += Hashes.combineHashes(inode.id(), inode.getHash(), inode.modifiedTransaction());
        }
      }
      fingerprint = hash;
    }
    return fingerprint;
  }
}
