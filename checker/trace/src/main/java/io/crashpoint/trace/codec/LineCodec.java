package io.crashpoint.trace.codec;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Converts between a record and one line, which holds no line feed. */
interface LineCodec {
  byte[] encodeLine(TraceRecord record) throws IOException;

  /** Returns null for a blank line; throws {@link IllegalArgumentException} for a damaged one. */
  @Nullable TraceRecord decodeLine(byte[] line) throws IOException;

  /** Returns whether {@code line}, which does not decode, may be the start of a valid line. */
  boolean isCutLine(byte[] line) throws IOException;

  /** Returns whether {@code line} is a cut line whose content shows that it lacks its end. */
  default boolean isRecordPrefix(byte[] line) throws IOException {
    return isCutLine(line);
  }
}
