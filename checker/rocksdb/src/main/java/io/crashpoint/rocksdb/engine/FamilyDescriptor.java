package io.crashpoint.rocksdb.engine;

import java.nio.charset.StandardCharsets;

/**
 * The name of a column family, and its options that change results or durability.
 *
 * @param prefixLength the length of the prefix extractor, or 0 without one
 */
public record FamilyDescriptor(
    byte[] name,
    MergeFunction mergeFunction,
    long writeBufferBytes,
    boolean automaticCompaction,
    int prefixLength) {
  /** Returns a descriptor with RocksDB's default options. */
  static FamilyDescriptor createDefault(byte[] name) {
    return new FamilyDescriptor(name, MergeFunction.NONE, 64 << 20, true, 0);
  }

  public static byte[] getDefaultName() {
    return "default".getBytes(StandardCharsets.US_ASCII);
  }
}
