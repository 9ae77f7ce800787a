package io.crashpoint.target.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** A workload whose clients receive results, send queries and retry commands. */
public interface ServiceWorkload extends Workload {
  /**
   * Creates a client. A run has several, and they survive every crash.
   *
   * @param clientId positive, and unique in the run
   */
  ServiceClient createClient(long clientId);

  @Override
  ServiceState openState(Path directory) throws IOException;

  @Override
  default byte[] createCommand(RandomGenerator random, int suggestedBytes) {
    throw new UnsupportedOperationException("the clients of a ServiceWorkload create its commands");
  }
}
