package io.crashpoint.disk;

import java.util.Locale;

/**
 * A class of loss. "Operations" are unsynced creations, renames, deletions and truncations, oldest
 * first; "data" is unsynced writes. Whatever a kind does not mention is kept, as far as the model
 * allows. For kinds that select a file, {@code parameter % fileCount} is the index among the files
 * with unsynced writes, sorted by path, and {@code parameter / fileCount} selects a write or a cut.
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
  /** A combination of the other kinds, with {@code parameter} as its seed. */
  RANDOM;

  /** Returns the name used in text, such as {@code journal-prefix}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
