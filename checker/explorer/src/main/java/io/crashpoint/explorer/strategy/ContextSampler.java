package io.crashpoint.explorer.strategy;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.probe.KnownFeatures;
import io.crashpoint.model.NodeView;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.trace.Digests;
import io.crashpoint.triage.probe.CaptureBudget;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.RunPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Keeps a weighted random sample of a run's crash contexts, with one uniformly drawn point of each.
 *
 * <p>No context is ever finished, because what a crash leaves also depends on state outside the
 * context. A context's weight falls with the number of runs that have probed it.
 */
final class ContextSampler {
  /** The weight of a context in which a node replaces stored history, relative to any other. */
  private static final int REPAIR_WEIGHT = 6;

  /**
   * A shape takes time for each unsynced file, and an endless retry may leave one at each attempt.
   */
  private static final int MAX_SHAPES_PER_SITE = 256;

  /**
   * A context in the sample.
   *
   * @param rank the contexts with the lowest ranks stay in the sample, and are probed first
   */
  record Entry(Feature context, double rank, CapturedCrashPoint crashPoint) {}

  private final KnownFeatures features;
  private final RandomStream random;
  private final long capacity;
  private final boolean positional;
  private final CaptureBudget captureBudget = new CaptureBudget();
  private final HashCounters pointCounts = new HashCounters();
  private final Map<Feature, Entry> entriesByContext = new HashMap<>();
  private final TreeSet<Entry> entries =
      new TreeSet<>(
          Comparator.comparingDouble(Entry::rank)
              .thenComparingLong(entry -> entry.context().hash()));

  /**
   * Keeps up to {@code capacity} contexts, which must be positive. If {@code positional}, a context
   * also holds the node, the step and the node's promises.
   */
  ContextSampler(KnownFeatures features, RandomStream random, long capacity, boolean positional) {
    this.features = features;
    this.random = random;
    this.capacity = capacity;
    this.positional = positional;
  }

  /**
   * Returns whether {@code point}, a mutating call, was captured.
   *
   * @param afterError whether the node carries on after an I/O error
   */
  boolean capturePoint(CrashPoint point, RunPosition position, boolean afterError) {
    captureBudget.countCall(point);
    int node = point.address().node();
    NodeView view = point.validator().getNodeView(node);
    long activity =
        (view.installing() ? 1 : 0) | (view.truncationPending() ? 2 : 0) | (afterError ? 4 : 0);
    long hash =
        Digests.combine(CrashContext.hashSite(point), activity << 1 | (view.diverged() ? 1 : 0));
    if (positional || (activity != 0 && pointCounts.incrementCount(~hash) <= MAX_SHAPES_PER_SITE)) {
      // A missing sync shows as a rare shape. Appends have too many shapes for that.
      hash = Digests.combine(hash, point.disk().getUnsyncedShape(point.roles().getHashFunction()));
    }
    if (positional) {
      hash =
          Digests.combine(
              hash + CrashContext.hashPosition(node, position.stepIndex()),
              CrashContext.describeNode(view, node));
    }
    int pointCount = pointCounts.incrementCount(hash);
    if (random.nextInt(pointCount) != 0) {
      return false;
    }

    Feature context = new Feature(Feature.Kind.CRASH_CONTEXT, hash);
    Entry replaced = entriesByContext.get(context);
    if (replaced == null && pointCount > 1) {
      return false; // The context has left the sample, or never entered it.
    }
    double rank =
        replaced != null
            ? replaced.rank()
            : drawRank(context, activity != 0 || isRestarting(point));
    if (replaced == null && entries.size() == capacity) {
      replaced = entries.last();
    }
    if ((replaced != null && replaced.rank() < rank) || !captureBudget.reserveCapture(point)) {
      return false;
    }
    if (replaced != null) {
      entries.remove(replaced);
      entriesByContext.remove(replaced.context());
    }
    Entry entry = new Entry(context, rank, CapturedCrashPoint.capturePoint(point, position));
    entriesByContext.put(context, entry);
    return entries.add(entry);
  }

  private static boolean isRestarting(CrashPoint point) {
    return point.address().phase() == Phase.RECOVERY && point.previousFault() != null;
  }

  private double drawRank(Feature context, boolean repairing) {
    return random.nextDouble() * (features.getCount(context) + 1) / (repairing ? REPAIR_WEIGHT : 1);
  }

  /** Returns the sample, lowest rank first. */
  List<Entry> listEntries() {
    return List.copyOf(entries);
  }
}
