package io.crashpoint.simulator.application;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A command, query or result. It is immutable, since a workload may change its arrays. */
public final class Bytes {
  private static final int MAX_FORMATTED_BYTES = 64;

  private final byte[] content;

  public Bytes(byte[] content) {
    this.content =
        Objects.requireNonNull(content, "the workload returned null for an array").clone();
  }

  public byte[] toArray() {
    return content.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && Arrays.equals(content, bytes.content);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(content);
  }

  /** Returns the first bytes: quoted if they are printable ASCII, and otherwise in hexadecimal. */
  @Override
  public String toString() {
    int length = Math.min(content.length, MAX_FORMATTED_BYTES);
    String text = new String(content, 0, length, StandardCharsets.ISO_8859_1);
    String start =
        text.matches("\\p{Print}*")
            ? '"' + text + '"'
            : "0x" + HexFormat.of().formatHex(content, 0, length);
    return length < content.length ? start + "... (" + content.length + " bytes)" : start;
  }
}
