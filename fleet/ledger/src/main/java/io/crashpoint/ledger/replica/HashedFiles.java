package io.crashpoint.ledger.replica;

import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.ArtifactTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A directory of files, each named by the SHA-256 hash of its content. A file is written under a
 * temporary name, verified, synced and then renamed, so no crash leaves a wrong file under a hash.
 */
public final class HashedFiles {
  private static final String TEMPORARY_DIRECTORY = "partial";

  /** The source of a file has failed or sent other content. The directory itself is intact. */
  static final class ContentException extends IOException {
    private static final long serialVersionUID = 1;

    ContentException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  private final Path directory;
  private final ReplicaMachine machine;

  /**
   * The files whose last read failed or had another hash. The error may be transient, so only an
   * intact copy replaces one.
   */
  private final Set<String> unreadableHashes = ConcurrentHashMap.newKeySet();

  /** The {@link ReplicaMachine#readNanos} since which each thread has waited for the disk. */
  private final Map<Thread, Long> waitStartNanos = new ConcurrentHashMap<>();

  /** Creates {@code directory} if necessary, and deletes what interrupted writes have left. */
  HashedFiles(Path directory, ReplicaMachine machine) throws IOException {
    this.machine = machine;
    this.directory = directory;
    PrivateDirectories.createEmptyDirectory(directory.resolve(TEMPORARY_DIRECTORY));
    AtomicFiles.syncPath(directory.resolve(".."));
  }

  /** Returns the hashes of the files in {@code directory}, which may be on any file system. */
  static Set<String> listHashes(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(ArtifactTable::isHash)
          .collect(Collectors.toSet());
    }
  }

  Set<String> listHashes() throws IOException {
    return listHashes(directory);
  }

  boolean isUnreadable(String hash) {
    return unreadableHashes.contains(hash);
  }

  /** Returns for how long the oldest read or write in progress has waited for the disk. */
  long getStallMillis() {
    long timeNanos = machine.readNanos();
    return waitStartNanos.values().stream()
        .mapToLong(startNanos -> TimeUnit.NANOSECONDS.toMillis(timeNanos - startNanos))
        .reduce(0, Math::max);
  }

  private void beginWait() {
    waitStartNanos.put(Thread.currentThread(), machine.readNanos());
  }

  private void endWait() {
    waitStartNanos.remove(Thread.currentThread());
  }

  public boolean hasFile(String hash) {
    return Files.exists(locateFile(hash));
  }

  /** Returns the path of the file {@code hash}, whether or not it exists. */
  Path locateFile(String hash) {
    return directory.resolve(ArtifactTable.checkHash(hash));
  }

  /** Returns once {@code content} is durable; throws if it does not have the hash {@code hash}. */
  void saveFile(String hash, InputStream content) throws IOException {
    beginWait();
    try {
      writeFile(hash, content);
    } finally {
      endWait();
    }
  }

  private void writeFile(String hash, InputStream content) throws IOException {
    Path temporaryFile = Files.createTempFile(directory.resolve(TEMPORARY_DIRECTORY), hash, "");
    try {
      MessageDigest digest = ArtifactTable.createDigest();
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        copyContent(hash, new DigestInputStream(content, digest), output);
      }
      if (!HexFormat.of().formatHex(digest.digest()).equals(hash)) {
        throw new ContentException(
            "the content of the file " + hash + " does not have that hash", null);
      }
      machine.syncFile(temporaryFile);
      Files.move(temporaryFile, locateFile(hash), StandardCopyOption.ATOMIC_MOVE);
      unreadableHashes.remove(hash);
      AtomicFiles.syncPath(directory);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private void copyContent(String hash, InputStream content, OutputStream output)
      throws IOException {
    byte[] buffer = new byte[16 << 10];
    while (true) {
      int byteCount;
      try {
        // A slow sender is no stall of this disk.
        endWait();
        byteCount = content.read(buffer);
      } catch (IOException exception) {
        throw new ContentException("cannot read the content of the file " + hash, exception);
      }
      beginWait();
      if (byteCount < 0) {
        return;
      }
      output.write(buffer, 0, byteCount);
    }
  }

  /** Returns null if the file is missing, unreadable or damaged. */
  public byte @Nullable [] readFile(String hash) {
    String problem;
    beginWait();
    try {
      byte[] content = machine.readFile(locateFile(hash));
      if (ArtifactTable.computeHash(content).equals(hash)) {
        unreadableHashes.remove(hash);
        return content;
      }
      problem = "it is damaged";
    } catch (NoSuchFileException missing) {
      return null;
    } catch (IOException exception) {
      problem = exception.toString();
    } finally {
      endWait();
    }
    if (unreadableHashes.add(hash)) {
      LoggerFactory.getLogger(HashedFiles.class)
          .warn("cannot read {}: {}", locateFile(hash), problem);
    }
    return null;
  }
}
