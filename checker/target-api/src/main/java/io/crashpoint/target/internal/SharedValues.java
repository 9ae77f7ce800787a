package io.crashpoint.target.internal;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/** Lets the state machines of one run keep one array for each large value, which none modifies. */
public final class SharedValues {
  private static final int MIN_SHARED_BYTES = 4096;

  private final Map<Long, Reference<byte[]>> valuesByChecksum = new HashMap<>();

  /** Returns an array that equals {@code value}: an earlier one that is still in use, or itself. */
  public byte[] internValue(byte[] value) {
    if (value.length < MIN_SHARED_BYTES) {
      return value;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    Reference<byte[]> reference = valuesByChecksum.get(checksum.getValue());
    byte[] earlier = reference == null ? null : reference.get();
    if (earlier != null && Arrays.equals(earlier, value)) {
      return earlier;
    }
    valuesByChecksum.put(checksum.getValue(), new WeakReference<>(value));
    return value;
  }
}
