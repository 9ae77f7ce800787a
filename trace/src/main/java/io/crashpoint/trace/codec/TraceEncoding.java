package io.crashpoint.trace.codec;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The encodings of a trace file, told apart by the file's extension. */
public enum TraceEncoding {
  NDJSON(".ndjson"),
  /** Smaller and faster, for a recorder under load. */
  BINARY(".trace");

  final String extension;

  TraceEncoding(String extension) {
    this.extension = extension;
  }

  LineCodec createCodec() {
    return this == NDJSON ? new JsonLineCodec() : new BinaryLineCodec();
  }

  static @Nullable TraceEncoding findEncoding(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return Arrays.stream(values())
        .filter(encoding -> name.endsWith(encoding.extension))
        .findFirst()
        .orElse(null);
  }
}
