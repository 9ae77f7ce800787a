package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import io.crashpoint.target.DeclaredStore;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.targets.sofajraft.JournaledDatabase.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksMemEnv;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The library's own log over a real RocksDB in memory. A start writes the journal's surviving
 * batches into the empty database, and the library then loads it by its own code.
 */
final class JournaledLogStorage extends RocksDBLogStorage {
  private final NodeEnvironment environment;
  private final String path;
  private final PrivateMembers members = new PrivateMembers(RocksDBLogStorage.class, this);
  private final Env memory = new RocksMemEnv(Env.getDefault());

  /** The native objects, in the order in which they must be closed. */
  private final List<AbstractNativeReference> nativeObjects = new ArrayList<>();

  private @Nullable DeclaredStore<Call> journal;

  JournaledLogStorage(NodeEnvironment environment, String path, RaftOptions options) {
    super(path, options);
    this.environment = environment;
    this.path = path;
    DBOptions databaseOptions =
        StorageOptionsFactory.getDefaultRocksDBOptions()
            .setEnv(memory)
            .setInfoLogLevel(InfoLogLevel.HEADER_LEVEL)
            .setMaxFileOpeningThreads(1)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
    // The library's tuning allocates a filter of 16 MiB for each column family.
    ColumnFamilyOptions familyOptions = new ColumnFamilyOptions().setArenaBlockSize(1 << 16);
    StorageOptionsFactory.registerRocksDBOptions(RocksDBLogStorage.class, databaseOptions);
    StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
        RocksDBLogStorage.class, familyOptions);
    StorageOptionsFactory.registerRocksDBTableFormatConfig(
        RocksDBLogStorage.class, new BlockBasedTableConfig().setNoBlockCache(true));
    nativeObjects.addAll(List.of(databaseOptions, familyOptions, memory));
  }

  @Override
  protected boolean onInitLoaded() {
    for (String name : List.of("totalOrderReadOptions", "writeOptions", "dbOptions", "db")) {
      nativeObjects.add(0, members.readField(name, AbstractNativeReference.class));
    }
    nativeObjects.add(0, members.readField("confHandle", ColumnFamilyHandle.class));
    nativeObjects.add(0, members.readField("defaultHandle", ColumnFamilyHandle.class));
    for (Object options : members.readField("cfOptions", List.class)) {
      nativeObjects.add((ColumnFamilyOptions) options);
    }
    RocksDB database = members.readField("db", RocksDB.class);
    try {
      journal = journal == null ? replayJournal(database) : journal;
      // RocksDB makes what it recovered from its write-ahead log durable when it opens.
      journal.recordFlushingCall(Call.OPEN, new byte[0]);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    members.writeField("db", new JournaledDatabase(database, journal));
    return true;
  }

  /** The library's first load saw the database before the replay. */
  @Override
  public boolean init(LogStorageOptions options) {
    if (!super.init(options)) {
      return false;
    }
    members.invokeMethod("load", options.getConfigurationManager());
    return true;
  }

  private DeclaredStore<Call> replayJournal(RocksDB database) throws IOException {
    List<byte[]> batches = new ArrayList<>();
    DeclaredStore<Call> opened =
        DeclaredStore.openJournal(
            environment,
            Call.class,
            DeclaredStore.Atomicity.CALL,
            (call, payload) -> {
              if (call == Call.DESTROY) {
                batches.clear();
              } else if (call != Call.OPEN) {
                batches.add(payload);
              }
            });
    for (byte[] payload : batches) {
      try (WriteBatch batch = new WriteBatch(payload)) {
        database.write(members.readField("writeOptions", WriteOptions.class), batch);
      } catch (RocksDBException exception) {
        throw new IOException(exception);
      }
    }
    return opened;
  }

  /**
   * Destroys the database and starts it with one entry at {@code nextIndex}, as the library does.
   * Its own method cannot run here, because it destroys {@code path} on the real disk.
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
      members.invokeMethod("closeDB");
      try (Options options = new Options()) {
        RocksDB.destroyDB(path, options.setEnv(memory));
      }
      Objects.requireNonNull(journal).recordFlushingCall(Call.DESTROY, new byte[0]);
      members.invokeMethod("initAndLoad", (Object) null);
      return appendEntry(entry);
    } catch (RocksDBException | IOException exception) {
      return false;
    } finally {
      lock.unlock();
    }
  }

  /** Takes no lock, because a killed thread may hold it. */
  void releaseNativeMemory() {
    nativeObjects.forEach(AbstractNativeReference::close);
  }
}
