package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.CallKind;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.StateKey;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.triage.probe.CrashContext;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proposes guided runs with an I/O error. What a library does after one shows only in a full run,
 * so each class of call gets runs in each protocol state, and many more if the library survives its
 * error.
 */
final class IoErrorProposer {
  /** The number of classes into which a survived class is split. */
  private static final int SURVIVED_CLASS_COUNT = 16;

  private final ErrorTracker tracker;
  private final Consumer<CorpusCandidate> corpusCandidates;
  private final RandomStream random;
  private final @Nullable CrashPoint[] lastPoints = new CrashPoint[NodeSet.MAX_NODE_COUNT];
  private final int[] lastStepIndexes = new int[NodeSet.MAX_NODE_COUNT];
  private final HashCounters siteCounts = new HashCounters();

  IoErrorProposer(
      ErrorTracker tracker, Consumer<CorpusCandidate> corpusCandidates, RandomStream random) {
    this.tracker = tracker;
    this.corpusCandidates = corpusCandidates;
    this.random = random;
  }

  /**
   * Proposes errors for the call before {@code point}: the call that follows tells, for example, a
   * file's last write from the others.
   */
  void proposeErrors(CrashPoint point, int stepIndex) {
    int node = point.address().node();
    CrashPoint last = lastPoints[node];
    int lastStepIndex = lastStepIndexes[node];
    lastPoints[node] = point;
    lastStepIndexes[node] = stepIndex;
    if (last == null
        || !last.address().isJdkIndependent()
        || last.callHash() != point.previousCallHash()) {
      return;
    }
    long site =
        Digests.combine(
            last.callHash(), last.address().call() == CallKind.WRITE ? point.callHash() : 0);
    long phase = last.address().phase().ordinal();
    // The first call of a site is atypical, since it starts from an empty disk.
    if (!random.drawPercent(30) || siteCounts.incrementCount(site + phase) > 1) {
      return;
    }
    FaultKind kind = random.drawElement(FaultKind.IO_ERRORS);
    if (!Objects.requireNonNull(kind.getIoFault()).isApplicableTo(last.call())) {
      kind = FaultKind.EIO;
    }

    long classKey = Digests.combine(site, kind == FaultKind.SHORT_WRITE ? -2 : -1);
    if (tracker.isSurvived(CrashContext.hashCall(last.address()))) {
      classKey = Digests.combine(classKey, random.nextInt(SURVIVED_CLASS_COUNT));
    }
    long state =
        CrashContext.describeNode(point.validator().getNodeView(node), node) << 8
            | phase << 4
            | kind.ordinal();
    corpusCandidates.accept(
        new CorpusCandidate(
            new StateKey(classKey, Digests.combine(classKey, state)),
            new Fault(last.address(), FaultEffect.drawIoError(kind, random)),
            lastStepIndex));
  }
}
