package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LossKind;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.internal.content.Hashes;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.Change;
import io.crashpoint.disk.internal.state.InodeState;
import io.crashpoint.disk.internal.state.Journal;
import io.crashpoint.disk.internal.state.Namespace;
import io.crashpoint.disk.internal.state.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link Loss} resolved against one state: the lost operations, writes and damaged bytes. */
final class CrashPlan {
  private static final int RANDOM_BLOCK_COUNT = 64;
  private static final List<LossKind> RANDOM_FILE_KINDS =
      List.of(
          LossKind.NONE,
          LossKind.DROP_FILE,
          LossKind.SIZE_BEFORE_DATA,
          LossKind.DROP_WRITE,
          LossKind.WRITE_PREFIX,
          LossKind.TORN_HEAD,
          LossKind.TORN_TAIL,
          LossKind.ZERO_TAIL,
          LossKind.GARBAGE_TAIL,
          LossKind.RANDOM,
          LossKind.RANDOM);

  final PendingWork work;

  /** Journal indexes of the lost operations. */
  final BitSet droppedIndexes = new BitSet();

  private final Journal journal;
  private final Map<Integer, FileLoss> fileLosses = new HashMap<>();
  private final FileLoss defaultFileLoss;

  /** The oldest transaction that the loss drops, with which later allocations are lost. */
  private final long firstLostTransaction;

  /** The files whose writes {@link #keepEffect} has kept. */
  private final BitSet syncedInodes = new BitSet();

  private @Nullable Damage damage;

  /** The variant of {@link #findZeroedRange} for each truncation whose zeros are stored. */
  private final Map<Long, Integer> zeroingVariantsByTransaction = new HashMap<>();

  CrashPlan(PendingWork work, Loss loss) {
    this.work = work;
    journal = work.state.getJournal();
    int parameter = loss.parameter();
    defaultFileLoss =
        switch (loss.kind()) {
          case ALL, DATA, JOURNAL_PREFIX_WITHOUT_DATA, KEEP_FILE -> FileLoss.DROP_ALL;
          case SIZE_BEFORE_DATA -> FileLoss.KEEP_SIZE;
          default -> FileLoss.KEEP_ALL;
        };
    switch (loss.kind()) {
      case NONE, DATA, SIZE_BEFORE_DATA -> {}
      case ALL, METADATA -> keepJournalPrefix(0);
      case JOURNAL_PREFIX, JOURNAL_PREFIX_WITHOUT_DATA -> keepJournalPrefix(parameter);
      case DROP_OPERATION -> dropOperation(parameter);
      case KEEP_OPERATION -> keepOperation(parameter);
      case FLIP_BIT, ZERO_SECTOR -> damageFile(parameter, loss.kind() == LossKind.FLIP_BIT);
      case ZEROED_TRUNCATION -> dropZeroingTruncation(parameter);
      case RANDOM_COMMIT -> chooseCommitPoints(new Random(Hashes.combineHashes(parameter, 1)));
      case RANDOM -> chooseRandomly(new Random(Hashes.combineHashes(parameter, 0)));
      default -> {
        int fileCount = work.dirtyFiles.size();
        if (fileCount > 0) {
          PendingWork.DirtyFile file = work.dirtyFiles.get(Math.floorMod(parameter, fileCount));
          int variant = Math.floorDiv(parameter, fileCount);
          fileLosses.put(file.inode(), createFileLoss(loss.kind(), file.lastChange(), variant));
        }
      }
    }
    firstLostTransaction =
        work.isJournalOrdered() && !droppedIndexes.isEmpty()
            ? journal.getOperations().get(droppedIndexes.nextSetBit(0)).transaction()
            : Long.MAX_VALUE;
  }

  /** Returns what this plan loses, oldest first. */
  List<LostEffect> listLostEffects() {
    SortedMap<Long, List<LostEffect>> effectsByTransaction = new TreeMap<>();
    for (int index : droppedIndexes.stream().toArray()) {
      Operation operation = journal.getOperations().get(index);
      effectsByTransaction
          .computeIfAbsent(operation.transaction(), unused -> new ArrayList<>())
          .add(new LostEffect(operation.call(), operation.call().path(), index));
    }
    Namespace recoveredNames = journal.createNamespace(droppedIndexes);
    for (InodeState file : work.state.getInodes()) {
      Change change = file.lastChange();
      if (change == null
          || change.writeCount == 0
          || (getFileLoss(file.id()).equals(FileLoss.KEEP_ALL)
              && canAllocateAfter(file.id(), change.transaction))) {
        continue;
      }
      String path = findPath(file.id(), recoveredNames);
      if (path != null) {
        effectsByTransaction
            .computeIfAbsent(change.transaction, unused -> new ArrayList<>())
            .add(new LostEffect(null, path, file.id()));
      }
    }
    return effectsByTransaction.values().stream().flatMap(List::stream).toList();
  }

  /** Keeps {@code effect}, with every operation that a sync of it would make durable. */
  void keepEffect(LostEffect effect) {
    List<Operation> operations = journal.getOperations();
    BitSet keptIndexes = new BitSet();
    long transaction;
    if (effect.operation() == null) {
      fileLosses.put(effect.index(), FileLoss.KEEP_ALL);
      syncedInodes.set(effect.index());
      transaction =
          Objects.requireNonNull(work.state.getInode(effect.index()).lastChange()).transaction;
    } else {
      transaction = operations.get(effect.index()).transaction();
      keptIndexes.set(effect.index());
      journal.addDependencies(keptIndexes);
    }
    for (int index = 0; work.isJournalOrdered() && index < operations.size(); index++) {
      keptIndexes.set(index, operations.get(index).transaction() <= transaction);
    }
    droppedIndexes.andNot(keptIndexes);
  }

  FileLoss getFileLoss(int inode) {
    return fileLosses.getOrDefault(inode, defaultFileLoss);
  }

  @Nullable Damage findDamage(int inode) {
    return damage != null && damage.inode() == inode ? damage : null;
  }

  boolean isTransactionDropped(long transaction) {
    return droppedIndexes.stream()
        .anyMatch(index -> journal.getOperations().get(index).transaction() == transaction);
  }

  /**
   * Returns whether a write to {@code inode} that was issued after {@code transaction} can extend
   * it or fill a hole. Keeping an operation does not change that, since it syncs no data.
   */
  boolean canAllocateAfter(int inode, long transaction) {
    return transaction < firstLostTransaction || syncedInodes.get(inode);
  }

  /**
   * Returns the zeros that the dropped {@code truncation} leaves in a file of {@code oldSize}
   * bytes. Variant 0 has all of them. Odd variants have those before a sector boundary, and even
   * ones those after it.
   */
  Range findZeroedRange(Change truncation, long oldSize) {
    long size = truncation.end;
    Integer zeroingVariant = zeroingVariantsByTransaction.get(truncation.transaction);
    if (zeroingVariant == null || oldSize <= size) {
      return new Range(size, size);
    }
    long blockEnd = Math.min(oldSize, Range.alignUp(size, Range.BLOCK_SIZE));
    int unit = work.state.getAtomicWriteBytes();
    long boundaryCount = (blockEnd - 1) / unit - size / unit;
    if (zeroingVariant == 0 || boundaryCount <= 0) {
      return new Range(size, blockEnd);
    }
    long boundary =
        Range.alignDown(size, unit) + (1 + (zeroingVariant - 1) / 2 % boundaryCount) * unit;
    return zeroingVariant % 2 == 1 ? new Range(size, boundary) : new Range(boundary, blockEnd);
  }

  /**
   * Returns the name of {@code inode} before the crash, after it, or else the last one that a
   * dropped operation gave it, with which the file appears if that operation is kept.
   */
  private @Nullable String findPath(int inode, Namespace recoveredNames) {
    String path = journal.getCurrentNamespace().findPath(inode);
    path = path == null ? recoveredNames.findPath(inode) : path;
    for (int index = droppedIndexes.length() - 1;
        path == null && index >= 0;
        index = droppedIndexes.previousSetBit(index - 1)) {
      Operation operation = journal.getOperations().get(index);
      if (operation.inode() == inode && operation.added() != null) {
        StorageCall call = operation.call();
        path = call.kind() == CallKind.RENAME ? call.targetPath() : call.path();
      }
    }
    return path;
  }

  private void dropZeroingTruncation(int parameter) {
    int count = work.zeroingTruncations.size();
    if (count > 0) {
      int position = work.zeroingTruncations.get(Math.floorMod(parameter, count));
      dropOperation(position);
      storeZeros(position, Math.floorDiv(parameter, count) & Integer.MAX_VALUE);
    }
  }

  private void storeZeros(int position, int variant) {
    Operation truncation = journal.getOperations().get(work.operationIndexes.get(position));
    zeroingVariantsByTransaction.put(truncation.transaction(), variant);
  }

  private void chooseCommitPoints(Random random) {
    keepJournalPrefix(random.nextInt());
    for (int position : work.zeroingTruncations) {
      if (random.nextInt(3) != 0) {
        storeZeros(position, 0);
      }
    }
    for (InodeState inode : work.state.getInodes()) {
      Change change = inode.lastChange();
      if (change != null && change.writeCount > 0) {
        int sizedCount = random.nextInt(change.writeCount + 1);
        int allocatingCount = random.nextBoolean() ? sizedCount : random.nextInt(sizedCount + 1);
        int storedCount =
            random.nextBoolean() ? change.writeCount : random.nextInt(change.writeCount);
        long storedEnd =
            random.nextInt(4) == 0
                ? Range.alignUp(chooseCut(change, random.nextInt()), Range.BLOCK_SIZE)
                : Long.MAX_VALUE;
        fileLosses.put(
            inode.id(),
            FileLoss.selectPrefixes(storedCount, storedEnd, sizedCount, allocatingCount));
      }
    }
  }

  private void keepJournalPrefix(int parameter) {
    int length = Math.floorMod(parameter, work.operationIndexes.size() + 1);
    if (length < work.operationIndexes.size()) {
      droppedIndexes.set(work.operationIndexes.get(length), journal.getOperations().size());
    }
  }

  private int wrapOperationIndex(int parameter) {
    return Math.floorMod(parameter, Math.max(1, work.operationIndexes.size()));
  }

  private void dropOperation(int parameter) {
    if (work.isJournalOrdered() || work.operationIndexes.isEmpty()) {
      keepJournalPrefix(wrapOperationIndex(parameter));
    } else {
      droppedIndexes.set(wrapOperationIndex(parameter));
      journal.addDependents(droppedIndexes);
    }
  }

  private void keepOperation(int parameter) {
    if (work.isJournalOrdered() || work.operationIndexes.isEmpty()) {
      keepJournalPrefix(wrapOperationIndex(parameter) + 1);
    } else {
      droppedIndexes.set(wrapOperationIndex(parameter));
      journal.addDependencies(droppedIndexes);
      droppedIndexes.flip(0, journal.getOperations().size());
    }
  }

  private void damageFile(int parameter, boolean isBitFlip) {
    List<InodeState> files = work.damageableFiles;
    if (!files.isEmpty()) {
      InodeState file = files.get(Math.floorMod(parameter, files.size()));
      damage = Damage.chooseDamage(file, parameter, isBitFlip);
    }
  }

  private void chooseRandomly(Random random) {
    int operationCount = work.operationIndexes.size();
    if (work.isJournalOrdered() || random.nextInt(4) == 0) {
      keepJournalPrefix(random.nextInt(3) == 0 ? operationCount : random.nextInt());
    } else {
      for (int index = 0; index < operationCount; index++) {
        droppedIndexes.set(index, random.nextInt(3) == 0);
      }
      journal.addDependents(droppedIndexes);
    }
    // Includes deleted files, which return when their deletion is lost.
    for (InodeState inode : work.state.getInodes()) {
      Change change = inode.lastChange();
      if (change != null && change.writeCount > 0) {
        LossKind kind = RANDOM_FILE_KINDS.get(random.nextInt(RANDOM_FILE_KINDS.size()));
        fileLosses.put(inode.id(), createFileLoss(kind, change, random.nextInt()));
      }
    }
    damageFile(random.nextInt(), random.nextBoolean());
  }

  private FileLoss createFileLoss(LossKind kind, Change change, int variant) {
    int writeIndex = Math.floorMod(variant, change.writeCount);
    long cut = chooseCut(change, variant);
    return switch (kind) {
      case DROP_FILE -> FileLoss.DROP_ALL;
      case SIZE_BEFORE_DATA -> FileLoss.KEEP_SIZE;
      case DROP_WRITE -> FileLoss.selectWrites(index -> index != writeIndex, false);
      case KEEP_WRITE -> FileLoss.selectWrites(index -> index == writeIndex, false);
      case WRITE_PREFIX -> FileLoss.selectWrites(index -> index <= writeIndex, false);
      case TORN_HEAD -> FileLoss.selectRange(cut, Long.MAX_VALUE, true, -1);
      case TORN_TAIL -> FileLoss.selectRange(0, cut, false, -1);
      case ZERO_TAIL -> FileLoss.selectRange(0, cut, true, -1);
      case GARBAGE_TAIL ->
          FileLoss.selectRange(0, cut, true, work.model == DiskModel.TORN ? cut : -1);
      case OLD_SIZE ->
          FileLoss.selectPrefixes(change.writeCount, Long.MAX_VALUE, writeIndex, writeIndex);
      case RANDOM -> chooseSubset(change, new Random(variant));
      default -> FileLoss.KEEP_ALL;
    };
  }

  /** Variants 0, 1 and 2 are the middle, last and first boundary inside the written span. */
  private long chooseCut(Change change, int variant) {
    int unit = work.getAtomicSize();
    long start = Range.alignDown(change.lowestOffset, unit);
    long count = change.countBoundaries(unit);
    if (count == 0) {
      return start;
    }
    long index =
        switch (variant) {
          case 0 -> count / 2;
          case 1 -> count - 1;
          case 2 -> 0;
          default -> Math.floorMod(Hashes.combineHashes(variant, 0), count);
        };
    return start + (index + 1) * unit;
  }

  private FileLoss chooseSubset(Change change, Random random) {
    int unit = work.getAtomicSize();
    long blockSize = unit * (1 + change.countBoundaries(unit) / RANDOM_BLOCK_COUNT);
    List<Range> ranges = new ArrayList<>();
    for (long start = Range.alignDown(change.lowestOffset, unit);
        start < change.highestOffset;
        start += blockSize) {
      if (random.nextInt(3) != 0) {
        Range.appendRange(ranges, start, start + blockSize);
      }
    }
    // Writes are selected in at most 64 groups, so that building the image stays cheap.
    long mask = random.nextBoolean() ? -1 : random.nextLong();
    int groupSize = 1 + change.writeCount / Long.SIZE;
    return new FileLoss(
        index -> (mask >>> (index / groupSize) & 1) != 0, ranges, random.nextBoolean(), -1);
  }
}
