package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import io.crashpoint.target.DeclaredStore;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.targets.sofajraft.JournaledDatabase.Call;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The library's own log over a real RocksDB in memory. A start writes the journal's surviving
 * batches into an empty database, and the library then loads it by its own code. Only the methods
 * that open, destroy and close the database are replaced.
 */
final class JournaledLogStorage extends RocksDBLogStorage {
  private final NodeEnvironment environment;
  private final PrivateMembers members = new PrivateMembers(RocksDBLogStorage.class, this);
  private @Nullable MemoryDatabase memory;
  private @Nullable JournaledDatabase database;

  JournaledLogStorage(NodeEnvironment environment, String path, RaftOptions options) {
    super(path, options);
    this.environment = environment;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    try {
      memory = MemoryDatabase.acquireDatabase();
      members.writeField("confHandle", memory.configurationFamily);
      members.writeField("defaultHandle", memory.entryFamily);
      members.writeField("writeOptions", memory.writeOptions.setSync(isSync()));
      members.writeField("totalOrderReadOptions", memory.readOptions);
      database = new JournaledDatabase(memory, replayJournal(memory));
      // RocksDB makes what it recovered from its write-ahead log durable when it opens.
      database.recordCall(Call.OPEN, new byte[0], true);
    } catch (RocksDBException | IOException exception) {
      return false;
    }
    members.writeField("db", database);
    members.writeField("logEntryDecoder", options.getLogEntryCodecFactory().decoder());
    members.writeField("logEntryEncoder", options.getLogEntryCodecFactory().encoder());
    // With an open database, the library's method only stores the group's id.
    super.init(options);
    members.invokeMethod("load", options.getConfigurationManager());
    return true;
  }

  private DeclaredStore<Call> replayJournal(MemoryDatabase destination) throws IOException {
    return DeclaredStore.openJournal(
        environment,
        Call.class,
        DeclaredStore.Atomicity.CALL,
        (call, payload) -> {
          try {
            if (call == Call.DESTROY) {
              destination.deleteAllKeys();
            } else if (call != Call.OPEN) {
              try (WriteBatch batch = new WriteBatch(payload)) {
                destination.database.write(destination.writeOptions, batch);
              }
            }
          } catch (RocksDBException exception) {
            throw new IOException(exception);
          }
        });
  }

  /**
   * Destroys the database and starts it with one entry at {@code nextIndex}, as the library does.
   * Its own method cannot run here, because it destroys a path on the real disk.
   */
  @Override
  public boolean reset(long nextIndex) {
    Lock lock = members.readField("writeLock", Lock.class);
    lock.lock();
    try {
      LogEntry entry = getEntry(nextIndex);
      if (entry == null) {
        entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
        entry.setId(new LogId(nextIndex, 0));
      }
      Objects.requireNonNull(memory).deleteAllKeys();
      Objects.requireNonNull(database).recordCall(Call.DESTROY, new byte[0], true);
      members.writeField("hasLoadFirstLogIndex", false);
      members.writeField("firstLogIndex", 1L);
      return appendEntry(entry);
    } catch (RocksDBException exception) {
      return false;
    } finally {
      lock.unlock();
    }
  }

  /** Waits for running calls and refuses later ones, as the library does. Closing syncs nothing. */
  @Override
  public void shutdown() {
    Lock lock = members.readField("writeLock", Lock.class);
    lock.lock();
    try {
      members.writeField("db", null);
    } finally {
      lock.unlock();
    }
  }

  @Nullable IOException findWriteError() {
    return database == null ? null : database.getJournalError();
  }

  /** Takes no lock, because a killed thread may hold it. */
  void releaseNativeMemory() {
    if (memory != null) {
      memory.releaseDatabase();
      memory = null;
    }
  }
}
