package io.crashpoint.simulator.application;

import io.crashpoint.target.workload.CapturedState;
import io.crashpoint.target.workload.CheckpointState;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Transfers the directories of a {@link CheckpointState} as streams.
 *
 * <p>A directory is a sequence of entries that ends with an empty name. An entry is its name, its
 * size (long) and its bytes; a subdirectory has {@link #DIRECTORY_SIZE} and its own entries.
 */
final class CheckpointFiles {
  private static final long DIRECTORY_SIZE = -1;
  private static final int BUFFER_BYTES = 256 << 10;

  private final CheckpointState state;
  private final Path root;
  private int directoryCount;

  /** Deletes what earlier incarnations left in the existing directory {@code root}. */
  CheckpointFiles(CheckpointState state, Path root) throws IOException {
    this.state = state;
    this.root = root;
    for (Path leftover : listEntries(root)) {
      deleteTree(leftover);
    }
  }

  CapturedState createCheckpoint() throws IOException {
    Path directory = root.resolve("sent-" + directoryCount++);
    state.createCheckpoint(directory);
    return output -> {
      writeEntries(directory, new DataOutputStream(output));
      deleteTree(directory);
    };
  }

  void restoreCheckpoint(long appliedIndex, InputStream input) throws IOException {
    Path directory = root.resolve("received-" + directoryCount++);
    readEntries(new DataInputStream(input), directory);
    syncPath(root);
    state.restoreCheckpoint(appliedIndex, directory);
    if (Files.exists(directory)) {
      deleteTree(directory);
    }
  }

  private static void writeEntries(Path directory, DataOutputStream output) throws IOException {
    for (Path entry : listEntries(directory)) {
      output.writeUTF(entry.getFileName().toString());
      if (Files.isDirectory(entry)) {
        output.writeLong(DIRECTORY_SIZE);
        writeEntries(entry, output);
        continue;
      }
      long byteCount = Files.size(entry);
      output.writeLong(byteCount);
      try (InputStream input = Files.newInputStream(entry)) {
        copyBytes(input, output, byteCount, entry);
      }
    }
    output.writeUTF("");
  }

  private static void readEntries(DataInputStream input, Path directory) throws IOException {
    Files.createDirectory(directory);
    for (String name = input.readUTF(); !name.isEmpty(); name = input.readUTF()) {
      Path entry = directory.resolve(name);
      long byteCount = input.readLong();
      if (byteCount == DIRECTORY_SIZE) {
        readEntries(input, entry);
        continue;
      }
      try (OutputStream output = Files.newOutputStream(entry)) {
        copyBytes(input, output, byteCount, entry);
      }
      syncPath(entry);
    }
    syncPath(directory);
  }

  private static void copyBytes(InputStream input, OutputStream output, long byteCount, Path file)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, byteCount)];
    for (long remaining = byteCount; remaining > 0; ) {
      int length = input.readNBytes(buffer, 0, (int) Math.min(buffer.length, remaining));
      if (length == 0) {
        throw new IOException("the checkpoint's file " + file + " shrank while it was read");
      }
      output.write(buffer, 0, length);
      remaining -= length;
    }
  }

  /** Syncs each deletion, because each unsynced operation adds losses that a sweep must try. */
  private static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path entry : listEntries(path)) {
        deleteTree(entry);
      }
    }
    Files.delete(path);
    syncPath(Objects.requireNonNull(path.getParent()));
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
