package io.crashpoint.report.evidence;

/** A large text. One process holds it in memory, and a fleet reads it only when it is needed. */
public interface StoredText {
  String readText();

  static StoredText wrapText(String text) {
    return () -> text;
  }
}
