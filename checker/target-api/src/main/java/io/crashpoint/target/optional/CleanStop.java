package io.crashpoint.target.optional;

import java.util.concurrent.CompletionStage;

/** Implemented by the node of a target with the capability {@code CLEAN_STOP}. */
public interface CleanStop {
  /**
   * Stops the node as its operator would. The process exits when the result completes; until then,
   * its tasks run and it may crash.
   */
  default CompletionStage<?> stopNode() {
    throw new UnsupportedOperationException("the adapter does not implement stopNode");
  }
}
