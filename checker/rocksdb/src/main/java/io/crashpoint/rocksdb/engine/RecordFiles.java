package io.crashpoint.rocksdb.engine;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crashpoint.disk.DiskChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** File calls that ignore interrupts, as native code does, and records with checksums. */
public final class RecordFiles {
  private static final int HEADER_BYTES = 8;
  private static final long EXTERNAL_SEQUENCE = 1;

  /** The valid prefix of a file, and the bytes that follow it. */
  record Content(List<byte[]> records, ByteBuffer remainder) {
    boolean isComplete() {
      return !remainder.hasRemaining();
    }

    /** Returns whether the remainder starts like preallocated space, which RocksDB skips. */
    boolean hasZeroHeader() {
      return remainder.remaining() >= HEADER_BYTES && remainder.getLong(0) == 0;
    }

    /** Returns whether a valid record follows the invalid one. */
    boolean hasLaterRecord() {
      return IntStream.range(1, remainder.limit())
          .anyMatch(offset -> findRecord(remainder, offset) != null);
    }
  }

  private RecordFiles() {}

  static FileChannel openFile(Path path, OpenOption... options) throws IOException {
    FileChannel channel = FileChannel.open(path, options);
    return channel instanceof DiskChannel simulated ? simulated.disableInterrupts() : channel;
  }

  static FileChannel createFile(Path path) throws IOException {
    return openFile(path, CREATE, WRITE, TRUNCATE_EXISTING);
  }

  static void createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Files.createDirectory(path);
    }
  }

  static void appendBytes(FileChannel file, byte[] bytes) throws IOException {
    for (ByteBuffer source = ByteBuffer.wrap(bytes); source.hasRemaining(); ) {
      file.write(source);
    }
  }

  static void writeFile(Path path, byte[] bytes, boolean shouldSync) throws IOException {
    try (FileChannel file = createFile(path)) {
      appendBytes(file, bytes);
      if (shouldSync) {
        file.force(false);
      }
    }
  }

  static void copyFile(Path source, Path target, boolean shouldSync) throws IOException {
    writeFile(target, readFile(source), shouldSync);
  }

  static void deleteIgnoringErrors(Path path) {
    try {
      Files.delete(path);
    } catch (IOException ignored) {
      // RocksDB only logs this error.
    }
  }

  static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  static void syncDirectory(Path path) throws IOException {
    try (FileChannel directory = openFile(path)) {
      directory.force(true);
    }
  }

  /** Returns the names in {@code directory}, in the order of the file system. */
  static List<String> listNames(Path directory) throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      entries.forEach(entry -> names.add(String.valueOf(entry.getFileName())));
    } catch (DirectoryIteratorException exception) {
      throw exception.getCause();
    }
    return names;
  }

  /** Returns no names if the listing fails, which RocksDB ignores before it deletes files. */
  static List<String> listNamesIgnoringErrors(Path directory) {
    try {
      return listNames(directory);
    } catch (IOException exception) {
      return List.of();
    }
  }

  public static byte[] readFile(Path path) throws IOException {
    try (FileChannel file = openFile(path)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.size()));
      while (content.hasRemaining() && file.read(content) >= 0) {}
      return content.array();
    }
  }

  static byte[] encodeRecord(byte[] payload) {
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(payload.length)
        .putInt(computeChecksum(payload))
        .put(payload)
        .array();
  }

  static Content readRecords(Path path) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(readFile(path));
    List<byte[]> records = new ArrayList<>();
    for (byte[] payload; (payload = findRecord(input, input.position())) != null; ) {
      records.add(payload);
      input.position(input.position() + HEADER_BYTES + payload.length);
    }
    return new Content(records, input.slice());
  }

  /** Returns the payload of the valid record at {@code offset}, or null. */
  private static byte @Nullable [] findRecord(ByteBuffer input, int offset) {
    int maxLength = input.limit() - offset - HEADER_BYTES;
    int length = maxLength > 0 ? input.getInt(offset) : 0;
    if (length <= 0 || length > maxLength) {
      return null;
    }
    byte[] payload = new byte[length];
    input.get(offset + HEADER_BYTES, payload);
    return computeChecksum(payload) == input.getInt(offset + Integer.BYTES) ? payload : null;
  }

  /** A table is external if {@code SstFileWriter} has written it. */
  static byte[] encodeTable(List<Mutation> mutations, boolean isExternal) {
    return encodeRecord(Mutation.encodeBatch(isExternal ? EXTERNAL_SEQUENCE : 0, mutations));
  }

  public static List<Mutation> readTable(Path path) throws IOException {
    return Mutation.decodeBatch(readTableRecord(path));
  }

  static List<Mutation> readExternalTable(Path path) throws IOException {
    byte[] batch = readTableRecord(path);
    if (Mutation.decodeSequence(batch) != EXTERNAL_SEQUENCE) {
      throw new StatusException(
          StatusException.Code.CORRUPTION, "External file version not found in " + path);
    }
    return Mutation.decodeBatch(batch);
  }

  private static byte[] readTableRecord(Path path) throws IOException {
    Content content = readRecords(path);
    if (!content.isComplete() || content.records.size() != 1) {
      throw new StatusException(
          StatusException.Code.CORRUPTION, "table file " + path + " is truncated or damaged");
    }
    return content.records.get(0);
  }

  public static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
