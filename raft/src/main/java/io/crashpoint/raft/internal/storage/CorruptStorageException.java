package io.crashpoint.raft.internal.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;

/** The files are in a state that no crash can produce. The node must not run on them. */
public final class CorruptStorageException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptStorageException(Path path, String problem) {
    super(path + ": " + problem);
  }

  CorruptStorageException(Path path, RuntimeException decodingFailure) {
    super(
        path + ": " + Objects.requireNonNullElse(decodingFailure.getMessage(), "truncated"),
        decodingFailure);
  }
}
