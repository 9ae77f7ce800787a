package io.crashpoint.sandbox.runtime;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The counters and mappings of one run, one probe or one static initializer. */
public final class RunState {
  final long seed;

  /** The random source where no node's task is running. */
  final Random random;

  /** For each class name, the number of its instances that have received a hash code. */
  final Map<String, Integer> hashedObjectCounts = new HashMap<>();

  final IdentityHashMap<ByteBuffer, MappedFiles.Mapping> mappings = new IdentityHashMap<>(2);
  long temporaryNameCount;

  /** In a static initializer, the sandbox state to restore at its end; otherwise null. */
  @Nullable Object suspendedState;

  public RunState(long seed) {
    this.seed = seed;
    random = new Random(seed);
  }

  boolean isStaticInitializer() {
    return suspendedState != null;
  }
}
