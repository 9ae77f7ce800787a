package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.RaftEnvironment;
import io.crashpoint.raft.RaftListener;
import io.crashpoint.raft.RaftSettings;
import io.crashpoint.raft.internal.NodeExecutors;
import io.crashpoint.raft.internal.storage.NodeStorage;
import java.util.UUID;
import java.util.function.Consumer;

/** The collaborators that stay the same for the lifetime of a node. */
record NodeContext(
    UUID clusterId,
    int nodeId,
    RaftSettings settings,
    RaftEnvironment environment,
    NodeExecutors executors,
    NodeStorage storage,
    RaftListener listener) {

  long getTimeMillis() {
    return environment.clockMillis().getAsLong();
  }

  /** Returns a callback for another executor that runs {@code task} on the protocol executor. */
  Runnable wrapForProtocol(Runnable task) {
    return () -> executors.runOnProtocol(task);
  }

  /** Like {@link #wrapForProtocol}, for a callback that takes a value. */
  <T> Consumer<T> wrapConsumerForProtocol(Consumer<T> consumer) {
    return value -> executors.runOnProtocol(() -> consumer.accept(value));
  }
}
