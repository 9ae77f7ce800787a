package io.crashpoint.target;

import io.crashpoint.trace.NodeSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** What belongs to a simulated process, and is shared by all replicas that it holds. */
public interface ProcessEnvironment {
  /** Returns the node's id: 0 for A, 1 for B, and so on. */
  int getNodeId();

  /** Returns the ids of all nodes that the run may start, spares included, in ascending order. */
  List<Integer> getNodeIds();

  /** Returns the host name of {@code node} under {@code sockets=simulated}, such as "node-a". */
  static String getHostName(int node) {
    return "node-" + NodeSet.formatNode(node).toLowerCase(Locale.ROOT);
  }

  /** Returns the timeouts, sizes and library settings that were chosen for this run. */
  NodeSettings getSettings();

  /**
   * Gives the following storage calls {@code role} instead of their file's; null ends that. {@link
   * DeclaredStore} uses it to tell apart the calls that share its journal.
   */
  void setStorageRole(@Nullable String role);

  /** Returns the node's monotonic clock, whose offset and rate differ between nodes. */
  long getTimeMillis();

  /**
   * Returns the sum of the jumps that the node's wall clock has made and its monotonic clock has
   * not.
   */
  default long getWallClockOffsetMillis() {
    return 0;
  }

  /** Returns the node's random source, which the run's seed determines. */
  Random getRandom();

  /**
   * Returns the executor on which messages and client calls arrive. A polling library schedules its
   * next poll here.
   */
  TaskExecutor getProtocolExecutor();

  /**
   * Creates an executor for storage or apply work, whose tasks interleave with those of all others.
   */
  TaskExecutor createBackgroundExecutor(String name);

  /**
   * Appends {@code text} to the node's log, which a replay shows and a finding keeps. It is no part
   * of the trace. The target's {@code System.out} and {@code System.err} write here too.
   */
  default void writeLog(String text) {}
}
