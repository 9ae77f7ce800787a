package io.crashpoint.rocksdb.program;

import static io.crashpoint.rocksdb.program.ApiProgram.createProperties;
import static io.crashpoint.rocksdb.program.ApiProgram.toBuffer;
import static io.crashpoint.rocksdb.program.ApiProgram.toBytes;

import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.rocksdb.BackupEngine;
import org.rocksdb.BackupEngineOptions;
import org.rocksdb.BackupInfo;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RestoreOptions;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/** Calls the methods for backups, live files and ingestion. */
public final class FileProgram {
  private FileProgram() {}

  public static List<String> manageFiles(Path root) throws Exception {
    Transcript results = new Transcript();
    DBOptions options =
        DBOptions.getDBOptionsFromProps(
            createProperties(
                "create_if_missing",
                "true",
                "file_checksum_gen_factory",
                "FileChecksumGenCrc32cFactory"));
    Path backups = Files.createDirectory(root.resolve("backups"));
    try (TestDatabase store = new TestDatabase(root.resolve("database"), options, 1);
        BackupEngine engine =
            BackupEngine.open(Env.getDefault(), new BackupEngineOptions(backups.toString()));
        SstFileWriter writer = new SstFileWriter(new EnvOptions(), new Options())) {
      String restored = root.resolve("restored").toString();
      results.recordOutcome(
          "no backup",
          () -> engine.restoreDbFromLatestBackup(restored, restored, new RestoreOptions(false)));
      for (String key : List.of("b", "a", "c")) {
        store.putKey(0, new WriteOptions(), key);
        engine.createNewBackup(store.database, key.equals("a"));
      }
      engine.purgeOldBackups(2);
      engine.deleteBackup(3);
      results.recordResult(
          "backups", () -> engine.getBackupInfo().stream().map(BackupInfo::backupId).toList());
      engine.restoreDbFromLatestBackup(restored, restored, new RestoreOptions(false));
      results.lines.add(TestDatabase.readContent(Path.of(restored), 1));
      for (LiveFileMetaData file : store.database.getLiveFilesMetaData()) {
        byte[] content = Files.readAllBytes(Path.of(file.path() + file.fileName()));
        results.recordResult(
            "table",
            () ->
                List.of(
                    file.smallestKey(),
                    file.largestKey(),
                    file.columnFamilyName(),
                    file.size() == content.length,
                    hasChecksum(file, content)));
      }
      results.recordOutcome("not open", () -> writer.put(toBytes("b"), toBytes("1")));
      writer.open(root.resolve("external").toString());
      results.recordOutcome("no entries", writer::finish);
      writer.put(toBuffer("b"), toBuffer("2"));
      results.recordOutcome("descending", () -> writer.delete(toBytes("a")));
      writer.delete(toBytes("c"));
      writer.finish();
      store.database.ingestExternalFile(
          List.of(root.resolve("external").toString()),
          new IngestExternalFileOptions(true, true, true, true));
      results.lines.add(
          store.formatContent(new ReadOptions()) + Files.exists(root.resolve("external")));
    }
    return results.lines;
  }

  /** Returns a text on a release without {@code fileChecksum}. */
  private static Object hasChecksum(LiveFileMetaData file, byte[] content) throws Exception {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    for (Method method : file.getClass().getMethods()) {
      if (method.getName().equals("fileChecksum")) {
        return ByteBuffer.wrap((byte[]) method.invoke(file)).getInt() == (int) checksum.getValue();
      }
    }
    return "no checksum";
  }
}
