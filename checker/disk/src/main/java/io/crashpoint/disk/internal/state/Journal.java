package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.internal.content.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The immutable metadata state: names that are durable under every model, and the operations since.
 *
 * <p>It tracks two notions of durability at once. In the ordered journal of ext4 and XFS, the
 * operations up to {@link #getCommittedTransaction()} are durable. Under the portable contract none
 * of the listed operations is; one leaves the list when its directory, or a truncation when its
 * file, is synced.
 */
public final class Journal {
  private static final Operation[] NO_OPERATIONS = {};

  static final Journal EMPTY = createClean(Namespace.EMPTY, 0);

  /** Beyond this count the older half becomes durable, as after a periodic journal commit. */
  private static final int MAXIMUM_OPERATION_COUNT = 256;

  private final DurableNames durable;
  private final Operation[] operations;
  private final long committedTransaction;
  private final long lastTransaction;
  private @Nullable Namespace current;

  private Journal(
      DurableNames durable,
      Operation[] operations,
      long committedTransaction,
      long lastTransaction,
      @Nullable Namespace current) {
    this.durable = durable;
    this.operations = operations;
    this.committedTransaction = committedTransaction;
    this.lastTransaction = lastTransaction;
    this.current = current;
  }

  public static Journal createClean(Namespace namespace, long lastTransaction) {
    return new Journal(
        new DurableNames(namespace), NO_OPERATIONS, lastTransaction, lastTransaction, namespace);
  }

  /** Returns the operations that the portable contract may lose, oldest first. */
  public List<Operation> getOperations() {
    return Arrays.asList(operations);
  }

  public int getOperationCount() {
    return operations.length;
  }

  public long getCommittedTransaction() {
    return committedTransaction;
  }

  public long getLastTransaction() {
    return lastTransaction;
  }

  public Namespace getCurrentNamespace() {
    if (current == null) {
      current = durable.getNamespace().applyOperations(getOperations());
    }
    return current;
  }

  /** Returns the names after all operations but those at {@code droppedIndexes}. */
  public Namespace createNamespace(BitSet droppedIndexes) {
    if (droppedIndexes.isEmpty()) {
      return getCurrentNamespace();
    }
    List<Operation> kept = new ArrayList<>();
    for (int index = 0; index < operations.length; index++) {
      if (!droppedIndexes.get(index)) {
        kept.add(operations[index]);
      }
    }
    return durable.getNamespace().applyOperations(kept);
  }

  public Journal addOperation(Operation operation) {
    Operation[] extended = new Operation[operations.length + 1];
    System.arraycopy(operations, 0, extended, 0, operations.length);
    extended[operations.length] = operation;
    Journal result =
        new Journal(durable, extended, committedTransaction, operation.transaction(), null);
    if (extended.length <= MAXIMUM_OPERATION_COUNT) {
      return result;
    }
    long limit = extended[MAXIMUM_OPERATION_COUNT / 2].transaction();
    return result.persistOperations(limit, old -> old.transaction() <= limit);
  }

  /**
   * Returns the journal after a sync of {@code file}. Allocating blocks or growing a file is
   * journaled after every operation before that write, and may be committed before any later one.
   * Beyond that, fdatasync needs the file's creation and truncations, and fsync also its renames
   * and its modification time.
   */
  public Journal syncFile(InodeState file, boolean includesMetadata) {
    if (operations.length == 0) {
      return this;
    }
    Change change = file.lastChange();
    long needed = change == null ? 0 : change.allocationTransaction;
    if (Math.max(committedTransaction, needed) < lastTransaction) {
      long ownTransaction =
          findLastTransaction(
              operation ->
                  operation.inode() == file.id()
                      && (includesMetadata
                          || operation.isTruncation()
                          || operation.call().kind() == CallKind.CREATE));
      needed =
          Math.max(
              Math.max(needed, ownTransaction), includesMetadata ? file.modifiedTransaction() : 0);
    }

    return change != null && change.hasTruncation
        ? persistOperations(
            needed, operation -> operation.inode() == file.id() && operation.isTruncation())
        : commitThrough(needed);
  }

  public Journal syncDirectory(int directory) {
    long needed =
        findLastTransaction(
            operation -> operation.inode() == directory || operation.changesDirectory(directory));
    return persistOperations(needed, operation -> operation.changesDirectory(directory));
  }

  /**
   * Returns the journal in which the name of {@code inode} is durable. It commits no transaction.
   */
  public Journal persistName(int inode) {
    return persistOperations(0, operation -> operation.inode() == inode);
  }

  private long findLastTransaction(Predicate<Operation> isNeeded) {
    for (int index = operations.length - 1; index >= 0; index--) {
      if (isNeeded.test(operations[index])) {
        return operations[index].transaction();
      }
    }
    return 0;
  }

  private Journal commitThrough(long transaction) {
    return transaction <= committedTransaction
        ? this
        : new Journal(durable, operations, transaction, lastTransaction, current);
  }

  /** Also commits through {@code transaction}. */
  private Journal persistOperations(long transaction, Predicate<Operation> isSelected) {
    int selectedCount = 0;
    for (Operation operation : operations) {
      selectedCount += isSelected.test(operation) ? 1 : 0;
    }
    if (selectedCount == 0) {
      return commitThrough(transaction);
    } else if (selectedCount == operations.length) {
      return splitOperations(transaction, operations, NO_OPERATIONS);
    }
    List<Operation> persisted = new ArrayList<>(operations.length);
    List<Operation> remaining = new ArrayList<>(operations.length);
    for (int index = operations.length - 1; index >= 0; index--) {
      Operation operation = operations[index];
      (isSelected.test(operation) || isRequiredBy(operation, persisted) ? persisted : remaining)
          .add(operation);
    }
    return splitOperations(transaction, toReversedArray(persisted), toReversedArray(remaining));
  }

  private Journal splitOperations(long transaction, Operation[] persisted, Operation[] remaining) {
    DurableNames names =
        remaining.length == 0 && current != null
            ? new DurableNames(current)
            : durable.addOperations(persisted);
    return new Journal(
        names, remaining, Math.max(committedTransaction, transaction), lastTransaction, current);
  }

  private static Operation[] toReversedArray(List<Operation> list) {
    Operation[] array = new Operation[list.size()];
    for (int index = 0; index < array.length; index++) {
      array[index] = list.get(array.length - 1 - index);
    }
    return array;
  }

  private static boolean isRequiredBy(Operation operation, List<Operation> laterOperations) {
    for (int index = 0; index < laterOperations.size(); index++) {
      if (laterOperations.get(index).dependsOn(operation)) {
        return true;
      }
    }
    return false;
  }

  /** Adds to {@code indexes} every operation that one of them depends on. */
  public void addDependencies(BitSet indexes) {
    List<Operation> selected = new ArrayList<>();
    for (int index = operations.length - 1; index >= 0; index--) {
      if (indexes.get(index) || isRequiredBy(operations[index], selected)) {
        indexes.set(index);
        selected.add(operations[index]);
      }
    }
  }

  /** Adds to {@code indexes} every operation that depends on one of them. */
  public void addDependents(BitSet indexes) {
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      for (int later = indexes.nextClearBit(index);
          later < operations.length;
          later = indexes.nextClearBit(later + 1)) {
        indexes.set(later, operations[later].dependsOn(operations[index]));
      }
    }
  }

  /** Returns whether {@code inode}, which has no name, could have one after a crash. */
  public boolean referencesInode(int inode) {
    return findLastTransaction(operation -> operation.affectsInode(inode)) != 0;
  }

  long getHash() {
    long hash = Hashes.combineHashes(durable.getNamespace().hashEntries(), committedTransaction);
    for (Operation operation : operations) {
      hash = Hashes.combineHashes(hash, operation.getHash());
    }
    return hash;
  }
}
