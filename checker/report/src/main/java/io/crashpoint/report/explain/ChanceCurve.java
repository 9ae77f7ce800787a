package io.crashpoint.report.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The chance of a run's violation if it continues with new random draws after an event. */
public record ChanceCurve(List<Point> points) {
  private static final double MIN_RISE = 0.25;

  /** A rise must exceed this many standard errors. */
  private static final double MIN_SIGNIFICANCE = 2.5;

  /** The continuations after event {@code eventNumber}. The list is in ascending order of it. */
  public record Point(long eventNumber, FailureRate rate) {}

  /** Two points, of which {@code to} is later. */
  public record Rise(Point from, Point to) {
    double getHeight() {
      return to.rate().getShare() - from.rate().getShare();
    }

    public long getWidth() {
      return to.eventNumber() - from.eventNumber();
    }

    private boolean isSignificant() {
      FailureRate first = from.rate();
      FailureRate second = to.rate();
      double share =
          (double) (first.failureCount() + second.failureCount())
              / (first.runCount() + second.runCount());
      double standardError =
          Math.sqrt(share * (1 - share) * (1.0 / first.runCount() + 1.0 / second.runCount()));
      return getHeight() >= Math.max(MIN_RISE, MIN_SIGNIFICANCE * standardError);
    }

    private boolean overlapsRise(Rise other) {
      return from.eventNumber() < other.to.eventNumber()
          && other.from.eventNumber() < to.eventNumber();
    }
  }

  /** Returns the narrowest significant rises that do not overlap, the highest first. */
  public List<Rise> listRises() {
    List<Rise> rises = new ArrayList<>();
    IntStream.range(0, points.size())
        .boxed()
        .flatMap(end -> points.stream().limit(end).map(from -> new Rise(from, points.get(end))))
        .filter(Rise::isSignificant)
        .sorted(Comparator.comparingLong(Rise::getWidth))
        .forEachOrdered(
            rise -> {
              if (rises.stream().noneMatch(rise::overlapsRise)) {
                rises.add(rise);
              }
            });
    rises.sort(Comparator.comparingDouble(rise -> -rise.getHeight()));
    return rises;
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
