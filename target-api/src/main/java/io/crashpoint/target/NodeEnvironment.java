package io.crashpoint.target;

import io.crashpoint.trace.Message;
import java.nio.file.Path;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Everything outside the library that one incarnation may use. */
public interface NodeEnvironment {
  int getNodeId();

  NodeSettings getSettings();

  /** Returns the node's existing data directory. Every call on its file system is a crash point. */
  Path getDataDirectory();

  /**
   * Gives the following storage calls {@code role} instead of their file's; null ends that. {@link
   * DeclaredStore} uses it to tell apart the calls that share its journal.
   */
  void setStorageRole(@Nullable String role);

  /** Returns the node's monotonic clock, whose offset and rate differ between nodes. */
  long getTimeMillis();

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
   * Sends the immutable {@code payload}, which may be delayed, lost or duplicated. Request and
   * response protocols put their correlation id in the payload and time out with {@link
   * TaskExecutor#schedule}.
   */
  void sendMessage(int receiver, Object payload, Message message);

  /** Returns this incarnation's state machine, which starts empty. */
  KeyValueStateMachine getStateMachine();

  NodeObserver getObserver();
}
