package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An unsynced write or truncation of one file, with totals over it and the earlier ones. */
public final class Change {
  /** Every kind but {@code OVERWRITE} needs the metadata journal to become durable. */
  public enum Kind {
    APPEND,
    OVERWRITE,
    FILL_HOLE,
    /** An {@code ftruncate}, which may also extend the file. */
    TRUNCATE
  }

  public final Kind kind;

  /** The written range; for a truncation, both are the new size. */
  public final long start;

  public final long end;

  /** The part of that range that the program wrote. The rest is only written back with it. */
  public final Range modifiedRange;

  /** The file's content after this change. */
  public final Content result;

  /** A truncation's own journal transaction; for a write, the newest one when it was issued. */
  public final long transaction;

  public final int writeCount;
  public final int appendCount;
  public final long writtenBytes;
  public final long lowestOffset;
  public final long highestOffset;
  final long lowestTruncationSize;

  /** The transaction of the newest write that extends the file or fills a hole, or 0. */
  final long allocationTransaction;

  public final boolean hasTruncation;

  private final @Nullable Change previous;
  private long hash;

  Change(
      @Nullable Change previous,
      Kind kind,
      long start,
      long end,
      Content result,
      long transaction) {
    this(previous, kind, start, end, result, transaction, new Range(start, end));
  }

  Change(
      @Nullable Change previous,
      Kind kind,
      long start,
      long end,
      Content result,
      long transaction,
      Range modifiedRange) {
    this.modifiedRange = modifiedRange;
    this.previous = previous;
    this.kind = kind;
    this.start = start;
    this.end = end;
    this.result = result;
    this.transaction = transaction;
    boolean isWrite = kind != Kind.TRUNCATE;
    writeCount = (previous == null ? 0 : previous.writeCount) + (isWrite ? 1 : 0);
    appendCount = (previous == null ? 0 : previous.appendCount) + (kind == Kind.APPEND ? 1 : 0);
    writtenBytes = (previous == null ? 0 : previous.writtenBytes) + end - start;
    long lowest = previous == null ? Long.MAX_VALUE : previous.lowestOffset;
    lowestOffset = isWrite ? Math.min(lowest, start) : lowest;
    highestOffset = Math.max(previous == null ? 0 : previous.highestOffset, isWrite ? end : 0);
    lowestTruncationSize =
        Math.min(
            previous == null ? Long.MAX_VALUE : previous.lowestTruncationSize,
            isWrite ? Long.MAX_VALUE : end);
    allocationTransaction =
        kind == Kind.APPEND || kind == Kind.FILL_HOLE
            ? transaction
            : previous == null ? 0 : previous.allocationTransaction;
    hasTruncation = !isWrite || (previous != null && previous.hasTruncation);
  }

  /** Returns the number of multiples of {@code unit} strictly inside the span of the writes. */
  public long countBoundaries(int unit) {
    return writeCount == 0 ? 0 : (highestOffset - 1) / unit - lowestOffset / unit;
  }

  /** Returns the file's unsynced changes up to this one, oldest first. */
  List<Change> listHistory() {
    return listChangesUntil(change -> false);
  }

  long getHash() {
    for (Change change : listChangesUntil(earlier -> earlier.hash != 0)) {
      change.hash =
          Hashes.combineHashes(
              change.previous == null ? 0 : change.previous.hash,
              Hashes.combineHashes(change.start, change.end, change.transaction),
              change.result.hashRange(change.start, change.end));
    }
    return hash;
  }

  private List<Change> listChangesUntil(Predicate<Change> isExcluded) {
    List<Change> changes = new ArrayList<>();
    for (Change change = this; change != null && !isExcluded.test(change); ) {
      changes.add(change);
      change = change.previous;
    }
    Collections.reverse(changes);
    return changes;
  }
}
