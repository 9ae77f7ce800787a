package io.crashpoint.rocksdb.engine;

import java.io.IOException;
import java.nio.file.Path;

/** What the emulation needs from the process that it runs in. */
public interface EngineHost {
  /** A step that makes file calls. */
  @FunctionalInterface
  interface Operation {
    void run() throws IOException;
  }

  Path resolvePath(String name);

  /** Returns whether background work follows a write: true for one in {@code interval} hashes. */
  boolean selectWrite(long contentHash, int interval);

  /** Runs {@code operation} while holding the reentrant {@code monitor}, also during a sync. */
  void runLocked(Object monitor, Operation operation) throws IOException;
}
