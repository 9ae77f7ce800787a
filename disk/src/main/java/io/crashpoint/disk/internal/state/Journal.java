package io.crashpoint.disk.internal.state;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.internal.content.Hashes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  static final Journal EMPTY = createClean(Namespace.EMPTY, 0);

  /** Beyond this count the older half becomes durable, as after a periodic journal commit. */
  private static final int MAXIMUM_OPERATION_COUNT = 256;

  private final Namespace durable;
  private final List<Operation> operations;
  private final long committedTransaction;
  private final long lastTransaction;
  private @Nullable Namespace current;

  private Journal(
      Namespace durable,
      List<Operation> operations,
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
    return new Journal(namespace, List.of(), lastTransaction, lastTransaction, namespace);
  }

  /** Returns the operations that the portable contract may lose, oldest first. */
  public List<Operation> getOperations() {
    return operations;
  }

  public long getCommittedTransaction() {
    return committedTransaction;
  }

  public long getLastTransaction() {
    return lastTransaction;
  }

  public Namespace getCurrentNamespace() {
    if (current == null) {
      current = durable.applyOperations(operations, index -> true);
    }
    return current;
  }

  /** Returns the names after all operations but those at {@code droppedIndexes}. */
  public Namespace createNamespace(BitSet droppedIndexes) {
    return droppedIndexes.isEmpty()
        ? getCurrentNamespace()
        : durable.applyOperations(operations, index -> !droppedIndexes.get(index));
  }

  public Journal addOperation(Operation operation) {
    List<Operation> extended = new ArrayList<>(operations);
    extended.add(operation);
    Journal result =
        new Journal(durable, extended, committedTransaction, operation.transaction(), null);
    if (extended.size() <= MAXIMUM_OPERATION_COUNT) {
      return result;
    }
    long limit = extended.get(MAXIMUM_OPERATION_COUNT / 2).transaction();
    return result.commitThrough(limit).persistOperations(old -> old.transaction() <= limit);
  }

  /**
   * Returns the journal after a sync of {@code file}. Allocating blocks or growing a file is
   * journaled at write-back, after every operation so far. Beyond that, fdatasync needs the file's
   * creation and truncations, and fsync also its renames and its modification time.
   */
  public Journal syncFile(InodeState file, boolean includesMetadata) {
    if (operations.isEmpty()) {
      return this;
    }
    Change change = file.lastChange();
    long needed = 0;
    if (change != null && change.hasAllocation) {
      needed = lastTransaction;
    } else if (committedTransaction < lastTransaction) {
      needed =
          findLastTransaction(
              operation ->
                  operation.inode() == file.id()
                      && (includesMetadata
                          || operation.isTruncation()
                          || operation.call().kind() == CallKind.CREATE));
      needed = Math.max(needed, includesMetadata ? file.modifiedTransaction() : 0);
    }
    Journal result = commitThrough(needed);
    return change != null && change.hasTruncation
        ? result.persistOperations(
            operation -> operation.inode() == file.id() && operation.isTruncation())
        : result;
  }

  public Journal syncDirectory(int directory) {
    long needed =
        findLastTransaction(
            operation -> operation.inode() == directory || operation.changesDirectory(directory));
    return commitThrough(needed)
        .persistOperations(operation -> operation.changesDirectory(directory));
  }

  private long findLastTransaction(Predicate<Operation> isNeeded) {
    for (int index = operations.size() - 1; index >= 0; index--) {
      if (isNeeded.test(operations.get(index))) {
        return operations.get(index).transaction();
      }
    }
    return 0;
  }

  private Journal commitThrough(long transaction) {
    return transaction <= committedTransaction
        ? this
        : new Journal(durable, operations, transaction, lastTransaction, current);
  }

  private Journal persistOperations(Predicate<Operation> isSelected) {
    BitSet persisted = new BitSet();
    for (int index = 0; index < operations.size(); index++) {
      persisted.set(index, isSelected.test(operations.get(index)));
    }
    if (persisted.isEmpty()) {
      return this;
    }
    // An operation depends only on earlier ones, so a prefix has no further dependencies.
    if (persisted.cardinality() < persisted.length()) {
      addDependencies(persisted);
    }
    List<Operation> remaining = new ArrayList<>();
    for (int index = 0; index < operations.size(); index++) {
      if (!persisted.get(index)) {
        remaining.add(operations.get(index));
      }
    }
    Namespace names = durable.applyOperations(operations, persisted::get);
    return new Journal(
        names,
        remaining,
        committedTransaction,
        lastTransaction,
        remaining.isEmpty() ? names : current);
  }

  /** Adds to {@code indexes} every operation that one of them depends on. */
  public void addDependencies(BitSet indexes) {
    Set<Slot> keys = new HashSet<>();
    for (int index = operations.size() - 1; index >= 0; index--) {
      Operation operation = operations.get(index);
      if (indexes.get(index) || !Collections.disjoint(keys, operation.providedKeys())) {
        indexes.set(index);
        keys.addAll(operation.requiredKeys());
      }
    }
  }

  /** Adds to {@code indexes} every operation that depends on one of them. */
  public void addDependents(BitSet indexes) {
    Set<Slot> keys = new HashSet<>();
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (indexes.get(index) || !Collections.disjoint(keys, operation.requiredKeys())) {
        indexes.set(index);
        keys.addAll(operation.providedKeys());
      }
    }
  }

  /** Returns whether {@code inode}, which has no name, could have one after a crash. */
  public boolean referencesInode(int inode) {
    return findLastTransaction(operation -> operation.affectsInode(inode)) != 0;
  }

  long getHash() {
    long hash = Hashes.combineHashes(durable.hashEntries(), committedTransaction);
    for (Operation operation : operations) {
      hash = Hashes.combineHashes(hash, operation.getHash());
    }
    return hash;
  }
}
