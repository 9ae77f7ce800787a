package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.Change;
import io.crashpoint.disk.internal.state.InodeState;
import java.util.List;
import java.util.Random;

/**
 * Computes one file's content after a power loss, by replaying its unsynced changes onto its
 * durable content. A kept write stores whole sectors as they were after that write, so each sector
 * ends up with its durable version or a later one.
 */
final class FileRecovery {
  private final CrashPlan plan;
  private final int inode;
  private final FileLoss loss;
  private final int atomicSize;
  private Content content;
  private long size;

  /** The end of the blocks that a lost truncation left in place for later writes. */
  private long retainedBlockEnd = Long.MAX_VALUE;

  private FileRecovery(CrashPlan plan, InodeState file, int atomicSize) {
    this.atomicSize = atomicSize;
    this.plan = plan;
    inode = file.id();
    loss = plan.getFileLoss(file.id());
    content = file.durable();
    size = content.getSize();
  }

  static InodeState recoverInode(CrashPlan plan, InodeState file) {
    InodeState recovered = file.recoverContent(applyLoss(plan, file));
    Damage damage = plan.findDamage(file.id());
    return damage == null ? recovered : damage.applyTo(recovered);
  }

  static Content recoverContent(CrashPlan plan, InodeState file) {
    return recoverInode(plan, file).durable();
  }

  static Content applyLoss(CrashPlan plan, InodeState file) {
    return applyLoss(plan, file, plan.work.getAtomicSize());
  }

  /** Applies the loss as if {@code atomicSize} bytes reached the disk together. */
  static Content applyLoss(CrashPlan plan, InodeState file, int atomicSize) {
    Change last = file.lastChange();
    if (last == null) {
      return file.durable();
    }
    FileRecovery recovery = new FileRecovery(plan, file, atomicSize);
    if (!last.hasTruncation && recovery.loss.equals(FileLoss.DROP_ALL)) {
      return file.durable();
    } else if ((!last.hasTruncation || plan.droppedIndexes.isEmpty())
        && recovery.loss.equals(FileLoss.KEEP_ALL)
        && recovery.canAllocate(last)) {
      return file.current();
    }
    return recovery.replayChanges(file.listChanges());
  }

  private Content replayChanges(List<Change> changes) {
    for (int index = 0; index < changes.size(); index++) {
      Change first = changes.get(index);
      if (first.kind == Change.Kind.TRUNCATE) {
        replayTruncation(first);
        continue;
      }
      while (index + 1 < changes.size() && canMerge(changes.get(index), changes.get(index + 1))) {
        index++;
      }
      replayWrites(first, changes.get(index));
    }
    return content.setSize(size);
  }

  private boolean canMerge(Change write, Change next) {
    return next.kind == write.kind
        && next.start == write.end
        && next.modifiedRange.start() == write.modifiedRange.end()
        && next.transaction == write.transaction
        && isKept(next) == isKept(write)
        && canAllocate(next) == canAllocate(write)
        && keepsSize(next) == keepsSize(write);
  }

  private boolean keepsSize(Change write) {
    return write.writeCount <= loss.sizedWriteCount()
        && plan.canAllocateAfter(inode, write.transaction);
  }

  private boolean canAllocate(Change write) {
    return write.writeCount <= loss.allocatingWriteCount()
        && plan.canAllocateAfter(inode, write.transaction);
  }

  private boolean isKept(Change write) {
    return loss.keepsWrite().test(write.writeCount - 1);
  }

  private void replayTruncation(Change truncation) {
    if (plan.isTransactionDropped(truncation.transaction)) {
      retainedBlockEnd =
          Math.min(retainedBlockEnd, Range.alignUp(truncation.end, Range.BLOCK_SIZE));
      Range zeros = plan.findZeroedRange(truncation, size);
      if (zeros.start() < zeros.end()) {
        overwriteRange(
            truncation.result,
            Range.alignDown(zeros.start(), atomicSize),
            Range.alignUp(zeros.end(), atomicSize));
      }
    } else {
      size = truncation.end;
      content = content.setSize(size);
    }
  }

  /** Replays consecutive writes from {@code first} through {@code last}. */
  private void replayWrites(Change first, Change last) {
    long start = first.start;
    boolean canAllocate = canAllocate(last);
    if (keepsSize(last)) {
      size = Math.max(size, last.end);
    }
    if (!isKept(last)) {
      return;
    }

    for (Range range : loss.keptRanges()) {
      long keptStart = Range.alignDown(Math.max(range.start(), start), atomicSize);
      long keptEnd = Range.alignUp(Math.min(range.end(), last.end), atomicSize);
      if (!canAllocate) {
        overwriteRange(last.result, keptStart, keptEnd);
      } else if (keptStart < keptEnd) {
        content = content.copyRange(last.result, keptStart, keptEnd);
        size = Math.max(size, Math.min(keptEnd, last.result.getSize()));
      }
    }
    if (loss.garbageOffset() >= 0 && atomicSize == 1) {
      writeGarbage(
          Math.max(first.modifiedRange.start(), loss.garbageOffset()),
          Math.min(last.modifiedRange.end(), loss.garbageOffset() + Range.BLOCK_SIZE),
          canAllocate);
    }
  }

  /** Stores a range of {@code source} where that needs no journal entry: in allocated bytes. */
  private void overwriteRange(Content source, long start, long end) {
    long limit = Math.min(end, Math.min(size, retainedBlockEnd));
    for (Range range : content.listAllocatedRanges(start, limit)) {
      content = content.copyRange(source, range.start(), range.end());
    }
  }

  private void writeGarbage(long start, long end, boolean canAllocate) {
    if (start < end) {
      byte[] garbage = new byte[(int) (end - start)];
      new Random(Hashes.combineHashes(start, end)).nextBytes(garbage);
      Content written = content.writeBytes(start, garbage);
      if (canAllocate) {
        content = written;
      } else {
        overwriteRange(written, start, end);
      }
    }
  }
}
