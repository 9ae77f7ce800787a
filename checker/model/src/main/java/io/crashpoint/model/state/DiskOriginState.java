package io.crashpoint.model.state;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where a node's disk comes from, and what the node had promised on disks that it lost. */
public final class DiskOriginState {
  /** Whether the disk is as formatting left it. */
  public boolean formatted = true;

  /** Whether the disk is the node's first in a restored cluster. */
  public boolean restored;

  /** Whether the disk is one of an earlier cluster, and no recovery has finished on it. */
  public boolean foreign;

  /** Whether the disk was replaced and no recovery has finished since. */
  public boolean replaced;

  /** Whether any disk of the node may have been replaced. */
  public boolean everReplaced;

  /** The last incarnation that may have started on another disk than its predecessor. */
  public int firstIncarnation = 1;

  /** The same if every disk of unknown origin was retained. */
  public int firstIncarnationIfRetained = 1;

  /** What the node had acknowledged on disks that were replaced. */
  public Entry lostAcknowledged;

  /** The node's commit point when a disk was last seen to be replaced. */
  public Entry lostCommit;

  /** The candidate that the node voted for in each term, on disks that were replaced. */
  public final Map<Long, Integer> lostVotes = new HashMap<>();

  /** The value of {@link History#definedCount} when this node's disk was last replaced. */
  public long definedCountAtLoss;

  /** An entry that the node held before its only disk loss; null after none or several. */
  public @Nullable Entry heldBeforeLoss;

  DiskOriginState(Entry root) {
    lostAcknowledged = root;
    lostCommit = root;
  }
}
