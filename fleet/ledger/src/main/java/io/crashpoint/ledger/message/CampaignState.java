package io.crashpoint.ledger.message;

import java.util.Locale;

/** Whether a campaign's tasks are leased, and if not, why. */
public enum CampaignState {
  RUNNING,
  FINISHED,
  CANCELLED,
  /** A merge failed. */
  FAILED,
  /** The ledger was restored from a copy that lacks acknowledged results. */
  ROLLED_BACK;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
