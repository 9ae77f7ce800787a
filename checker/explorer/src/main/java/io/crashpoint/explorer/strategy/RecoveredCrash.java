package io.crashpoint.explorer.strategy;

import io.crashpoint.explorer.SharedRecoveries.Recovery;
import io.crashpoint.explorer.probe.ProbedCrash;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.Set;

/**
 * A crash, and what recovery alone gives after it.
 *
 * @param symptomId how the recovery failed or broke the node's promises; empty if it did neither
 * @param lostEffectHashes the operations and writes that the crash lost; empty without a symptom
 */
record RecoveredCrash(
    ProbedCrash crash, Recovery recovery, String symptomId, Set<Long> lostEffectHashes) {
  boolean hasSymptom() {
    return !symptomId.isEmpty();
  }

  /** A state that only the run's later history contradicts may be correct after a real crash. */
  boolean mayBeCorrect() {
    CapturedCrashPoint point = crash.crashPoint();
    RecoveredState state = recovery.state();
    return !hasSymptom()
        || (state != null
            && point.validator().isWrongOnlyAfter(point.savedIndex(), point.obligation(), state));
  }

  /** Returns a hash of the node, its recovered state and the symptom. */
  long hashState() {
    return Digests.combine(
        Digests.combine(recovery.stateHash(), symptomId.hashCode()),
        crash.crashPoint().address().node());
  }

  /** Returns a hash of that state and of the files that the recovery left. */
  long hashOutcome() {
    return Digests.combine(hashState(), recovery.contentHash());
  }

  /**
   * Returns a hash of that outcome and of the code path to it, which stands for the node's memory.
   */
  long hashPath() {
    return Digests.combine(
        Digests.combine(hashOutcome(), crash.effect().kind().ordinal()),
        Digests.combine(recovery.branchHash(), recovery.repairHash()));
  }
}
