package io.crashpoint.rocksdb.engine;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** One operation of a write batch. The {@code value} of a range deletion is its end key. */
public record Mutation(Kind kind, int familyId, byte[] key, byte[] value) {
  private static final byte[] NO_BYTES = {};
  public static final int BATCH_HEADER_BYTES = 12;
  private static final Kind[] KINDS = Kind.values();

  /** The tags are those of RocksDB's serialized write batch. */
  public enum Kind {
    PUT(1, 5, true),
    DELETE(0, 4, false),
    MERGE(2, 6, true),
    SINGLE_DELETE(7, 8, false),
    DELETE_RANGE(15, 14, true);

    private final int defaultFamilyTag;
    private final int otherFamilyTag;
    private final boolean hasValue;

    Kind(int defaultFamilyTag, int otherFamilyTag, boolean hasValue) {
      this.defaultFamilyTag = defaultFamilyTag;
      this.otherFamilyTag = otherFamilyTag;
      this.hasValue = hasValue;
    }

    public boolean hasValue() {
      return hasValue;
    }
  }

  public int countBytes() {
    return 1
        + (familyId == 0 ? 0 : countVarintBytes(familyId))
        + countVarintBytes(key.length)
        + key.length
        + (kind.hasValue ? countVarintBytes(value.length) + value.length : 0);
  }

  /** Counts the deletions of single keys. */
  public static long countDeletions(List<Mutation> mutations) {
    return mutations.stream().filter(mutation -> !mutation.kind.hasValue).count();
  }

  /** Returns the bytes that {@code WriteBatch.data} returns in RocksDB. */
  public static byte[] encodeBatch(long sequence, List<Mutation> mutations) {
    int byteCount = BATCH_HEADER_BYTES;
    for (Mutation mutation : mutations) {
      byteCount += mutation.countBytes();
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    output.putLong(sequence).putInt(mutations.size());
    for (Mutation mutation : mutations) {
      if (mutation.familyId == 0) {
        output.put((byte) mutation.kind.defaultFamilyTag);
      } else {
        writeVarint(output.put((byte) mutation.kind.otherFamilyTag), mutation.familyId);
      }
      writeVarint(output, mutation.key.length).put(mutation.key);
      if (mutation.kind.hasValue) {
        writeVarint(output, mutation.value.length).put(mutation.value);
      }
    }
    return output.array();
  }

  static long decodeSequence(byte[] batch) {
    return ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }

  public static List<Mutation> decodeBatch(byte[] batch) {
    ByteBuffer input = ByteBuffer.wrap(batch).position(BATCH_HEADER_BYTES);
    List<Mutation> mutations = new ArrayList<>();
    while (input.hasRemaining()) {
      int tag = input.get();
      Kind kind = decodeKind(tag);
      int familyId = tag == kind.defaultFamilyTag ? 0 : readVarint(input);
      byte[] key = readBytes(input);
      mutations.add(new Mutation(kind, familyId, key, kind.hasValue ? readBytes(input) : NO_BYTES));
    }
    return mutations;
  }

  private static Kind decodeKind(int tag) {
    for (Kind kind : KINDS) {
      if (tag == kind.defaultFamilyTag || tag == kind.otherFamilyTag) {
        return kind;
      }
    }
    throw new UnsupportedFeatureException("the write batch tag " + tag);
  }

  private static int countVarintBytes(int number) {
    return (38 - Integer.numberOfLeadingZeros(number | 1)) / 7;
  }

  private static ByteBuffer writeVarint(ByteBuffer output, int number) {
    return number < 128
        ? output.put((byte) number)
        : writeVarint(output.put((byte) (number | 128)), number >>> 7);
  }

  private static int readVarint(ByteBuffer input) {
    byte first = input.get();
    return first >= 0 ? first : (first & 127) | readVarint(input) << 7;
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[readVarint(input)];
    input.get(bytes);
    return bytes;
  }
}
