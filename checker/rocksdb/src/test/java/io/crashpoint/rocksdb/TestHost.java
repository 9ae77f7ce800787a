package io.crashpoint.rocksdb;

import io.crashpoint.rocksdb.engine.EngineHost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;

/** A process with one thread. Without {@code random}, it makes no early flush. */
public record TestHost(Random random) implements EngineHost {
  @Override
  public Path resolvePath(String name) {
    return Path.of(name);
  }

  @Override
  public int drawInteger(int bound) {
    return random == null ? 0 : random.nextInt(bound);
  }

  @Override
  public void runLocked(Object monitor, Operation operation) throws IOException {
    operation.run();
  }
}
