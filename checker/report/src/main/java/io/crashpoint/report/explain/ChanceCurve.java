package io.crashpoint.report.explain;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The chance of a run's violation if it continues with new random draws after an event. */
public record ChanceCurve(List<Point> points) {
  /** A smaller rise between two neighbouring points decides nothing. */
  public static final double MIN_RISE = 0.3;

  /** The continuations after event {@code eventNumber}. The list is in ascending order of it. */
  public record Point(long eventNumber, FailureRate rate) {}

  /** Two neighbouring points. */
  public record Rise(Point from, Point to) {
    public double getHeight() {
      return to.rate().getShare() - from.rate().getShare();
    }
  }

  /** Returns the rises of at least {@link #MIN_RISE}, the highest first. */
  public List<Rise> listRises() {
    return IntStream.range(1, points.size())
        .mapToObj(index -> new Rise(points.get(index - 1), points.get(index)))
        .filter(rise -> rise.getHeight() >= MIN_RISE)
        .sorted(Comparator.comparingDouble(rise -> -rise.getHeight()))
        .toList();
  }

  /** Says from where on every continuation failed, and where the chance rose most. */
  public String formatSummary() {
    int first = points.size();
    FailureRate total = FailureRate.EMPTY;
    for (; first > 0 && points.get(first - 1).rate().getShare() == 1; first--) {
      int count = total.runCount() + points.get(first - 1).rate().runCount();
      total = new FailureRate(count, count);
    }
    if (points.isEmpty()) {
      return "No continuation ended within the time limit.";
    }
    return (first == points.size()
            ? "No sampled point makes the violation inevitable."
            : "%s continuations from %s on break the rule."
                .formatted(total.formatCounts(), formatPoint(points.get(first))))
        + listRises().stream()
            .findFirst()
            .map(
                rise ->
                    " The chance rises most between %s (%s) and %s (%s)."
                        .formatted(
                            formatPoint(rise.from()),
                            rise.from().rate().formatCounts(),
                            formatPoint(rise.to()),
                            rise.to().rate().formatCounts()))
            .orElse("");
  }

  private static String formatPoint(Point point) {
    return point.eventNumber() == 0 ? "the start" : "event " + point.eventNumber();
  }
}
