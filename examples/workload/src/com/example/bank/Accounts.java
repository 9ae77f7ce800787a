package com.example.bank;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;

/** Balances that live on disk, with a checkpoint after every few commands. */
final class Accounts implements WorkloadState {
  static final int ACCOUNT_COUNT = 8;
  private static final int CHECKPOINT_INTERVAL = 8;

  private final Path directory;
  private final long[] balances = new long[ACCOUNT_COUNT];
  private long appliedIndex;
  private int unsavedCount;

  Accounts(Path directory) throws IOException {
    this.directory = directory;
    loadCheckpoint();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public void applyCommand(long index, byte[] command) throws IOException {
    balances[command[0]] -= command[2];
    balances[command[1]] += command[2];
    appliedIndex = index;
    if (++unsavedCount == CHECKPOINT_INTERVAL) {
      saveCheckpoint();
    }
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    output.write(encodeLongs(balances));
  }

  @Override
  public void restoreSnapshot(long index, InputStream input) throws IOException {
    ByteBuffer.wrap(input.readAllBytes()).asLongBuffer().get(balances);
    appliedIndex = index;
    saveCheckpoint();
  }

  @Override
  public long computeDigest() {
    return Arrays.stream(balances).reduce(0, (hash, balance) -> 1_000_003 * hash + balance);
  }

  private void loadCheckpoint() throws IOException {
    System.arraycopy(readLongs("balances", ACCOUNT_COUNT), 0, balances, 0, ACCOUNT_COUNT);
    appliedIndex = readLongs("applied-index", 1)[0];
  }

  /** The planted bug: each file is replaced atomically, but the pair is not. */
  private void saveCheckpoint() throws IOException {
    replaceFile("balances", balances);
    replaceFile("applied-index", appliedIndex);
    unsavedCount = 0;
  }

  /** Returns zeros if the file does not exist. */
  private long[] readLongs(String name, int count) throws IOException {
    long[] values = new long[count];
    try {
      ByteBuffer.wrap(Files.readAllBytes(directory.resolve(name))).asLongBuffer().get(values);
    } catch (NoSuchFileException exception) {
      // No checkpoint has been saved yet.
    }
    return values;
  }

  private void replaceFile(String name, long... values) throws IOException {
    Path temporary = directory.resolve(name + ".tmp");
    try (FileChannel file = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      ByteBuffer content = ByteBuffer.wrap(encodeLongs(values));
      while (content.hasRemaining()) {
        file.write(content);
      }
      file.force(true);
    }
    Files.move(temporary, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel parent = FileChannel.open(directory)) {
      parent.force(true);
    }
  }

  private static byte[] encodeLongs(long... values) {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
    buffer.asLongBuffer().put(values);
    return buffer.array();
  }
}
