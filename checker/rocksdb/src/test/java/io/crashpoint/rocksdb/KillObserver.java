package io.crashpoint.rocksdb;

import java.io.IOException;
import java.nio.file.Path;

/** Collects the images that a kill leaves inside each operation of a program. */
public interface KillObserver {
  /** Later images are those of the database in {@code directory}, which is about to be opened. */
  void watchDirectory(Path directory) throws IOException;

  /** The images since the previous call belong to the operation {@code description}. */
  void finishOperation(String description) throws IOException;
}
