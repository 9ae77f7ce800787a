package io.crashpoint.disk.device;

import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.state.Observation;
import io.crashpoint.disk.internal.state.VolumeState;
import java.util.List;

/** The immutable contents of a disk after a crash. Any number of disks can start from it. */
public final class DiskImage {
  public static final DiskImage EMPTY = new DiskImage(VolumeState.EMPTY);

  private final VolumeState state;

  DiskImage(VolumeState state) {
    this.state = state;
  }

  /**
   * Returns a deterministic hash of names, contents and unsynced state. Bulk data is hashed by the
   * identity of its write, so compare fingerprints only within one node's history in one run.
   */
  public long getFingerprint() {
    return state.getFingerprint();
  }

  /** Like {@link #getFingerprint}, but it reads every file, and so is valid between runs. */
  public long hashContent() {
    return Hashes.combineHashes(state.getFingerprint(), state.hashFiles());
  }

  /** Returns a hash of the names, permissions and bytes, whichever calls wrote or synced them. */
  public long hashFiles() {
    return state.hashFiles();
  }

  /**
   * Returns whether the calls that produced {@code readSet} would get the same results from this
   * image. It ignores unsynced state, and has the same scope as {@link #getFingerprint()}.
   */
  public boolean matches(ReadSet readSet) {
    for (Observation observation : readSet.getObservations()) {
      if (!observation.matches(state)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Like {@link #matches}, but only for the modification times and inode numbers, which no hash of
   * an image includes. It is valid between runs.
   */
  public boolean matchesAttributes(ReadSet readSet) {
    return readSet.getObservations().stream()
        .filter(
            observation ->
                observation instanceof Observation.ModificationTime
                    || observation instanceof Observation.InodeNumber)
        .allMatch(observation -> observation.matches(state));
  }

  /** Returns the regular files, sorted by path. */
  public List<FileSummary> listFiles() {
    return state.listFiles();
  }

  /** Returns whether damage has ever changed synced bytes of this disk, in any incarnation. */
  public boolean isDamaged() {
    return state.isDamaged();
  }

  /** Returns an equal image for which {@link #isDamaged} holds. */
  public DiskImage markDamaged() {
    return new DiskImage(state.markDamaged());
  }

  VolumeState getVolumeState() {
    return state;
  }
}
