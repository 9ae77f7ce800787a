package io.crashpoint.report.html;

import io.crashpoint.explorer.plan.CampaignTotals;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The plot of known event sequences over runs.
 *
 * @param points the coordinates of its line, as SVG spells them
 * @param runLimit the run count at the right edge
 * @param sequenceLimit the sequence count at the top edge
 */
public record GrowthPlot(String points, long runLimit, long sequenceLimit) {
  public static final int WIDTH = 960;
  public static final int HEIGHT = 180;
  public static final int TICK_COUNT = 4;

  public static GrowthPlot createPlot(CampaignTotals totals) {
    long runLimit = roundUp(totals.getCompletedCount());
    CampaignTotals.GrowthPoint last = totals.getCurrentPoint();
    long sequenceLimit = roundUp(last.sequenceCount());
    String points =
        Stream.concat(totals.getGrowth().stream(), Stream.of(last))
            .map(
                point ->
                    point.runCount() * WIDTH / runLimit
                        + ","
                        + (HEIGHT - point.sequenceCount() * HEIGHT / sequenceLimit))
            .collect(Collectors.joining(" ", "0," + HEIGHT + " ", ""));
    return new GrowthPlot(points, runLimit, sequenceLimit);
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
