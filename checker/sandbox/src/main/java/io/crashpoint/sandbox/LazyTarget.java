package io.crashpoint.sandbox;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A further copy of a build, which is loaded at its first use. */
final class LazyTarget {
  private final Supplier<LoadedTarget> loader;
  private @Nullable LoadedTarget target;

  LazyTarget(Supplier<LoadedTarget> loader) {
    this.loader = loader;
  }

  synchronized LoadedTarget getTarget() {
    if (target == null) {
      target = loader.get();
    }
    return target;
  }

  synchronized void closeIfLoaded() {
    if (target != null) {
      target.close();
    }
  }
}
