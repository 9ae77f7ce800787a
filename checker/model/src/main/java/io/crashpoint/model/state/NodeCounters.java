package io.crashpoint.model.state;

/** How much of one node the trace shows. */
public final class NodeCounters {
  /** Whether the node was seen to store a vote, campaign, vote, lead or acknowledge. */
  public boolean participated;

  /** Whether the recorder reached its limit, which explains receipts without a recorded send. */
  public boolean recordingStopped;

  public long eventCount;

  public long missingEventCount;

  public int startCount;

  public int lostTailCount;

  public int recoveryCount;
}
