package com.example.variants;

import io.crashpoint.target.workload.CapturedState;
import io.crashpoint.target.workload.DurableState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Balances and revisions in two column families, with a WAL that a flush syncs. */
final class WalState implements DurableState {
  private final String variant;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final WriteOptions writeOptions;
  private final RocksDB database;
  private long appliedIndex;

  WalState(String variant, Path directory) throws IOException {
    RocksDB.loadLibrary();
    this.variant = variant;
    writeOptions = new WriteOptions();
    DBOptions options = new DBOptions().setCreateIfMissing(true);
    options.setCreateMissingColumnFamilies(true);
    options.setManualWalFlush(variant.equals("rocks-buffered-wal"));
    if (variant.equals("rocks-absolute-consistency")) {
      options.setWalRecoveryMode(WALRecoveryMode.AbsoluteConsistency);
    }
    List<ColumnFamilyDescriptor> descriptors =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
            new ColumnFamilyDescriptor(new byte[] {'r'}));
    database =
        RocksTables.callDatabase(
            () -> RocksDB.open(options, directory.toString(), descriptors, families));
    appliedIndex = readFamily(0).index();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public void applyCommand(long index, byte[] command) throws IOException {
    Table balances = readFamily(0);
    Table changes = TransferWorkload.computeChanges(index, command, balances);
    if (variant.equals("rocks-stale-batch-read")) {
      // If the target is the source, its credit does not see the debit.
      changes.values().put((long) command[1], balances.getValue(command[1]) + command[2]);
    }
    Table revisions = new Table(index);
    changes.values().keySet().forEach(key -> revisions.values().put(key, index));
    writeTables(index, List.of(changes, revisions), false);
  }

  @Override
  public void flushState() throws IOException {
    if (!variant.equals("rocks-unsynced-wal")) {
      try {
        database.syncWal();
      } catch (RocksDBException exception) {
        throw new IOException(exception);
      }
    }
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    captureState().writeSnapshot(output);
  }

  @Override
  public CapturedState captureState() {
    Snapshot snapshot = database.getSnapshot();
    return output -> {
      try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
        for (ColumnFamilyHandle family : getSnapshotFamilies()) {
          output.write(RocksTables.readTable(database.newIterator(family, options)).encodeTable());
        }
      } finally {
        database.releaseSnapshot(snapshot);
      }
    };
  }

  @Override
  public void restoreSnapshot(long index, InputStream input) throws IOException {
    List<Table> tables = new ArrayList<>();
    while (tables.size() < getSnapshotFamilies().size()) {
      tables.add(Table.readTable(input));
    }
    writeTables(index, tables, true);
  }

  @Override
  public long computeDigest() throws IOException {
    return 31 * readFamily(0).computeDigest() + readFamily(1).computeDigest();
  }

  @Override
  public void checkInvariants() throws IOException {
    TransferWorkload.checkTotal(Stream.of(readFamily(0)));
  }

  private List<ColumnFamilyHandle> getSnapshotFamilies() {
    return variant.equals("rocks-omitted-family") ? families.subList(0, 1) : families;
  }

  private Table readFamily(int family) throws IOException {
    return RocksTables.readTable(database.newIterator(families.get(family)));
  }

  private void writeTables(long index, List<Table> tables, boolean replacesAll) throws IOException {
    byte[] indexKey = RocksTables.encodeNumber(RocksTables.INDEX_KEY);
    try (WriteBatch batch = new WriteBatch()) {
      for (int number = 0; number < tables.size(); number++) {
        ColumnFamilyHandle family = families.get(number);
        if (replacesAll) {
          batch.deleteRange(family, RocksTables.encodeNumber(0), indexKey);
        }
        for (Map.Entry<Long, Long> entry : tables.get(number).values().entrySet()) {
          byte[] key = RocksTables.encodeNumber(entry.getKey());
          if (entry.getValue() == 0) {
            batch.delete(family, key);
          } else {
            batch.put(family, key, RocksTables.encodeNumber(entry.getValue()));
          }
        }
      }
      if (variant.equals("rocks-separate-index")) {
        database.write(writeOptions, batch);
        batch.clear();
      }
      batch.put(indexKey, RocksTables.encodeNumber(index));
      database.write(writeOptions, batch);
    } catch (RocksDBException exception) {
      throw new IOException(exception);
    }
    appliedIndex = index;
  }
}
