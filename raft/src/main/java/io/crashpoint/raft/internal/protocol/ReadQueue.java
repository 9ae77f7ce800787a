package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.RaftException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Linearizable reads (6.4). A read runs after a quorum has answered a heartbeat sent after the read
 * arrived. Reads that arrive during one round of heartbeats share the next.
 */
final class ReadQueue {
  private record Read(long round, byte[] query, CompletableFuture<byte[]> future) {}

  private final Applier applier;
  private final Deque<Read> reads = new ArrayDeque<>();
  private long round;
  private long queryBytes;

  ReadQueue(Applier applier) {
    this.applier = applier;
  }

  long getRound() {
    return round;
  }

  int getSize() {
    return reads.size();
  }

  long getQueryBytes() {
    return queryBytes;
  }

  void addRead(byte[] query, CompletableFuture<byte[]> future) {
    queryBytes += query.length;
    reads.addLast(new Read(round + 1, query, future));
  }

  /** Queues the confirmed reads behind every committed entry. */
  void executeReads(long confirmedRound) {
    while (!reads.isEmpty() && reads.getFirst().round() <= confirmedRound) {
      Read read = reads.removeFirst();
      queryBytes -= read.query().length;
      applier.executeQuery(read.query(), read.future());
    }
  }

  /** Returns whether a new round began, for which the leader must send heartbeats. */
  boolean startRoundIfNeeded() {
    if (reads.isEmpty() || reads.getFirst().round() <= round) {
      return false;
    }
    round++;
    return true;
  }

  void failReads(RaftException failure) {
    reads.forEach(read -> read.future().completeExceptionally(failure));
  }
}
