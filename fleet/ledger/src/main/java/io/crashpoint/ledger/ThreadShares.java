package io.crashpoint.ledger;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Computes how many threads each campaign should have. The cost depends on the number of campaigns
 * only. See journal/fleet-sharing.md for the reasons.
 */
final class ThreadShares {
  /** The minimum fraction of priority 0, and the largest minimum of any other priority. */
  private static final double RESERVED_FRACTION = 0.2;

  /** Bounds the sum of the minimum fractions of all priorities other than 0. */
  private static final double MAX_OTHER_RESERVED_FRACTION = 0.3;

  /** Fractions of a thread are served in time slices, each longer than a cold start. */
  static final long SLICE_MILLIS = 15_000;

  /** The multiples of this number, modulo 1, are evenly spread at any count. */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private static final double ROUNDING_TOLERANCE = 1e-6;

  /**
   * What one campaign asks for.
   *
   * @param mergeCheck whether it is served in order of arrival, instead of in parallel
   * @param demand the threads that it could use now
   * @param width the threads whose cold start its work pays for
   * @param inBackoff whether it gets only threads that no other campaign can use
   */
  record Request(
      String team,
      int teamSharePercent,
      int priority,
      boolean mergeCheck,
      double demand,
      double width,
      boolean inBackoff) {}

  private static final class Allocation {
    final Request request;
    double share;
    double limit;

    Allocation(Request request) {
      this.request = request;
    }

    double getUnmetDemand() {
      return Math.max(0, limit - share);
    }

    /** Returns how many of {@code threadCount} further threads it has accepted. */
    double acceptThreads(double threadCount) {
      double acceptedCount = Math.min(threadCount, getUnmetDemand());
      share += acceptedCount;
      return acceptedCount;
    }
  }

  private ThreadShares() {}

  /** Returns the thread count of each of {@code requests}, which are in order of arrival. */
  static int[] computeTargets(List<Request> requests, long threadCount, long clockMillis) {
    List<Allocation> allocations = requests.stream().map(Allocation::new).toList();
    // A team divides its own share as the fleet would, and the result limits each campaign.
    for (List<Allocation> team :
        allocations.stream()
            .collect(Collectors.groupingBy(allocation -> allocation.request.team()))
            .values()) {
      divideThreads(
          team,
          threadCount * team.get(0).request.teamSharePercent() / 100.0,
          allocation ->
              allocation.request.inBackoff()
                  ? 0
                  : Math.min(allocation.request.demand(), allocation.request.width()));
    }
    for (Allocation allocation : allocations) {
      allocation.limit = allocation.share;
      allocation.share = 0;
    }
    double idleCount = divideThreads(allocations, (double) threadCount, own -> own.limit);
    idleCount =
        divideThreads(
            allocations, idleCount, own -> own.request.inBackoff() ? 0 : own.request.demand());
    divideThreads(allocations, idleCount, own -> own.request.demand());
    return roundShares(allocations, clockMillis);
  }

  /** Adds {@code threadCount} to the shares, up to {@code limits}, and returns the remainder. */
  private static double divideThreads(
      List<Allocation> allocations, double threadCount, ToDoubleFunction<Allocation> limits) {
    allocations.forEach(allocation -> allocation.limit = limits.applyAsDouble(allocation));
    Map<Integer, List<Allocation>> byPriority =
        groupByPriority(allocations.stream().filter(own -> own.getUnmetDemand() > 0).toList());
    long otherCount = byPriority.keySet().stream().filter(priority -> priority != 0).count();
    double remainingCount = threadCount;
    for (Map.Entry<Integer, List<Allocation>> entry : byPriority.entrySet()) {
      double fraction =
          entry.getKey() == 0
              ? RESERVED_FRACTION
              : Math.min(RESERVED_FRACTION, MAX_OTHER_RESERVED_FRACTION / otherCount);
      remainingCount -= dividePriority(entry.getValue(), fraction * threadCount);
    }
    for (List<Allocation> peers : byPriority.values()) {
      remainingCount -= dividePriority(peers, remainingCount);
    }
    return remainingCount;
  }

  /** The highest priority comes first. */
  private static Map<Integer, List<Allocation>> groupByPriority(List<Allocation> allocations) {
    return allocations.stream()
        .collect(
            Collectors.groupingBy(
                allocation -> allocation.request.priority(),
                () -> new TreeMap<>(Comparator.<Integer>reverseOrder()),
                Collectors.toList()));
  }

  /**
   * Gives {@code peers} max-min fair parts of {@code threadCount}, and returns their sum. The merge
   * checks pool their parts, and take them in order of arrival.
   */
  private static double dividePriority(List<Allocation> peers, double threadCount) {
    double remainingCount = threadCount;
    double pooledCount = 0;
    int peerCount = peers.size();
    for (Allocation allocation :
        peers.stream().sorted(Comparator.comparingDouble(Allocation::getUnmetDemand)).toList()) {
      double part = Math.min(allocation.getUnmetDemand(), remainingCount / peerCount--);
      remainingCount -= part;
      if (allocation.request.mergeCheck()) {
        pooledCount += part;
      } else {
        allocation.acceptThreads(part);
      }
    }
    for (Allocation allocation : peers) {
      if (allocation.request.mergeCheck()) {
        pooledCount -= allocation.acceptThreads(pooledCount);
      }
    }
    return threadCount - remainingCount;
  }

  /**
   * Rounds the running sum of the shares, at an offset that changes with each slice. So the total
   * is kept, and each campaign's mean over time is its share, even with a single thread.
   */
  private static int[] roundShares(List<Allocation> allocations, long clockMillis) {
    long sliceIndex = clockMillis / SLICE_MILLIS;
    double offset = (double) sliceIndex * GOLDEN_RATIO % 1 + ROUNDING_TOLERANCE;
    double sum = 0;
    for (List<Allocation> peers : groupByPriority(allocations).values()) {
      for (Allocation allocation : peers) {
        double previousCount = Math.ceil(sum - offset);
        sum += allocation.share;
        allocation.share = Math.ceil(sum - offset) - previousCount;
      }
    }
    return allocations.stream().mapToInt(allocation -> (int) allocation.share).toArray();
  }
}
