package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.BackupDirectory;
import io.crashpoint.rocksdb.engine.ColumnFamily;
import io.crashpoint.rocksdb.engine.Database;
import io.crashpoint.rocksdb.engine.DatabaseDirectory;
import io.crashpoint.rocksdb.engine.Mutation;
import io.crashpoint.rocksdb.engine.RecordFiles;
import io.crashpoint.rocksdb.engine.TableWriter;
import io.crashpoint.rocksdb.engine.UnsupportedFeatureException;
import java.io.IOException;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checkpoints, backups and external table files. */
final class FileMethods {
  private FileMethods() {}

  static void defineMethods(MethodTable table) {
    table.defineFunction(
        "Checkpoint", "newCheckpoint", "J:J", call -> call.registerObject(call.getDatabase()));
    table.defineProcedure(
        "Checkpoint",
        "createCheckpoint",
        "JS",
        call -> DatabaseDirectory.createCheckpoint(call.getDatabase(), call.getPath(1)));
    table.defineFunction(
        "SstFileWriter",
        "newSstFileWriter",
        "JJ:J",
        call -> call.registerObject(new TableWriter()));
    table.defineProcedure(
        "SstFileWriter",
        "open",
        "JS",
        call -> call.getObject(0, TableWriter.class).openFile(call.getPath(1)));
    table.defineProcedure(
        "SstFileWriter", "finish", "J", call -> call.getObject(0, TableWriter.class).finishFile());
    table.defineProcedure(
        "RocksDB",
        "ingestExternalFile",
        "JJSsIJ",
        call ->
            call.getDatabase()
                .ingestTables(
                    call.getFamily(),
                    Stream.of(call.getArgument(2, String[].class))
                        .map(call.host()::resolvePath)
                        .toList(),
                    call.getObject(-1, OptionValues.class).isEnabled("movefiles")));
    table.defineFunction("RocksDB", "getLiveFilesMetaData", "J:Ls", FileMethods::describeTables);
    defineBackupMethods(table);
  }

  private static void defineBackupMethods(MethodTable table) {
    table.defineFunction(
        "BackupEngine",
        "open",
        "JJ:J",
        call -> {
          OptionValues options = call.getObject(1, OptionValues.class);
          Path root = call.host().resolvePath(options.getValue("backupdir", String.class));
          return call.registerObject(new BackupDirectory(root, options.isEnabled("sync")));
        });
    table.defineProcedure(
        "BackupEngine",
        "createNewBackup",
        "JJZ",
        call -> getBackups(call).createBackup(call.getDatabase(1), call.getBoolean(2)));
    // The time, size and file count of each backup are 0.
    table.defineFunction(
        "BackupEngine",
        "getBackupInfo",
        "J:L",
        call ->
            getBackups(call).listBackupIds().stream()
                .map(id -> call.createJavaObject("BackupInfo", id, 0L, 0L, 0, ""))
                .collect(Collectors.toCollection(ArrayList::new)));
    table.defineProcedure(
        "BackupEngine",
        "restoreDbFromBackup",
        "JISSJ",
        call -> restoreBackup(call, (int) call.getLong(1)));
    table.defineProcedure(
        "BackupEngine",
        "restoreDbFromLatestBackup",
        "JSSJ",
        call -> restoreBackup(call, getBackups(call).getLatestId()));
    table.defineProcedure(
        "BackupEngine",
        "deleteBackup",
        "JI",
        call -> getBackups(call).deleteBackup((int) call.getLong(1)));
    table.defineProcedure(
        "BackupEngine",
        "purgeOldBackups",
        "JI",
        call -> {
          List<Integer> ids = getBackups(call).listBackupIds();
          for (int id : ids.subList(0, Math.max(0, ids.size() - (int) call.getLong(1)))) {
            getBackups(call).deleteBackup(id);
          }
        });
  }

  private static BackupDirectory getBackups(NativeCall call) {
    return call.getObject(0, BackupDirectory.class);
  }

  private static void restoreBackup(NativeCall call, int id) throws IOException {
    if (!call.getPath(-3).equals(call.getPath(-2))) {
      throw new UnsupportedFeatureException("a separate WAL directory");
    }
    getBackups(call).restoreBackup(id, call.getPath(-3));
  }

  /** Every file is at level 0, with sequence numbers of 0. */
  private static Object[] describeTables(NativeCall call) throws IOException {
    Database database = call.getDatabase();
    List<Object> descriptions = new ArrayList<>();
    for (ColumnFamily family : database.listFamilies()) {
      for (Path path : database.listTables(family)) {
        List<byte[]> keys =
            RecordFiles.readTable(path).stream()
                .map(Mutation::key)
                .sorted(Arrays::compareUnsigned)
                .toList();
        byte[] content = RecordFiles.readFile(path);
        byte[] checksum =
            database.getOptions().fileChecksums()
                ? ByteBuffer.allocate(Integer.BYTES)
                    .putInt(RecordFiles.computeChecksum(content))
                    .array()
                : new byte[0];
        descriptions.add(
            call.createJavaObject(
                "LiveFileMetaData",
                family.getDescriptor().name().clone(),
                0,
                "/" + path.getFileName(),
                database.getDirectory().toString(),
                (long) content.length,
                0L,
                0L,
                keys.get(0),
                keys.get(keys.size() - 1),
                0L,
                false,
                (long) keys.size(),
                0L,
                checksum));
      }
    }
    return descriptions.toArray(
        (Object[]) Array.newInstance(call.loadClass("LiveFileMetaData"), 0));
  }
}
