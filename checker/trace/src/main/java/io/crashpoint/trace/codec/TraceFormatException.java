package io.crashpoint.trace.codec;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A trace that cannot be read. The message names the file and, where there is one, the line. */
public final class TraceFormatException extends IOException {
  private static final long serialVersionUID = 1;

  TraceFormatException(String location, @Nullable String reason) {
    super(location + ": " + reason);
  }
}
