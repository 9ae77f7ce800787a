package io.crashpoint.simulator.node;

import java.nio.charset.StandardCharsets;

/** Makes the text of a library's exception storable in results, reports and ledgers. */
public final class ExceptionText {
  private ExceptionText() {}

  /** Replaces with '?' each lone surrogate, which has no UTF-8 form, and each NUL character. */
  public static String sanitizeText(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8)
        .replace('\0', '?');
  }
}
