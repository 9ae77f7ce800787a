package io.crashpoint.ledger.replica;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What a replica asks of the other members, besides Raft messages. Every call has a timeout. */
public interface ReplicaPeers {
  /**
   * Calls {@link FileReplicator#receiveFile} on {@code memberId}. A cancellation releases {@code
   * content}.
   */
  CompletableFuture<?> pushFile(int memberId, String hash, byte[] content, long retainedVersion);

  /** Returns the file {@code hash} of any other member. */
  byte[] fetchFile(String hash) throws IOException, InterruptedException;

  /** Calls {@link ReplicatedDatabase#admitMember} on {@code memberId}. */
  long fetchVersion(int memberId) throws IOException, InterruptedException;
}
