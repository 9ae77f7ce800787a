package com.example.variants;

import io.crashpoint.target.workload.CheckpointState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.OptimisticTransactionDB;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Transaction;
import org.rocksdb.WriteOptions;

/** Balances in a database without a WAL, which each start and each restore deletes. */
final class IngestingState implements CheckpointState {
  private static final String EXPORT_FILE = "export.sst";

  private final Path directory;
  private final Options options;
  private OptimisticTransactionDB database;
  private long appliedIndex;

  IngestingState(Path directory) throws IOException {
    RocksDB.loadLibrary();
    this.directory = Files.createDirectories(directory.resolve("runtime"));
    options = new Options().setCreateIfMissing(true);
    openEmptyDatabase();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public void applyCommand(long index, byte[] command) throws IOException {
    Table changes = TransferWorkload.computeChanges(index, command, readBalances());
    try (WriteOptions withoutWal = new WriteOptions().setDisableWAL(true);
        Transaction transaction = database.beginTransaction(withoutWal)) {
      for (Map.Entry<Long, Long> entry : changes.values().entrySet()) {
        transaction.put(
            RocksTables.encodeNumber(entry.getKey()), RocksTables.encodeNumber(entry.getValue()));
      }
      transaction.commit();
    } catch (RocksDBException exception) {
      throw new IOException(exception);
    }
    appliedIndex = index;
  }

  @Override
  public void createCheckpoint(Path path) throws IOException {
    SortedMap<Long, Long> values = readBalances().values();
    // RocksDB refuses an SST file without keys.
    values.put(RocksTables.INDEX_KEY, appliedIndex);
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, options)) {
      writer.open(Files.createDirectory(path).resolve(EXPORT_FILE).toString());
      for (Map.Entry<Long, Long> entry : values.entrySet()) {
        writer.put(
            RocksTables.encodeNumber(entry.getKey()), RocksTables.encodeNumber(entry.getValue()));
      }
      writer.finish();
    } catch (RocksDBException exception) {
      throw new IOException(exception);
    }
  }

  @Override
  public void restoreCheckpoint(long index, Path path) throws IOException {
    database.close();
    openEmptyDatabase();
    try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      database.ingestExternalFile(List.of(path.resolve(EXPORT_FILE).toString()), ingestion);
    } catch (RocksDBException exception) {
      throw new IOException(exception);
    }
    appliedIndex = index;
  }

  @Override
  public long computeDigest() throws IOException {
    return readBalances().computeDigest();
  }

  @Override
  public void closeState() {
    database.close();
  }

  private Table readBalances() throws IOException {
    return RocksTables.readTable(database.newIterator());
  }

  private void openEmptyDatabase() throws IOException {
    for (Path file : DurableFiles.listFiles(directory)) {
      Files.delete(file);
    }
    database =
        RocksTables.callDatabase(() -> OptimisticTransactionDB.open(options, directory.toString()));
  }
}
