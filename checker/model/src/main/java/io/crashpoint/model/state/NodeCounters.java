package io.crashpoint.model.state;

/** How much of one node the trace shows. */
public final class NodeCounters {
  /** Whether the node was seen to store a vote, campaign, vote, lead or acknowledge. */
  public boolean participated;

  public long eventCount;

  public long missingEventCount;

  public int startCount;

  public int lostTailCount;

  public int recoveryCount;
}
