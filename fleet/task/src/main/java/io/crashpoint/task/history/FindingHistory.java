package io.crashpoint.task.history;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The nights of one finding.
 *
 * @param fixed the last night that showed its fix, or null; before {@code last} if it has returned
 * @param runCounts by {@link Night#number}, for those of {@link History#nights} that showed it
 */
public record FindingHistory(
    FindingFacts facts,
    Night first,
    Night last,
    @Nullable Night fixed,
    SortedMap<Long, Long> runCounts) {
  private static final MathContext RATE_PRECISION = new MathContext(2);

  public boolean isFixed() {
    return fixed != null && fixed.number() > last.number();
  }

  /** Returns whether {@code last} is its first night, or its first after a fix. */
  public boolean isNewOnLastNight() {
    return first.equals(last)
        || (fixed != null
            && !isFixed()
            && runCounts.subMap(fixed.number(), last.number()).isEmpty());
  }

  /** Returns the share of the runs of {@code night} that showed the finding, for a table cell. */
  public String formatRate(Night night) {
    Long runCount = runCounts.get(night.number());
    if (runCount == null) {
      return night.equals(fixed) ? "fixed" : "–";
    }
    return runCount == 0
        ? "rerun"
        : BigDecimal.valueOf(100 * runCount)
                .divide(BigDecimal.valueOf(Math.max(runCount, night.runCount())), RATE_PRECISION)
                .stripTrailingZeros()
                .toPlainString()
            + "%";
  }
}
