package io.crashpoint.target.client;

import io.crashpoint.trace.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of a linearizable key-value store. It runs in a client process, and makes one
 * call at a time. Only {@link #readKey} and {@link #writeKey} are required.
 *
 * <p>After a {@link RefusedException} an operation has no effect. After any other exception it may
 * take effect once, at any later time. An {@link Error}, such as an {@link AssertionError}, ends
 * the run as an error of the adapter.
 *
 * <p>Keys consist of lowercase letters, digits and hyphens, and values of letters and digits. Each
 * written value is unique, and null stands for an absent key.
 */
public interface TargetClient {
  /** Returns the value of {@code key}, which must include every completed operation. */
  @Nullable String readKey(String key) throws Exception;

  /** Sets {@code key} to {@code value}, and returns when that is durable. */
  void writeKey(String key, String value) throws Exception;

  /** Removes {@code key}, which may be absent. */
  default void deleteKey(String key) throws Exception {
    throw new UnsupportedOperationException("deleteKey");
  }

  /** Sets {@code key} to {@code value} if it holds {@code expected}. Returns what it held. */
  default @Nullable String compareAndExchange(String key, @Nullable String expected, String value)
      throws Exception {
    throw new UnsupportedOperationException("compareAndExchange");
  }

  /**
   * Returns when the voters are the {@link NodeSet} {@code voters}. A failed call is repeated.
   * Needs the capability {@code CLIENT_VOTER_CHANGES}.
   */
  default void changeVoters(long voters) throws Exception {
    throw new UnsupportedOperationException("changeVoters");
  }

  /** Asks this client's node for a snapshot, followed by log compaction. */
  default void requestSnapshot() throws Exception {
    throw new UnsupportedOperationException("requestSnapshot");
  }

  /** Asks the leader to hand over to {@code successor}. Needs {@code LEADERSHIP_TRANSFER}. */
  default void transferLeadership(int successor) throws Exception {
    throw new UnsupportedOperationException("transferLeadership");
  }

  /**
   * Returns the leader that served the last operation, without I/O. Steps aim at that node, and no
   * rule judges it. By default, a node that acknowledges writes is taken for the leader.
   */
  default int getLeader() {
    return NodeSet.NO_NODE;
  }

  /**
   * Returns whether this client may be called again after an exception, because it reconnects or
   * fails over by itself. Otherwise it is closed.
   */
  default boolean isReusable() {
    return false;
  }

  default void close() throws Exception {}
}
