package io.crashpoint.targets.sofajraft;

import io.crashpoint.target.DeclaredStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksObject;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A view of an open database that records each write in a journal, as RocksDB does in its
 * write-ahead log. Writers take turns, so the journal has the order of the database.
 */
final class JournaledDatabase extends RocksDB {
  /** The payload of the three writes is a serialized {@link WriteBatch}; the others have none. */
  enum Call {
    OPEN,
    DESTROY,
    PUT,
    WRITE_BATCH,
    DELETE_RANGE
  }

  private final MemoryDatabase memory;
  private final DeclaredStore<Call> journal;
  private @Nullable IOException journalError;

  JournaledDatabase(MemoryDatabase memory, DeclaredStore<Call> journal) {
    super(
        new PrivateMembers(RocksObject.class, memory.database)
            .readField("nativeHandle_", Long.class));
    disOwnNativeHandle();
    this.memory = memory;
    this.journal = journal;
  }

  /** RocksDB's binding never frees the iterator of a view that does not own the native handle. */
  @Override
  public RocksIterator newIterator(ColumnFamilyHandle family, ReadOptions options) {
    return memory.openIterator(family, options);
  }

  @Override
  public void put(ColumnFamilyHandle family, WriteOptions options, byte[] key, byte[] value)
      throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      batch.put(family, key, value);
      writeBatch(Call.PUT, options, batch);
    }
  }

  @Override
  public void write(WriteOptions options, WriteBatch batch) throws RocksDBException {
    writeBatch(Call.WRITE_BATCH, options, batch);
  }

  @Override
  public void deleteRange(ColumnFamilyHandle family, byte[] beginKey, byte[] endKey)
      throws RocksDBException {
    try (WriteOptions options = new WriteOptions()) {
      deleteRange(family, options, beginKey, endKey);
    }
  }

  @Override
  public void deleteRange(
      ColumnFamilyHandle family, WriteOptions options, byte[] beginKey, byte[] endKey)
      throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      batch.deleteRange(family, beginKey, endKey);
      writeBatch(Call.DELETE_RANGE, options, batch);
    }
  }

  private synchronized void writeBatch(Call call, WriteOptions options, WriteBatch batch)
      throws RocksDBException {
    byte[] payload = batch.data();
    memory.database.write(options, batch);
    recordCall(call, payload, options.sync());
  }

  @Nullable IOException getJournalError() {
    return journalError;
  }

  /** After an I/O error in its write-ahead log, RocksDB fails every write. */
  void recordCall(Call call, byte[] payload, boolean sync) throws RocksDBException {
    try {
      if (journalError != null) {
        throw journalError;
      } else if (sync) {
        journal.recordFlushingCall(call, payload);
      } else {
        journal.recordCall(call, payload);
      }
    } catch (IOException exception) {
      journalError = exception;
      throw (RocksDBException) new RocksDBException(exception.toString()).initCause(exception);
    }
  }
}
