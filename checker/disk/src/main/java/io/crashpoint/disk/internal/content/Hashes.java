package io.crashpoint.disk.internal.content;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Deterministic 64-bit hashing. */
public final class Hashes {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Hashes() {}

  public static long combineHashes(long first, long second) {
    return HASHER.hashLongLongToLong(first, second);
  }

  public static long combineHashes(long first, long second, long third) {
    return HASHER.hashLongLongLongToLong(first, second, third);
  }

  public static long hashText(String text) {
    return HASHER.hashCharsToLong(text);
  }

  static long hashBytes(byte[] bytes, int start, int end) {
    return HASHER.hashBytesToLong(bytes, start, end - start);
  }
}
