package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.internal.state.Change;
import io.crashpoint.disk.internal.state.InodeState;
import io.crashpoint.disk.internal.state.Namespace;
import io.crashpoint.disk.internal.state.Operation;
import io.crashpoint.disk.internal.state.VolumeState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What a crash can lose from one state under one model, in the order that losses index it. */
final class PendingWork {
  final VolumeState state;
  final DiskModel model;

  /** Journal indexes of the operations that can be lost, one for each atomic unit. */
  final List<Integer> operationIndexes = new ArrayList<>();

  /** Indexes in {@link #operationIndexes} of the truncations that zero the rest of a block. */
  final List<Integer> zeroingTruncations = new ArrayList<>();

  /** The named files with unsynced writes, sorted by path. */
  final List<DirtyFile> dirtyFiles = new ArrayList<>();

  /** The named files with synced bytes that the model may damage, sorted by path. */
  final List<InodeState> damageableFiles = new ArrayList<>();

  record DirtyFile(int inode, String path, Change lastChange) {}

  PendingWork(VolumeState state, DiskModel model) {
    this.state = state;
    this.model = model;
    List<Operation> operations = state.getJournal().getOperations();
    long previousTransaction = state.getJournal().getCommittedTransaction();
    for (int index = 0; index < operations.size(); index++) {
      if (!isJournalOrdered() || operations.get(index).transaction() > previousTransaction) {
        if (operations.get(index).zeroesBlock()) {
          zeroingTruncations.add(operationIndexes.size());
        }
        operationIndexes.add(index);
        previousTransaction = operations.get(index).transaction();
      }
    }
    for (InodeState inode : state.getInodes()) {
      Change change = inode.lastChange();
      if (change != null && change.writeCount > 0) {
        String path = state.getJournal().getCurrentNamespace().findPath(inode.id());
        if (path != null) {
          dirtyFiles.add(new DirtyFile(inode.id(), path, change));
        }
      }
    }
    dirtyFiles.sort(Comparator.comparing(DirtyFile::path));
    if (model == DiskModel.CORRUPT) {
      for (Namespace.Link link : state.listLinks()) {
        InodeState inode = state.getInode(link.inode());
        if (inode.getDamageableSize() > 0 && state.isDamageable(link.path())) {
          damageableFiles.add(inode);
        }
      }
    }
  }

  boolean isJournalOrdered() {
    return model != DiskModel.PORTABLE;
  }

  /** Returns the number of bytes that reach the disk atomically. */
  int getAtomicSize() {
    return model == DiskModel.TORN ? 1 : state.getAtomicWriteBytes();
  }
}
