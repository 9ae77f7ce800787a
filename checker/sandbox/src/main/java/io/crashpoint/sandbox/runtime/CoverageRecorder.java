package io.crashpoint.sandbox.runtime;

import io.crashpoint.trace.Digests;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Records which of the library's handlers, storage calls and recovery branches one simulation has
 * executed. Instrumented code calls the static methods with the index of its site.
 */
public final class CoverageRecorder {
  // The outcomes of a branch, by its operands. Unequal references count as greater.
  public static final int LESS = 0;
  public static final int EQUAL = 1;
  public static final int GREATER = 2;

  public static final int OUTCOME_COUNT = 3;
  private static final int NO_SITE = -1;

  /** Receives the first execution of each outcome. */
  public interface Listener {
    void onFirstHit(int siteIndex, int outcome);
  }

  private final BitSet seenOutcomes = new BitSet();
  private @Nullable Listener listener;
  private boolean reportsEveryHit;
  private @Nullable LongConsumer lineListener;
  private @Nullable LongConsumer caseListener;
  private int storageSiteIndex = NO_SITE;

  CoverageRecorder() {}

  public static CoverageRecorder getCurrent() {
    return Sandbox.getCurrent().coverageRecorder;
  }

  /** Forgets what was executed, and reports to {@code newListener} from now on. */
  public void restartRecording(@Nullable Listener newListener) {
    seenOutcomes.clear();
    storageSiteIndex = NO_SITE;
    listener = newListener;
    reportsEveryHit = false;
  }

  /** Like {@link #restartRecording}, but no execution is remembered, so each is reported. */
  public void recordEveryHit(Listener newListener) {
    restartRecording(newListener);
    reportsEveryHit = true;
  }

  /**
   * Reports what {@code action} executes only to {@code actionListener}, then resumes. {@code
   * actionCaseListener} receives a hash for each call of {@link #recordCase}.
   */
  public void recordSeparately(
      Listener actionListener, LongConsumer actionCaseListener, Runnable action) {
    BitSet previousOutcomes = (BitSet) seenOutcomes.clone();
    Listener previousListener = listener;
    boolean reportedEveryHit = reportsEveryHit;
    restartRecording(actionListener);
    caseListener = actionCaseListener;
    try {
      action.run();
    } finally {
      caseListener = null;
      restartRecording(previousListener);
      seenOutcomes.or(previousOutcomes);
      reportsEveryHit = reportedEveryHit;
    }
  }

  /** Returns the index of the site whose storage call is in progress, or -1. */
  public int getStorageSiteIndex() {
    return storageSiteIndex;
  }

  /** Sets what receives the hash of a line that has a probe, at each of its executions. */
  public void setLineListener(@Nullable LongConsumer newListener) {
    lineListener = newListener;
  }

  public static void recordLine(long hash) {
    LongConsumer listener = getCurrent().lineListener;
    if (listener != null && isInRun()) {
      listener.accept(hash);
    }
  }

  /** Records the {@code operand} of a switch, or with 0 the execution of an instruction. */
  public static void recordCase(int operand, long instructionHash) {
    LongConsumer listener = getCurrent().caseListener;
    if (listener != null && isInRun()) {
      listener.accept(Digests.combine(instructionHash, operand));
    }
  }

  /** Records whether a jump that has no site is taken. {@code takenOutcomes} is a bit mask. */
  public static void recordIntJump(int left, int right, int takenOutcomes, long instructionHash) {
    int outcome = EQUAL + Integer.signum(Integer.compare(left, right));
    recordCase((takenOutcomes >> outcome) & 1, instructionHash);
  }

  /** Like {@link #recordIntJump}, for a comparison of references. */
  @SuppressWarnings("ReferenceEquality") // The instrumented instruction compares references.
  public static void recordReferenceJump(
      @Nullable Object left, @Nullable Object right, int takenOutcomes, long instructionHash) {
    recordIntJump(left == right ? 0 : 1, 0, takenOutcomes, instructionHash);
  }

  public static void recordInts(int left, int right, int siteIndex) {
    getCurrent().recordOutcome(siteIndex, EQUAL + Integer.signum(Integer.compare(left, right)));
  }

  @SuppressWarnings("ReferenceEquality") // The instrumented instruction compares references.
  public static void recordReferences(
      @Nullable Object left, @Nullable Object right, int siteIndex) {
    getCurrent().recordOutcome(siteIndex, left == right ? EQUAL : GREATER);
  }

  public static void recordEntry(int siteIndex) {
    getCurrent().recordOutcome(siteIndex, EQUAL);
  }

  public static void recordHandler(int siteIndex) {
    CoverageRecorder recorder = getCurrent();
    recorder.storageSiteIndex = NO_SITE;
    recorder.recordOutcome(siteIndex, EQUAL);
  }

  public static void enterStorageCall(int siteIndex) {
    CoverageRecorder recorder = getCurrent();
    recorder.storageSiteIndex = siteIndex;
    recorder.recordOutcome(siteIndex, EQUAL);
  }

  public static void exitStorageCall() {
    getCurrent().storageSiteIndex = NO_SITE;
  }

  private void recordOutcome(int siteIndex, int outcome) {
    int bit = siteIndex * OUTCOME_COUNT + outcome;

    if (listener != null && !seenOutcomes.get(bit) && isInRun()) {
      if (!reportsEveryHit) {
        seenOutcomes.set(bit);
      }
      listener.onFirstHit(siteIndex, outcome);
    }
  }

  /** Whether code outside a run executes depends on the earlier runs and on the JDK. */
  private static boolean isInRun() {
    return !Sandbox.getCurrent().getRunState().isOutsideRun;
  }
}
