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

  /** Selects one in {@code interval} hashes, such as the writes that background work follows. */
  boolean selectWrite(long contentHash, int interval);

  /** Runs {@code operation} while holding the reentrant {@code monitor}, also during a sync. */
  void runLocked(Object monitor, Operation operation) throws IOException;
}
