package io.crashpoint.server.config;

/**
 * Divides a node's heap. The shares leave room for the worst case: an install holds the old state,
 * the snapshot and the new state, beside a log of up to six backlogs and the requests in progress.
 */
public record MemoryLimits(long heapBytes) {
  /** Returns the limit of the store's encoded keys and values. */
  public long getStoreBytes() {
    return Math.min(1 << 30, heapBytes / 16);
  }

  /** Returns the limit of the store's keys, each of which needs about 128 bytes of objects. */
  public long getKeyCount() {
    return heapBytes / 1024;
  }

  /** Returns the limit of each backlog of the library, and of the log between two snapshots. */
  public long getBacklogBytes() {
    return Math.min(64 << 20, heapBytes / 32);
  }

  /** Returns the limit of the received messages that are queued, and of those for each peer. */
  public int getMessageQueueBytes() {
    return (int) Math.min(32 << 20, heapBytes / 16);
  }

  /** Returns the limit of the HTTP requests in progress, as they are received. */
  public long getRequestBytes() {
    return heapBytes / 16;
  }
}
