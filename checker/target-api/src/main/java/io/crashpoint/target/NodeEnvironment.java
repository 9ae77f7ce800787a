package io.crashpoint.target;

import io.crashpoint.target.optional.MessageSender;
import io.crashpoint.trace.Configuration;
import java.nio.file.Path;

/** Everything outside the library that one replica may use, in one incarnation of its node. */
public interface NodeEnvironment extends ProcessEnvironment, MessageSender {
  /**
   * Returns the cluster's first membership, as a configuration file would give it at every start. A
   * node outside it is a spare.
   */
  Configuration getInitialConfiguration();

  /** Returns 0 in a run's first cluster, and one more in each that a restore creates. */
  default int getClusterNumber() {
    return 0;
  }

  /** Returns the node's existing data directory. Every call on its file system is a crash point. */
  Path getDataDirectory();

  /** Returns this incarnation's state machine, which starts empty. */
  KeyValueStateMachine getStateMachine();

  /** Returns the receiver of this incarnation's claims. */
  NodeObserver getObserver();
}
