package io.crashpoint.campaign.local;

import io.crashpoint.report.Usage;

/** Ends a campaign that another JVM should resume; see {@link LocalCampaign#allowRestart}. */
public final class RestartException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Usage usage;

  RestartException(Usage usage) {
    super("the campaign continues in another JVM");
    this.usage = usage;
  }

  /** Returns what the campaign has cost so far. */
  public Usage getUsage() {
    return usage;
  }
}
