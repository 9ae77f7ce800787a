package io.crashpoint.report;

import static io.crashpoint.report.Formats.formatCount;
import static io.crashpoint.report.Formats.formatNumber;

import io.crashpoint.explorer.plan.CampaignTotals;
import org.jspecify.annotations.Nullable;

/** What the second half of a campaign's runs added to the first. */
public record Growth(CampaignTotals.GrowthPoint halfway, CampaignTotals.GrowthPoint last) {
  /** Returns null for a sweep, and for a campaign that had too few tasks or no event. */
  public static @Nullable Growth computeGrowth(CampaignReport report) {
    CampaignTotals.GrowthPoint halfway = report.totals().findHalfwayPoint();
    CampaignTotals.GrowthPoint last = report.totals().getCurrentPoint();
    return halfway == null || last.sequenceCount() == 0 || report.campaign().config().isSweep()
        ? null
        : new Growth(halfway, last);
  }

  public long countRuns() {
    return last.runCount() - halfway.runCount();
  }

  public long countNewSequences() {
    return last.sequenceCount() - halfway.sequenceCount();
  }

  public long countNewSignatures() {
    return last.signatureCount() - halfway.signatureCount();
  }

  /** Returns a sentence without a capital or a full stop. */
  public String describeGrowth() {
    String signatures =
        last.signatureCount() == 0
            ? ""
            : " and %s of %s"
                .formatted(
                    formatNumber(countNewSignatures()),
                    formatCount(last.signatureCount(), "signature"));
    return "the last %s added %s of %s%s"
        .formatted(
            formatCount(countRuns(), "run"),
            formatNumber(countNewSequences()),
            formatCount(last.sequenceCount(), "event sequence"),
            signatures);
  }
}
