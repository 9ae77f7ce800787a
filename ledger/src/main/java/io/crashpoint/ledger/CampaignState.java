package io.crashpoint.ledger;

/** Whether a campaign's batches are leased, and if not, why. */
public enum CampaignState {
  RUNNING,
  FINISHED,
  CANCELLED,
  /** Its time limit has passed. */
  EXPIRED,
  /** Most of its runs ended in errors. */
  FAILED,
  /** The ledger was restored from a copy that lacks rounds which had been read from it. */
  ROLLED_BACK
}
