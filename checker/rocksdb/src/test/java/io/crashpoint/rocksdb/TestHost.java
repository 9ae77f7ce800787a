package io.crashpoint.rocksdb;

import io.crashpoint.rocksdb.engine.EngineHost;
import java.io.IOException;
import java.nio.file.Path;

/** A process with one thread, which makes no background flush. */
public class TestHost implements EngineHost {
  @Override
  public Path resolvePath(String name) {
    return Path.of(name);
  }

  @Override
  public boolean selectWrite(long contentHash, int interval) {
    return false;
  }

  @Override
  public void runLocked(Object monitor, Operation operation) throws IOException {
    operation.run();
  }
}
