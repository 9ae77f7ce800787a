package io.crashpoint.target.workload;

import java.io.IOException;

/**
 * The state of a {@link ServiceWorkload}. Each result must equal that of a replay of the committed
 * commands, byte for byte. A refusal is a result, since an exception stops the node.
 */
public interface ServiceState extends WorkloadState {
  /** Applies the next command, as {@link #applyCommand} does, and returns its result. */
  byte[] executeCommand(long index, byte[] command) throws IOException;

  /** Returns the result of a {@link ServiceClient#createQuery query}, and changes no content. */
  default byte[] executeQuery(byte[] query) throws IOException {
    throw new UnsupportedOperationException("a client sent a query, but executeQuery is missing");
  }

  @Override
  default void applyCommand(long index, byte[] command) throws IOException {
    executeCommand(index, command);
  }
}
