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

  /**
   * Replaces {@link #flushState} if the library can take a snapshot below its applied index, and
   * returns the index through which the state is durable. The library keeps its log after that
   * index. If it has not risen since the last snapshot, {@link #flushState} runs too.
   */
  default long flushPrefix() throws IOException {
    flushState();
    return getAppliedIndex();
  }
}
