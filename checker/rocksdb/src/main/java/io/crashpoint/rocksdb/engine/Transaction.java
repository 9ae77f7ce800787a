package io.crashpoint.rocksdb.engine;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An optimistic transaction. Its commit fails if another write has changed a key that it tracks.
 */
public final class Transaction {
  private record Key(int familyId, ByteBuffer bytes) {
    Key(int familyId, byte[] bytes) {
      this(familyId, ByteBuffer.wrap(bytes));
    }

    boolean isInRange(Mutation deletion) {
      byte[] key = new byte[bytes.capacity()];
      bytes.get(0, key);
      return familyId == deletion.familyId()
          && Arrays.compareUnsigned(key, deletion.key()) >= 0
          && Arrays.compareUnsigned(key, deletion.value()) < 0;
    }
  }

  /** A family's content with the writes of a transaction, also those that follow its creation. */
  private static final class Overlay implements Supplier<@Nullable Treap> {
    private final ColumnFamily family;
    private final List<Mutation> mutations;
    private @Nullable Treap content;
    private int appliedCount;

    Overlay(ColumnFamily family, @Nullable Treap content, List<Mutation> mutations) {
      this.family = family;
      this.content = content;
      this.mutations = mutations;
    }

    @Override
    public @Nullable Treap get() {
      for (; appliedCount < mutations.size(); appliedCount++) {
        if (mutations.get(appliedCount).familyId() == family.getId()) {
          content = family.applyMutation(content, mutations.get(appliedCount));
        }
      }
      return content;
    }
  }

  private final Database database;
  private final Map<Key, List<Mutation>> mutationsByTrackedKey = new HashMap<>();
  private List<Mutation> mutations = new ArrayList<>();
  private boolean conflicting;
  private boolean usesWal;
  private boolean shouldSync;

  public Transaction(Database database) {
    this.database = database;
    database.getTransactions().add(this);
  }

  public Database getDatabase() {
    return database;
  }

  public void setWriteOptions(boolean usesWal, boolean shouldSync) {
    this.usesWal = usesWal;
    this.shouldSync = shouldSync;
  }

  /** Returns the writes of this transaction to {@code key}, which is tracked from now on. */
  public List<Mutation> trackKey(int familyId, byte[] key) {
    return mutationsByTrackedKey.computeIfAbsent(
        new Key(familyId, key), absent -> new ArrayList<>());
  }

  public void addMutation(Mutation mutation) {
    mutations.add(mutation);
    trackKey(mutation.familyId(), mutation.key()).add(mutation);
  }

  /** Returns the value of {@code key} after this transaction's writes to {@code content}. */
  public byte @Nullable [] findValue(ColumnFamily family, @Nullable Treap content, byte[] key) {
    List<Mutation> writes =
        mutationsByTrackedKey.getOrDefault(new Key(family.getId(), key), List.of());
    return Treap.findValue(new Overlay(family, content, writes).get(), key);
  }

  boolean hasWritten(ColumnFamily family, byte[] key) {
    return !mutationsByTrackedKey.getOrDefault(new Key(family.getId(), key), List.of()).isEmpty();
  }

  Supplier<@Nullable Treap> createView(ColumnFamily family, @Nullable Treap content) {
    return new Overlay(family, content, mutations);
  }

  public void commitWrites() throws IOException {
    database.runLocked(
        () -> {
          if (conflicting) {
            throw new StatusException(StatusException.Code.BUSY, "Resource busy");
          }
          try {
            database.writeBatch(mutations, usesWal, shouldSync);
          } finally {
            // Its own writes are no conflict.
            conflicting = false;
          }
          discardWrites();
        });
  }

  public void discardWrites() {
    mutations = new ArrayList<>();
    mutationsByTrackedKey.clear();
    conflicting = false;
  }

  public void closeTransaction() {
    database.getTransactions().remove(this);
  }

  void recordWrite(Mutation mutation) {
    conflicting |=
        mutation.kind() == Mutation.Kind.DELETE_RANGE
            ? mutationsByTrackedKey.keySet().stream().anyMatch(key -> key.isInRange(mutation))
            : mutationsByTrackedKey.containsKey(new Key(mutation.familyId(), mutation.key()));
  }
}
