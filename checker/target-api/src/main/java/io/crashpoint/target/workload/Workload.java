package io.crashpoint.target.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/**
 * An application's commands and state machine, found by {@link java.util.ServiceLoader} among a
 * target's adapter jars. One instance serves many runs, so it keeps no state of a run.
 */
public interface Workload {
  /**
   * Returns the name by which the setting {@code traffic.workload} selects this workload: letters,
   * digits and hyphens, in any letter case.
   */
  default String getName() {
    return getClass().getSimpleName();
  }

  /**
   * Returns a command that depends on the arguments alone.
   *
   * @param suggestedBytes the size that the scenario drew; a command of a fixed size ignores it
   */
  byte[] createCommand(RandomGenerator random, int suggestedBytes);

  /**
   * Opens the state of one incarnation, before the library starts. A state that lives in memory
   * starts empty; one that lives on disk recovers from its files.
   *
   * @param directory an existing directory on the node's simulated disk, which holds what the last
   *     crash left. Every call on it is a crash point
   */
  WorkloadState openState(Path directory) throws IOException;
}
