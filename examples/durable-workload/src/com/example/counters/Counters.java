package com.example.counters;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crashpoint.target.workload.DurableState;
import io.crashpoint.target.workload.StoreDigest;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Two stores, each a file with a sum and its own applied index. A crash between their flushes
 * leaves them at different indexes.
 */
final class Counters implements DurableState {
  static final int STORE_COUNT = 2;

  private final Path directory;
  private final long[] sums = new long[STORE_COUNT];
  private final long[] appliedIndexes = new long[STORE_COUNT];

  Counters(Path directory) throws IOException {
    this.directory = directory;
    for (int store = 0; store < STORE_COUNT; store++) {
      try (InputStream input = Files.newInputStream(directory.resolve("store-" + store))) {
        readStore(store, input);
      } catch (NoSuchFileException exception) {
        // The store was never flushed.
      }
    }
  }

  @Override
  public long getAppliedIndex() {
    return Arrays.stream(appliedIndexes).min().orElseThrow();
  }

  @Override
  public void applyCommand(long index, byte[] command) {
    for (int store = 0; store < STORE_COUNT; store++) {
      if (index > appliedIndexes[store]) {
        sums[store] += store == command[0] ? command[1] : 0;
        appliedIndexes[store] = index;
      }
    }
  }

  @Override
  public void flushState() throws IOException {
    // The planted bug: the last store is not flushed, and the log is compacted beyond its index.
    for (int store = 0; store < STORE_COUNT - 1; store++) {
      flushStore(store);
    }
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    for (int store = 0; store < STORE_COUNT; store++) {
      writeStore(store, output);
    }
  }

  @Override
  public void restoreSnapshot(long index, InputStream input) throws IOException {
    for (int store = 0; store < STORE_COUNT; store++) {
      readStore(store, input);
    }
    flushState();
  }

  @Override
  public long computeDigest() {
    return Arrays.stream(sums).reduce(0, (hash, sum) -> 1_000_003 * hash + sum);
  }

  @Override
  public Map<String, StoreDigest> computeStoreDigests() {
    Map<String, StoreDigest> digests = new HashMap<>();
    for (int store = 0; store < STORE_COUNT; store++) {
      digests.put("store-" + store, new StoreDigest(appliedIndexes[store], sums[store]));
    }
    return digests;
  }

  @Override
  public void closeState() throws IOException {
    flushState();
  }

  private void readStore(int store, InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    sums[store] = data.readLong();
    appliedIndexes[store] = data.readLong();
  }

  private void writeStore(int store, OutputStream output) throws IOException {
    DataOutputStream data = new DataOutputStream(output);
    data.writeLong(sums[store]);
    data.writeLong(appliedIndexes[store]);
  }

  private void flushStore(int store) throws IOException {
    Path temporary = directory.resolve("store.tmp");
    try (FileChannel file = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      writeStore(store, Channels.newOutputStream(file));
      file.force(true);
    }
    Files.move(temporary, directory.resolve("store-" + store), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel parent = FileChannel.open(directory)) {
      parent.force(true);
    }
  }
}
