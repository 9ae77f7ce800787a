package io.crashpoint.disk.internal.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A namespace that is computed on demand, from an earlier one and the operations since. A run syncs
 * directories far more often than it builds a crash image.
 */
final class DurableNames {
  /** Bounds the operations that a run without crashes retains. */
  private static final int MAXIMUM_DEPTH = 256;

  private final int depth;
  private @Nullable DurableNames previous;
  private @Nullable Namespace namespace;

  /** The operations since {@link #previous}, oldest first. */
  private final Operation[] operations;

  DurableNames(Namespace namespace) {
    this.namespace = namespace;
    operations = new Operation[0];
    depth = 0;
  }

  private DurableNames(DurableNames previous, Operation[] operations) {
    this.previous = previous;
    this.operations = operations;
    depth = previous.namespace == null ? previous.depth + 1 : 1;
  }

  /** Returns the names after {@code oldestFirst}. */
  DurableNames addOperations(Operation[] oldestFirst) {
    return new DurableNames(
        depth < MAXIMUM_DEPTH ? this : new DurableNames(getNamespace()), oldestFirst);
  }

  Namespace getNamespace() {
    if (namespace == null) {
      List<Operation> pending = new ArrayList<>();
      DurableNames names = this;
      for (; names.previous != null; names = names.previous) {
        for (int index = names.operations.length - 1; index >= 0; index--) {
          pending.add(names.operations[index]);
        }
      }
      Collections.reverse(pending);
      namespace = Objects.requireNonNull(names.namespace).applyOperations(pending);
      previous = null;
    }
    return namespace;
  }
}
