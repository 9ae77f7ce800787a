package io.crashpoint.trace.codec;

import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The encodings of a trace file, told apart by the file's extension. */
public enum TraceEncoding {
  NDJSON(".ndjson"),
  /** Smaller and faster, for a recorder under load. */
  BINARY(".trace");

  /** An extension, then the number or date that log rotation adds, then gzip's extension. */
  private static final Pattern FILE_NAME =
      Pattern.compile("(?is).*(\\.ndjson|\\.jsonl|\\.trace)(?:[.-][0-9._-]+)?(?:\\.gz)?");

  final String extension;

  TraceEncoding(String extension) {
    this.extension = extension;
  }

  LineCodec createCodec() {
    return this == NDJSON ? new JsonLineCodec() : new BinaryLineCodec();
  }

  /** Returns the encoding that the name of {@code file} declares, if any. */
  static @Nullable TraceEncoding findEncoding(Path file) {
    Matcher matcher = FILE_NAME.matcher(file.toString());
    if (!matcher.matches()) {
      return null;
    }
    return BINARY.extension.equalsIgnoreCase(matcher.group(1)) ? BINARY : NDJSON;
  }

  static boolean isCompressed(Path file) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }
}
