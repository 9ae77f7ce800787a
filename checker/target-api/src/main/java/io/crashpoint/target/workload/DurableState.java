package io.crashpoint.target.workload;

import java.io.IOException;

/**
 * A state that is durable by itself: its local snapshot is only a flush. The bytes of {@link
 * #writeSnapshot} are for peers, so a node's own snapshot is never restored on the same disk.
 */
public interface DurableState extends WorkloadState {
  /**
   * Makes the state durable through its applied index. It runs at each snapshot, before {@link
   * #captureState}, and the library may then compact its log through that index.
   */
  void flushState() throws IOException;
}
