package io.crashpoint.disk;

import java.util.Locale;

/**
 * A class of loss. "Operations" are unsynced creations, renames, deletions, truncations and
 * extensions, oldest first; "data" is unsynced writes. Whatever a kind does not mention is kept, as
 * far as the model allows. For kinds that select a file, {@code parameter % fileCount} is the index
 * among the files with unsynced writes, sorted by path, and {@code parameter / fileCount} selects a
 * write or a cut.
 */
public enum LossKind {
  /** Nothing is lost. */
  NONE,
  /** Everything unsynced is lost. */
  ALL,
  /** All data is lost. */
  DATA,
  /** All operations are lost. */
  METADATA,
  /** Only the first {@code parameter} operations are kept. */
  JOURNAL_PREFIX,
  /** Only the first {@code parameter} operations are kept, and all data is lost. */
  JOURNAL_PREFIX_WITHOUT_DATA,
  /** One operation is lost, with those that depend on it. */
  DROP_OPERATION,
  /** Only one operation is kept, with those that it depends on. */
  KEEP_OPERATION,
  /** One file's data is lost. */
  DROP_FILE,
  /** Only one file's data is kept. */
  KEEP_FILE,
  /** One write is lost. */
  DROP_WRITE,
  /** Only one of a file's writes is kept. */
  KEEP_WRITE,
  /** A file's writes are kept up to and including one of them. */
  WRITE_PREFIX,
  /** A file's data is lost before a cut. */
  TORN_HEAD,
  /** A file's data is lost after a cut, and does not extend the file. */
  TORN_TAIL,
  /** A file's data is lost after a cut, but its new size is kept. */
  ZERO_TAIL,
  /** As {@link #ZERO_TAIL}, with garbage after the cut under {@link DiskModel#TORN}. */
  GARBAGE_TAIL,
  /** All data is lost, but the new sizes are kept. */
  SIZE_BEFORE_DATA,
  /** One synced bit is inverted under {@link DiskModel#CORRUPT}. */
  FLIP_BIT,
  /** One synced sector is zeroed under {@link DiskModel#CORRUPT}. */
  ZERO_SECTOR,
  /** A combination of the kinds above, with {@code parameter} as its seed. */
  RANDOM,
  /**
   * From one write on, a file's writes are kept only in the bytes that it already has, as between
   * the write-back of a sync and its journal commit.
   */
  OLD_SIZE,
  /**
   * One truncation inside a block is lost, but the zeros that it wrote to the rest of that block
   * are kept. {@code parameter / truncationCount} selects all of those zeros, or a part.
   */
  ZEROED_TRUNCATION,
  /**
   * The journal, and each file's size, allocation and write-back, end at independent points, with
   * {@code parameter} as the seed.
   */
  RANDOM_COMMIT;

  /** Returns the name used in text, such as {@code journal-prefix}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
