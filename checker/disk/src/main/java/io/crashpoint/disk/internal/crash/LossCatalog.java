package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LossKind;
import io.crashpoint.disk.internal.state.Change;
import io.crashpoint.disk.internal.state.InodeState;
import io.crashpoint.disk.internal.state.VolumeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Lists the classes of loss that can differ for one state, most revealing first. */
public final class LossCatalog {
  private static final int OPERATION_LIMIT = 12;
  private static final int FILE_LIMIT = 4;
  private static final int WRITE_LIMIT = 3;
  private static final int CUT_LIMIT = 3;
  private static final int OLD_SIZE_LIMIT = 2;
  private static final int DAMAGED_FILE_LIMIT = 8;
  private static final int RANDOM_COUNT = 3;

  private final PendingWork work;
  private final int operationCount;
  private final int fileCount;
  private final int[] rewrittenFileIndexes;
  private final List<Loss> losses = new ArrayList<>();

  private LossCatalog(PendingWork work) {
    this.work = work;
    operationCount = work.operationIndexes.size();
    fileCount = work.dirtyFiles.size();
    rewrittenFileIndexes =
        IntStream.range(0, fileCount)
            .filter(
                index ->
                    work.state.getInode(work.dirtyFiles.get(index).inode()).hasGrowingRewrite())
            .toArray();
  }

  public static List<Loss> listLosses(VolumeState state, DiskModel model) {
    if (model == DiskModel.PROCESS) {
      return state.getInodes().stream().anyMatch(InodeState::hasDiscardedBytes)
          ? List.of(Loss.NONE, Loss.ALL)
          : List.of(Loss.NONE);
    }
    LossCatalog catalog = new LossCatalog(new PendingWork(state, model));
    catalog.addLosses();
    return Collections.unmodifiableList(catalog.losses);
  }

  private void addLosses() {
    if (operationCount + fileCount > 0) {
      losses.add(Loss.ALL);
    }
    losses.add(Loss.NONE);
    addSample(LossKind.FLIP_BIT, work.damageableFiles.size(), DAMAGED_FILE_LIMIT, 0, 1);
    addSample(LossKind.ZERO_SECTOR, work.damageableFiles.size(), DAMAGED_FILE_LIMIT, 0, 1);
    addOldSizeLosses();
    if (operationCount > 0 && fileCount > 0) {
      losses.add(new Loss(LossKind.DATA, 0));
      losses.add(new Loss(LossKind.METADATA, 0));
    }
    addOperationLosses();
    addSample(LossKind.ZEROED_TRUNCATION, work.zeroingTruncations.size(), OPERATION_LIMIT, 0, 1);
    if (fileCount > 1) {
      addSample(LossKind.DROP_FILE, fileCount, FILE_LIMIT, 0, 1);
    }
    if (fileCount > 2) {
      addSample(LossKind.KEEP_FILE, fileCount, FILE_LIMIT, 0, 1);
    }
    long choiceCount = operationCount;
    for (int fileIndex : sampleIndexes(fileCount, FILE_LIMIT)) {
      choiceCount += addFileLosses(fileIndex);
    }
    if (work.dirtyFiles.stream().anyMatch(file -> file.lastChange().appendCount > 0)) {
      losses.add(new Loss(LossKind.SIZE_BEFORE_DATA, 0));
    }
    if (choiceCount > 2 && (fileCount > 0 || !work.isJournalOrdered())) {
      addSample(LossKind.RANDOM, RANDOM_COUNT, RANDOM_COUNT, 1, 1);
    }
    boolean hasStateInsideSync = rewrittenFileIndexes.length + work.zeroingTruncations.size() > 0;
    if (hasStateInsideSync && operationCount + fileCount > 1) {
      addSample(LossKind.RANDOM_COMMIT, RANDOM_COUNT, RANDOM_COUNT, 1, 1);
    }
  }

  private void addOldSizeLosses() {
    for (int index : sampleIndexes(rewrittenFileIndexes.length, FILE_LIMIT)) {
      int writeCount = work.dirtyFiles.get(rewrittenFileIndexes[index]).lastChange().writeCount;
      addSample(
          LossKind.OLD_SIZE, writeCount, OLD_SIZE_LIMIT, rewrittenFileIndexes[index], fileCount);
    }
  }

  private void addOperationLosses() {
    addSample(LossKind.JOURNAL_PREFIX, operationCount - 1, OPERATION_LIMIT, 1, 1);
    if (!work.isJournalOrdered()) {
      // Dropping the last operation, or keeping the first, is a journal prefix.
      addSample(LossKind.DROP_OPERATION, operationCount - 1, OPERATION_LIMIT, 0, 1);
      addSample(LossKind.KEEP_OPERATION, operationCount - 1, OPERATION_LIMIT, 1, 1);
    }
    if (fileCount > 0) {
      addSample(LossKind.JOURNAL_PREFIX_WITHOUT_DATA, operationCount - 1, OPERATION_LIMIT, 1, 1);
    }
  }

  /** Returns roughly how many parts of the file's data can be lost independently. */
  private long addFileLosses(int fileIndex) {
    Change change = work.dirtyFiles.get(fileIndex).lastChange();
    int cutCount = (int) Math.min(CUT_LIMIT, change.countBoundaries(work.getAtomicSize()));
    addSample(LossKind.TORN_TAIL, cutCount, CUT_LIMIT, fileIndex, fileCount);
    if (change.appendCount > 0) {
      addSample(LossKind.ZERO_TAIL, cutCount, CUT_LIMIT, fileIndex, fileCount);
    }
    addSample(LossKind.TORN_HEAD, cutCount, CUT_LIMIT, fileIndex, fileCount);
    if (work.model == DiskModel.TORN) {
      addSample(LossKind.GARBAGE_TAIL, Math.max(1, cutCount), CUT_LIMIT, fileIndex, fileCount);
    }
    int laterWriteCount = change.writeCount - 1;
    addSample(LossKind.WRITE_PREFIX, laterWriteCount, WRITE_LIMIT, fileIndex, fileCount);
    if (cutCount > 0) {
      // Within one sector, a kept write also stores all earlier ones.
      addSample(LossKind.DROP_WRITE, laterWriteCount, WRITE_LIMIT, fileIndex, fileCount);
      addSample(
          LossKind.KEEP_WRITE, laterWriteCount, WRITE_LIMIT, fileIndex + fileCount, fileCount);
    }
    return cutCount == 0 ? 1 : cutCount + change.writeCount;
  }

  /** Adds the parameter {@code base + index * step} for a sample of the indexes below a count. */
  private void addSample(LossKind kind, int count, int limit, int base, int step) {
    for (int index : sampleIndexes(count, limit)) {
      losses.add(new Loss(kind, base + index * step));
    }
  }

  /** Returns at most {@code limit} evenly spaced indexes, including the first and the last. */
  private static int[] sampleIndexes(int count, int limit) {
    int[] indexes = new int[Math.max(0, Math.min(count, limit))];
    for (int index = 1; index < indexes.length; index++) {
      indexes[index] = (int) ((long) index * (count - 1) / (indexes.length - 1));
    }
    return indexes;
  }
}
