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

  /** Returns a value below {@code bound}. A host that always returns 0 gets no early flush. */
  int drawInteger(int bound);

  /** Runs {@code operation} while holding the reentrant {@code monitor}, also during a sync. */
  void runLocked(Object monitor, Operation operation) throws IOException;
}
