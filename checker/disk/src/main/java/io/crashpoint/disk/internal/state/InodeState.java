package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a file or directory.
 *
 * @param durable the content as of the last successful sync
 * @param current the content that the next successful sync makes durable
 * @param visible the content that reads see; it is {@code current} unless a sync has failed
 * @param damageLimit the offset from which damage would look like a torn write; -1 after a
 *     truncation, which makes the start of the last batch unknown
 * @param modifiedTransaction the newest transaction when the modification time last changed
 * @param damage the newest damage that the content holds
 */
public record InodeState(
    int id,
    boolean isDirectory,
    Attributes attributes,
    Content durable,
    Content current,
    Content visible,
    @Nullable Change lastChange,
    long damageLimit,
    long modifiedTransaction,
    @Nullable DamageRecord damage) {

  public static InodeState createEmpty(int id, boolean isDirectory, Attributes attributes) {
    return new InodeState(
        id, isDirectory, attributes, Content.EMPTY, Content.EMPTY, Content.EMPTY, null, 0, 0, null);
  }

  /** Returns whether reads see anything that is not durable. */
  public boolean isDirty() {
    return lastChange != null || hasDiscardedBytes();
  }

  /** Returns whether reads see bytes that a failed sync discarded. */
  public boolean hasDiscardedBytes() {
    return visible != current;
  }

  /**
   * Returns whether the unsynced writes both grow the file and replace some of its synced bytes.
   */
  public boolean hasGrowingRewrite() {
    return lastChange != null
        && lastChange.appendCount > 0
        && lastChange.lowestOffset < Math.min(durable.getSize(), lastChange.lowestTruncationSize);
  }

  public List<Change> listChanges() {
    return lastChange == null ? List.of() : lastChange.listHistory();
  }

  /**
   * Returns the state after a write to the given range made {@code written} visible. The program
   * has written {@code modifiedRange}; the rest of the range is only written back with it.
   */
  public InodeState addWrite(
      Content written, long start, long end, long transaction, Range modifiedRange) {
    if (damage != null && start <= damage.laterBatchOffset()) {
      return undoDamage(damage)
          .addWrite(
              damage.restoreContent(written).copyRange(written, start, end),
              start,
              end,
              transaction,
              modifiedRange);
    }
    Change.Kind kind = Change.Kind.APPEND;
    if (end <= current.getSize()) {
      kind =
          current.hasUnallocatedBlock(start, end) ? Change.Kind.FILL_HOLE : Change.Kind.OVERWRITE;
    }
    if (visible == current) {
      return addChange(
          new Change(lastChange, kind, start, end, written, transaction, modifiedRange), written);
    }
    // Write-back covers whole blocks, so it also stores bytes there that a failed sync discarded.
    long blockStart = Range.alignDown(start, Range.BLOCK_SIZE);
    long blockEnd = Math.min(Range.alignUp(end, Range.BLOCK_SIZE), written.getSize());
    Content result = current.copyRange(written, blockStart, blockEnd);
    Change change =
        new Change(lastChange, kind, blockStart, blockEnd, result, transaction, modifiedRange);
    return addChange(change, written);
  }

  /** Returns the state after {@code ftruncate}, which shortens the file or extends it by a hole. */
  public InodeState addTruncation(long size, long transaction) {
    boolean isShorter = size < current.getSize();
    if (damage != null && isShorter) {
      return undoDamage(damage).addTruncation(size, transaction);
    }
    Content result = current.setSize(size);
    InodeState truncated =
        addChange(
            new Change(lastChange, Change.Kind.TRUNCATE, size, size, result, transaction),
            visible == current ? result : visible.setSize(size));
    // A truncation zeroes the rest of its last block, which makes that block dirty as a write does.
    long blockStart = Range.alignDown(size, Range.BLOCK_SIZE);
    return isShorter
            && hasDiscardedBytes()
            && visible.hashRange(blockStart, size) != current.hashRange(blockStart, size)
        ? truncated.addWrite(
            truncated.visible, blockStart, size, transaction, new Range(size, size))
        : truncated;
  }

  /** Returns this fully synced state with {@code bytes} in {@code range}. */
  public InodeState addDamage(Range range, byte[] bytes) {
    Content content = durable.writeBytes(range.start(), bytes);
    DamageRecord record = new DamageRecord(range, durable, damageLimit, damage);
    return new InodeState(
        id, isDirectory, attributes, content, content, content, null, damageLimit, 0, record);
  }

  private InodeState undoDamage(DamageRecord record) {
    Change last = null;
    for (Change change : listChanges()) {
      Content result = record.restoreContent(change.result);
      last =
          new Change(
              last,
              change.kind,
              change.start,
              change.end,
              result,
              change.transaction,
              change.modifiedRange);
    }
    Content newCurrent = record.restoreContent(current);
    return new InodeState(
        id,
        isDirectory,
        attributes,
        record.restoreContent(durable),
        newCurrent,
        visible == current ? newCurrent : record.restoreContent(visible),
        last,
        damageLimit,
        modifiedTransaction,
        null);
  }

  private InodeState addChange(Change change, Content newVisible) {
    return new InodeState(
        id,
        isDirectory,
        attributes,
        durable,
        change.result,
        newVisible,
        change,
        damageLimit,
        change.transaction,
        damage);
  }

  public InodeState replaceAttributes(Attributes newAttributes) {
    return new InodeState(
        id,
        isDirectory,
        newAttributes,
        durable,
        current,
        visible,
        lastChange,
        damageLimit,
        modifiedTransaction,
        damage);
  }

  public InodeState completeSync() {
    if (lastChange == null) {
      return this;
    }
    long limit = lastChange.lowestOffset < current.getSize() ? lastChange.lowestOffset : -1;
    return new InodeState(
        id,
        isDirectory,
        attributes,
        current,
        current,
        visible,
        null,
        limit,
        modifiedTransaction,
        damage);
  }

  /** Returns the state after a failed sync: size changes stay pending, but written bytes do not. */
  public InodeState failSync() {
    Content content = durable;
    Change last = null;
    for (Change change : listChanges()) {
      long size = change.result.getSize();
      boolean isTruncation = change.kind == Change.Kind.TRUNCATE;
      if (isTruncation || size > content.getSize()) {
        long start = isTruncation ? size : content.getSize();
        content = content.setSize(size);
        last = new Change(last, change.kind, start, size, content, change.transaction);
      }
    }
    return new InodeState(
        id,
        isDirectory,
        attributes,
        durable,
        content,
        visible,
        last,
        damageLimit,
        modifiedTransaction,
        damage);
  }

  /** Returns whether {@code range} contains every unsynced write. */
  public boolean isCoveredBy(Range range) {
    return lastChange == null
        || lastChange.writeCount == 0
        || (range.start() <= lastChange.lowestOffset
            && Math.min(lastChange.highestOffset, current.getSize()) <= range.end());
  }

  /**
   * Returns the state after a sync of the whole blocks in {@code range}. The size becomes durable,
   * and writes outside the range stay unsynced. If the sync failed, the writes inside it are
   * discarded.
   */
  public InodeState syncRange(Range range, boolean hasFailed) {
    long size = current.getSize();
    long start = Math.min(range.start(), size);
    long end = Math.min(range.end(), size);
    Deque<Change> writes = new ArrayDeque<>();
    Deque<Long> survivingSizes = new ArrayDeque<>();
    long survivingSize = size;
    List<Change> changes = listChanges();
    for (int index = changes.size() - 1; index >= 0; index--) {
      Change change = changes.get(index);
      if (change.kind == Change.Kind.TRUNCATE) {
        survivingSize = Math.min(survivingSize, change.end);
      } else {
        writes.push(change);
        survivingSizes.push(survivingSize);
      }
    }
    Change last = null;
    for (Change write : writes) {
      long limit = survivingSizes.pop();
      Content result = write.result.setSize(limit).setSize(size);
      Change.Kind kind = write.kind == Change.Kind.OVERWRITE ? write.kind : Change.Kind.FILL_HOLE;
      long writeEnd = Math.min(write.end, limit);
      for (Range part :
          List.of(
              new Range(write.start, Math.min(writeEnd, start)),
              new Range(Math.max(write.start, end), writeEnd))) {
        if (part.start() < part.end()) {
          last =
              new Change(
                  last,
                  kind,
                  part.start(),
                  part.end(),
                  result,
                  write.transaction,
                  write.modifiedRange.clipTo(part));
        }
      }
    }
    Content base = durable.setSize(survivingSize).setSize(size);
    Content newDurable = hasFailed ? base : base.copyRange(current, start, end);
    Content newCurrent = hasFailed ? current.copyRange(base, start, end) : current;
    return new InodeState(
        id,
        isDirectory,
        attributes,
        newDurable,
        newCurrent,
        visible,
        last,
        getDamageLimit(),
        modifiedTransaction,
        damage);
  }

  /** A file that was synced in one batch and then renamed has no tail that could be torn. */
  public InodeState recordRename() {
    return lastChange != null || damageLimit != 0
        ? this
        : new InodeState(
            id,
            isDirectory,
            attributes,
            durable,
            current,
            visible,
            null,
            durable.getSize(),
            modifiedTransaction,
            damage);
  }

  /** Returns the state without the cached bytes that a failed sync discarded. */
  public InodeState evictDiscardedBytes() {
    return visible == current
        ? this
        : new InodeState(
            id,
            isDirectory,
            attributes,
            durable,
            current,
            current,
            lastChange,
            damageLimit,
            modifiedTransaction,
            damage);
  }

  /** Returns the state after a power loss that left {@code content}. */
  public InodeState recoverContent(Content content) {
    if (!isDirty() && content == durable && content == current && modifiedTransaction == 0) {
      return this;
    }
    return new InodeState(
        id, isDirectory, attributes, content, content, content, null, getDamageLimit(), 0, damage);
  }

  /**
   * Returns the size of the prefix in which damage cannot be mistaken for a torn write. There is
   * none if the last batch starts with zeros, as after a preallocation or a failed sync.
   */
  public long getDamageableSize() {
    long limit = getDamageLimit();
    if (limit <= 0 || limit >= durable.getSize()) {
      return limit;
    }
    byte[] bytes = new byte[(int) Math.min(Range.SECTOR_SIZE, durable.getSize() - limit)];
    durable.readBytes(limit, bytes.length, ByteBuffer.wrap(bytes));
    return Arrays.equals(bytes, new byte[bytes.length]) ? 0 : limit;
  }

  private long getDamageLimit() {
    if (lastChange == null) {
      return damageLimit;
    }
    return lastChange.hasTruncation ? -1 : Math.min(damageLimit, lastChange.lowestOffset);
  }

  long getHash() {
    long contentHash = (isDirectory ? 1 : current.getHash()) + attributes.getHash();
    if (hasDiscardedBytes()) {
      contentHash = Hashes.combineHashes(contentHash, visible.getHash());
    }
    return lastChange == null
        ? contentHash
        : Hashes.combineHashes(contentHash, durable.getHash(), lastChange.getHash());
  }
}
