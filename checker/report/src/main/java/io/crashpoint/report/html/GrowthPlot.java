package io.crashpoint.report.html;

import io.crashpoint.explorer.plan.CampaignTotals;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The plot of known recovered states over runs.
 *
 * @param points the coordinates of its line, as SVG spells them
 * @param runLimit the run count at the right edge
 * @param stateLimit the state count at the top edge
 */
public record GrowthPlot(String points, long runLimit, long stateLimit) {
  public static final int WIDTH = 960;
  public static final int HEIGHT = 180;
  public static final int TICK_COUNT = 4;

  public static GrowthPlot createPlot(CampaignTotals totals) {
    long runLimit = roundUp(totals.getCompletedCount());
    long stateLimit = roundUp(totals.getRecoveredStateCount());
    CampaignTotals.GrowthPoint last =
        new CampaignTotals.GrowthPoint(
            totals.getCompletedCount(), totals.getRecoveredStateCount(), 0);
    String points =
        Stream.concat(totals.getGrowth().stream(), Stream.of(last))
            .map(
                point ->
                    point.runCount() * WIDTH / runLimit
                        + ","
                        + (HEIGHT - point.recoveredStateCount() * HEIGHT / stateLimit))
            .collect(Collectors.joining(" ", "0," + HEIGHT + " ", ""));
    return new GrowthPlot(points, runLimit, stateLimit);
  }

  /** Returns the number of states that were first seen in about the last tenth of the runs. */
  public static long countRecentStates(CampaignTotals totals) {
    return totals.getRecoveredStateCount()
        - totals.getGrowth().stream()
            .filter(point -> 10 * point.runCount() <= 9 * totals.getCompletedCount())
            .mapToLong(CampaignTotals.GrowthPoint::recoveredStateCount)
            .max()
            .orElse(0);
  }

  /** Returns a limit of at least {@code value} whose ticks have at most two significant digits. */
  private static long roundUp(long value) {
    long interval = Math.max(1, (value + TICK_COUNT - 1) / TICK_COUNT);
    long unit = 1;
    while (interval > 100 * unit) {
      unit *= 10;
    }
    unit *= interval > 20 * unit ? 5 : 1;
    return (interval + unit - 1) / unit * unit * TICK_COUNT;
  }
}
