package io.crashpoint.explorer;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.Loss;
import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.engine.InjectedFault;
import io.crashpoint.simulator.scenario.CallAddress;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.FaultKind;
import io.crashpoint.simulator.scenario.RandomStream;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Proposes I/O errors. What a library does after one shows only in a full run, so each class of
 * call earns runs in each protocol state. A library that carries on after an error has handled it
 * or hidden it; such a class earns many more runs, and the crash points that follow are probed
 * first.
 */
final class IoErrorSurvey {
  private static final List<FaultKind> ERRORS =
      List.of(FaultKind.EIO, FaultKind.ENOSPC, FaultKind.SHORT_WRITE);

  /** Mutating calls after an error, beyond which the node is not merely on its way to stopping. */
  private static final int SURVIVAL_CALL_COUNT = 12;

  /** The number of classes into which a survived class is split. */
  private static final int SURVIVED_CLASS_COUNT = 16;

  private final LongPredicate knownBefore;
  private final Consumer<Discovery> discoveries;
  private final RandomStream random;
  private final @Nullable CrashPoint[] lastPoints = new CrashPoint[NodeSet.MAX_NODE_COUNT];
  private final int[] lastStepIndexes = new int[NodeSet.MAX_NODE_COUNT];
  private final Set<Long> seenSites = new HashSet<>();
  private @Nullable CallAddress lastError;
  private int callsSinceError;

  IoErrorSurvey(LongPredicate knownBefore, Consumer<Discovery> discoveries, RandomStream random) {
    this.knownBefore = knownBefore;
    this.discoveries = discoveries;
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
    if (last == null || last.callHash() != point.previousCallHash()) {
      return;
    }
    long site =
        Digests.combine(
            last.callHash(), last.address().call() == CallKind.WRITE ? point.callHash() : 0);
    long phase = last.address().phase().ordinal();
    // The first call of a site is atypical, since it starts from an empty disk.
    if (!random.drawPercent(30) || !seenSites.add(site + phase)) {
      return;
    }
    FaultKind kind = random.drawElement(ERRORS);
    if (!Objects.requireNonNull(kind.getIoFault()).isApplicableTo(last.address().call())) {
      kind = FaultKind.EIO;
    }
    if (!IoFault.EIO.isApplicableTo(last.address().call())) {
      return;
    }
    long classKey = Digests.combine(site, kind == FaultKind.SHORT_WRITE ? -2 : -1);
    if (knownBefore.test(computeSurvivalKey(classKey))) {
      classKey = Digests.combine(classKey, random.nextInt(SURVIVED_CLASS_COUNT));
    }
    long state =
        CrashContext.describeNode(point.validator().getNodeView(node), node) << 8
            | phase << 4
            | kind.ordinal();
    discoveries.accept(
        new Discovery(
            new long[] {classKey, Digests.combine(classKey, state)},
            new Fault(last.address(), FaultEffect.create(kind, Loss.ALL)),
            lastStepIndex));
  }

  void noteFault(InjectedFault fault) {
    if (fault.effect().kind() == FaultKind.EIO || fault.effect().kind() == FaultKind.ENOSPC) {
      lastError = fault.address();
      callsSinceError = 0;
    }
  }

  /**
   * Counts the mutating call at {@code address}, and returns whether its incarnation has met an
   * error.
   */
  boolean countCallAfterError(CallAddress address) {
    boolean after =
        lastError != null
            && lastError.node() == address.node()
            && lastError.incarnation() == address.incarnation();
    callsSinceError += after ? 1 : 0;
    return after;
  }

  /**
   * Returns the key to learn if the library carried on after the last addressed fault of {@code
   * task}.
   */
  OptionalLong findSurvivalKey(RunTask task) {
    List<Fault> faults = task.schedule().faults();
    boolean survived =
        callsSinceError > SURVIVAL_CALL_COUNT
            && !faults.isEmpty()
            && faults.get(faults.size() - 1).address().equals(lastError);
    return survived
        ? OptionalLong.of(computeSurvivalKey(task.originSignature()))
        : OptionalLong.empty();
  }

  private static long computeSurvivalKey(long classKey) {
    return Digests.combine(classKey, -3);
  }
}
