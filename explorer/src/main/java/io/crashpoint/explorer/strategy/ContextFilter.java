package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.CallKind;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.triage.probe.CaptureBudget;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.RunPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Captures one crash point of each crash context that the campaign has not probed. */
final class ContextFilter {
  private static final int MAX_CONTEXT_COUNT = 384;

  /**
   * A captured point with the hashes of its context.
   *
   * @param sequence a hash of the node's last three calls on this file role
   * @param error the I/O error that the incarnation met before this point, or null
   */
  record Context(
      CapturedCrashPoint crashPoint,
      ContextHashes hashes,
      long sequence,
      ErrorTracker.@Nullable InjectedError error) {
    /**
     * Points after a survived error go first, then rare sequences; those of a stopping node go
     * last.
     */
    int getRank(HashCounters sequenceCounts) {
      if (error != null) {
        return error.isSurvived() ? 0 : Integer.MAX_VALUE;
      }
      return Integer.highestOneBit(sequenceCounts.getCount(sequence) / 4 + 1);
    }
  }

  private final Predicate<Feature> knownBefore;
  private final long salt;
  private final boolean positional;
  private final long originSignature;
  private final int originNode;
  private final HashCounters sequenceCounts = new HashCounters();

  /** By file role and node, the kinds of the last three calls, a byte each. */
  private final Map<String, int[]> lastKindsByRole = new HashMap<>();

  private final long[] lastWriteBytes = new long[NodeSet.MAX_NODE_COUNT];
  private final CaptureBudget captureBudget = new CaptureBudget();
  private final HashCounters contextCounts = new HashCounters();
  private final List<Context> contexts = new ArrayList<>();

  /**
   * Contexts of runs with different values of {@code salt} are distinct; if {@code positional}, so
   * are those of different nodes and steps.
   */
  ContextFilter(RunTask task, Predicate<Feature> knownBefore, long salt, boolean positional) {
    this.positional = positional;
    this.knownBefore = knownBefore;
    this.salt = salt;
    originSignature = task.originSignature();
    List<Fault> faults = task.schedule().faults();
    originNode =
        faults.isEmpty() ? NodeSet.NO_NODE : faults.get(faults.size() - 1).address().node();
  }

  /** Returns whether {@code point} was captured. */
  boolean capturePoint(
      CrashPoint point, RunPosition position, ErrorTracker.@Nullable InjectedError error) {
    CallAddress address = point.address();
    // What a crash left behind matters until the node has made each kind of call once.
    boolean early = address.phase() == Phase.RECOVERY || address.occurrence() == 1;
    long history =
        early && point.previousFault() != null
            ? (point.previousFault() == FaultKind.POWER_LOSS ? 1 : 2)
            : 0;
    long site =
        Digests.combine(
            CrashContext.hashSite(point),
            salt
                + (error == null ? 0 : error.site)
                + (positional
                    ? CrashContext.hashPosition(address.node(), position.stepIndex())
                    : 0));
    captureBudget.countCall(point);
    long sequence = appendToSequence(point);
    sequenceCounts.incrementCount(sequence);
    long writeSize = CrashContext.classifySize(lastWriteBytes[address.node()]);
    lastWriteBytes[address.node()] = address.call() == CallKind.WRITE ? point.call().length() : 0;
    if (contexts.size() == MAX_CONTEXT_COUNT) {
      return false;
    }
    long unsynced =
        Digests.combine(
            site + history + (writeSize << 8),
            point.disk().getUnsyncedShape(point.roles().getHashFunction()) + 1);
    long promises =
        CrashContext.describeNode(point.validator().getNodeView(address.node()), address.node());
    long fine =
        Digests.combine(
            Digests.combine(unsynced + sequence, promises),
            early && address.node() == originNode ? originSignature : 0);
    return contextCounts.incrementCount(fine) == 1
        && !knownBefore.test(new Feature(Feature.Kind.CRASH_CONTEXT, fine))
        && captureBudget.reserveCapture(point)
        && contexts.add(
            new Context(
                CapturedCrashPoint.capturePoint(point, position),
                new ContextHashes(
                    site + history,
                    Digests.combine(
                        point.callHash() << 8 | salt, CrashContext.selectDurabilityBits(promises)),
                    unsynced,
                    Digests.combine(~site, promises),
                    fine),
                sequence,
                error));
  }

  /**
   * Returns a hash of the file role of {@code point}, and the kinds of its node's last three calls
   * on that role.
   */
  private long appendToSequence(CrashPoint point) {
    CallAddress address = point.address();
    int[] lastKinds =
        lastKindsByRole.computeIfAbsent(address.role(), role -> new int[NodeSet.MAX_NODE_COUNT]);
    int node = address.node();
    lastKinds[node] = (lastKinds[node] << 8 | address.call().ordinal()) & 0xffffff;
    return Digests.combine(address.role().hashCode(), lastKinds[node]);
  }

  /** Returns the captured contexts by rank, with ties in random order. */
  List<Context> listContexts(RandomStream random) {
    for (int index = contexts.size() - 1; index > 0; index--) {
      Collections.swap(contexts, index, random.nextInt(index + 1));
    }
    SortedMap<Integer, List<Context>> contextsByRank = new TreeMap<>();
    for (Context context : contexts) {
      contextsByRank
          .computeIfAbsent(context.getRank(sequenceCounts), rank -> new ArrayList<>())
          .add(context);
    }
    contexts.clear();
    contextsByRank.values().forEach(contexts::addAll);
    return contexts;
  }
}
