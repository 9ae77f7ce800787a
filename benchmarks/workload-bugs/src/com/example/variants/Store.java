package com.example.variants;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32;

/** A table with an append-only journal of checksummed changes, or only in memory. */
final class Store {
  private static final int HEADER_BYTES = 8;

  private final String variant;
  private final Path file;
  private Table table = new Table(0);

  /** {@code file} is null for a store in memory. */
  Store(String variant, Path file) throws IOException {
    this.variant = variant;
    this.file = file;
    if (file != null && Files.exists(file)) {
      replayJournal(ByteBuffer.wrap(Files.readAllBytes(file)));
    }
    // After a failed sync, the page cache may hold records that the disk lacks.
    rewriteJournal();
  }

  Table getTable() {
    return table;
  }

  void writeChanges(Table changes) throws IOException {
    if (file != null) {
      Files.write(file, encodeRecord(changes), StandardOpenOption.APPEND);
    }
    table = table.applyChanges(changes);
  }

  void syncJournal() throws IOException {
    if (!variant.equals("durable-unsynced-flush")) {
      DurableFiles.syncPath(file);
    }
  }

  void restoreTable(Table snapshot) throws IOException {
    table = variant.equals("durable-merging-restore") ? table.applyChanges(snapshot) : snapshot;
    if (!variant.equals("durable-unrecorded-restore")) {
      rewriteJournal();
    }
  }

  private void replayJournal(ByteBuffer journal) throws IOException {
    for (byte[] payload; (payload = readRecord(journal.slice())) != null; ) {
      table = table.applyChanges(Table.readTable(new ByteArrayInputStream(payload)));
      journal.position(journal.position() + HEADER_BYTES + payload.length);
    }
    if (journal.hasRemaining() && variant.equals("durable-torn-tail")) {
      throw new EOFException("incomplete record at offset " + journal.position());
    }
  }

  private void rewriteJournal() throws IOException {
    if (file != null) {
      DurableFiles.replaceFile(file, encodeRecord(table));
    }
  }

  /** Returns the payload of the first record, or null if it is incomplete. */
  private static byte[] readRecord(ByteBuffer bytes) {
    if (bytes.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = bytes.getInt();
    int checksum = bytes.getInt();
    if (length <= 0 || length > bytes.remaining()) {
      return null;
    }
    byte[] payload = new byte[length];
    bytes.get(payload);
    return computeChecksum(payload) == checksum ? payload : null;
  }

  private static byte[] encodeRecord(Table changes) {
    byte[] payload = changes.encodeTable();
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    return bytes.putInt(payload.length).putInt(computeChecksum(payload)).put(payload).array();
  }

  private static int computeChecksum(byte[] payload) {
    CRC32 checksum = new CRC32();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
