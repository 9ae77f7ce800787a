package io.crashpoint.triage.attribution;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;

/** Storage code with one bug a method. A node runs one of them at each start. */
final class FaultyStorage {
  private static final String CONTENT = "identity";

  private final Path directory;
  private final Path file;
  private final Path temporaryFile;
  private final Path marker;

  FaultyStorage(Path directory) {
    this.directory = directory;
    file = directory.resolve("identity");
    temporaryFile = directory.resolve("identity.tmp");
    marker = directory.resolve("marker");
  }

  void omitFileSync() throws IOException {
    if (!Files.exists(marker)) {
      Files.writeString(file, CONTENT);
      syncPath(directory);
      createMarker();
    }
    checkFile();
  }

  void omitDirectorySync() throws IOException {
    Path subdirectory = Files.createDirectories(directory.resolve("state"));
    if (!Files.exists(marker)) {
      syncPath(directory);
      writeDurably(subdirectory.resolve("new"));
      Files.move(
          subdirectory.resolve("new"),
          subdirectory.resolve("current"),
          StandardCopyOption.ATOMIC_MOVE);
      createMarker();
    }
    Files.readString(subdirectory.resolve("current"));
  }

  void deleteBeforeReplacing() throws IOException {
    if (Files.exists(marker)) {
      checkFile();
      Files.delete(file);
    }
    writeDurably(file);
    createMarker();
  }

  void ignoreWriteError() throws IOException {
    if (Files.exists(file)) {
      checkFile();
      return;
    }
    try {
      writeDurably(temporaryFile);
    } catch (IOException ignored) { // The bug.
    }
    createMarker();
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(directory);
  }

  /** Ignores the failed writes of two files, and needs only the first, under another name. */
  void ignoreTwoWriteErrors() throws IOException {
    if (Files.exists(file)) {
      checkFile();
      return;
    }
    for (Path path : List.of(temporaryFile, directory.resolve("unused"))) {
      try {
        writeDurably(path);
      } catch (IOException ignored) { // The bug.
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Ignores the failed syncs of two files, and needs only the first, under another name. */
  void ignoreSyncErrors() throws IOException {
    if (Files.exists(marker)) {
      checkFile();
      return;
    }
    for (Path path : List.of(temporaryFile, directory.resolve("unused"))) {
      try {
        writeDurably(path);
      } catch (IOException ignored) { // The bug.
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    createMarker();
  }

  /**
   * Leaves a vote and then a snapshot unsynced, and returns whether the vote has survived. A
   * missing snapshot is legal, but an empty one is not.
   */
  boolean omitVoteAndSnapshotSync() throws IOException {
    Path snapshot = Files.createDirectories(directory.resolve("state")).resolve("snapshot");
    if (!Files.exists(marker)) {
      Files.createFile(file);
      createMarker();
      Files.createFile(snapshot);
      Files.writeString(file, CONTENT, StandardOpenOption.APPEND);
      Files.writeString(snapshot, CONTENT, StandardOpenOption.APPEND);
    }
    if (Files.exists(snapshot) && Files.size(snapshot) == 0) {
      throw new IOException("the snapshot is empty");
    }
    return Files.size(file) > 0;
  }

  /** Returns a task that deletes the file, but only after an error on another one. */
  Callable<Boolean> deleteLongAfterError() throws IOException {
    if (!Files.exists(marker)) {
      writeDurably(file);
      createMarker();
    }
    checkFile();
    try {
      writeDurably(directory.resolve("unused"));
      return () -> false;
    } catch (IOException exception) {
      return this::deleteFile;
    }
  }

  /** Ignores the failed writes of six files, and needs only the fifth, under another name. */
  void ignoreSixWriteErrors() throws IOException {
    if (Files.exists(file)) {
      checkFile();
      return;
    }
    for (String name : List.of("unused", "unused", "unused", "unused", "identity.tmp", "unused")) {
      try {
        writeDurably(directory.resolve(name));
      } catch (IOException ignored) { // The bug.
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  boolean deleteFile() throws IOException {
    return Files.deleteIfExists(file);
  }

  /** Returns whether the first of two files could be written. The other one is never needed. */
  boolean writeTwoFiles() {
    boolean written = tryWrite(file);
    boolean unused = tryWrite(directory.resolve("unused"));
    return written;
  }

  private static boolean tryWrite(Path path) {
    try {
      Files.writeString(
          path, CONTENT.repeat(2_000), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  private void checkFile() throws IOException {
    if (!Files.exists(file) || !Files.readString(file).equals(CONTENT)) {
      throw new IOException("the identity is damaged");
    }
  }

  private void createMarker() throws IOException {
    writeDurably(marker);
  }

  private static void writeDurably(Path path) throws IOException {
    syncPath(Files.writeString(path, CONTENT));
    syncPath(Objects.requireNonNull(path.getParent()));
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
