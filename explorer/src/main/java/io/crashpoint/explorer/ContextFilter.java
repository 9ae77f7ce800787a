package io.crashpoint.explorer;

import io.crashpoint.disk.CallKind;
import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.scenario.CallAddress;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultKind;
import io.crashpoint.simulator.scenario.Phase;
import io.crashpoint.simulator.scenario.RandomStream;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Captures one crash point of each crash context that the campaign has not probed. A context has
 * four keys, from coarse to fine: the call site; the site with the shape of unsynced data; the site
 * with the node's promises; and all of these with the crash that the run descends from.
 */
final class ContextFilter {
  static final int LEVEL_COUNT = 4;

  private static final int MAX_CONTEXT_COUNT = 384;

  /**
   * A captured point with the keys of its context.
   *
   * @param siteCallCount one element: the calls that the run has made at this site
   * @param afterError whether the node carried on after an I/O error
   */
  record Context(Candidate candidate, long[] keys, int[] siteCallCount, boolean afterError) {}

  private final LongPredicate knownBefore;
  private final long salt;
  private final long originSignature;
  private final int originNode;
  private final Map<Long, int[]> siteCallCounts = new HashMap<>();
  private final long[] lastWriteBytes = new long[NodeSet.MAX_NODE_COUNT];
  private final Set<Long> seenKeys = new HashSet<>();
  private final List<Context> contexts = new ArrayList<>();

  /** Contexts of runs with different values of {@code salt} are distinct. */
  ContextFilter(RunTask task, LongPredicate knownBefore, long salt) {
    this.knownBefore = knownBefore;
    this.salt = salt;
    originSignature = task.originSignature();
    List<Fault> faults = task.schedule().faults();
    originNode =
        faults.isEmpty() ? NodeSet.NO_NODE : faults.get(faults.size() - 1).address().node();
  }

  /** Returns whether {@code point} was captured. */
  boolean capturePoint(CrashPoint point, int stepIndex, boolean afterError) {
    CallAddress address = point.address();
    // What a crash left behind matters until the node has made each kind of call once.
    boolean early = address.phase() == Phase.RECOVERY || address.occurrence() == 1;
    long history =
        early && point.previousFault() != null
            ? (point.previousFault() == FaultKind.POWER_LOSS ? 1 : 2)
            : 0;
    long site =
        Digests.combine(
            CrashContext.hashSite(point), salt + (afterError ? originSignature + 1 : 0));
    int[] siteCallCount = siteCallCounts.computeIfAbsent(site + history, key -> new int[1]);
    siteCallCount[0]++;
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
            Digests.combine(unsynced, promises),
            early && address.node() == originNode ? originSignature : 0);
    return seenKeys.add(fine)
        && !knownBefore.test(fine)
        && contexts.add(
            new Context(
                Candidate.capture(point, stepIndex),
                new long[] {site + history, unsynced, Digests.combine(~site, promises), fine},
                siteCallCount,
                afterError));
  }

  /**
   * Returns the captured contexts: those after an I/O error, then the rarest sites of the run, with
   * ties in random order.
   */
  List<Context> listContexts(RandomStream random) {
    for (int index = contexts.size() - 1; index > 0; index--) {
      Collections.swap(contexts, index, random.nextInt(index + 1));
    }
    contexts.sort(
        Comparator.comparingInt(
            context ->
                context.afterError()
                    ? 0
                    : Integer.highestOneBit(context.siteCallCount()[0] / 4 + 1)));
    return contexts;
  }
}
