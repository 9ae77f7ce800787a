package io.crashpoint.sandbox.runtime;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Records which outcomes of the library's branches, handlers and storage calls one simulation has
 * executed. Instrumented methods fetch it once, and call it at each site.
 *
 * <p>The outcome of a comparison is the difference of its operands, limited to -2 through 2, plus
 * 2.
 */
public final class CoverageRecorder {
  public static final int EQUAL_OUTCOME = 2;

  /** A site's first slot is its index shifted by this; the slot of an outcome follows it. */
  public static final int SLOT_SHIFT = 3;

  private static final int NO_SLOT = -1;

  /** Receives the first execution of each outcome. */
  public interface Listener {
    void onFirstHit(int siteIndex, int outcome);
  }

  private boolean[] seenSlots = new boolean[1 << 14];
  private @Nullable Listener listener;
  private int storageSlot = NO_SLOT;

  CoverageRecorder() {}

  public static CoverageRecorder getCurrent() {
    return Sandbox.getCurrent().coverageRecorder;
  }

  /** Forgets what was executed, and reports to {@code newListener} from now on. */
  public void restartRecording(@Nullable Listener newListener) {
    Arrays.fill(seenSlots, false);
    listener = newListener;
  }

  /** Returns the index of the site whose storage call is in progress, or -1. */
  public int getStorageSiteIndex() {
    return storageSlot >> SLOT_SHIFT;
  }

  public static int compareLongs(long left, long right, CoverageRecorder recorder, int slot) {
    int sign = Long.compare(left, right);
    recorder.recordSlot(slot + EQUAL_OUTCOME + (left - right == sign ? sign : 2 * sign));
    return sign;
  }

  public static void recordInts(int left, int right, CoverageRecorder recorder, int slot) {
    var unused = compareLongs(left, right, recorder, slot);
  }

  public static void recordInt(int value, CoverageRecorder recorder, int slot) {
    recorder.recordSlot(slot + EQUAL_OUTCOME + Integer.signum(value));
  }

  @SuppressWarnings("ReferenceEquality") // The instrumented instruction compares references.
  public static void recordReferences(
      @Nullable Object left, @Nullable Object right, CoverageRecorder recorder, int slot) {
    recorder.recordSlot(slot + EQUAL_OUTCOME + (left == right ? 0 : 1));
  }

  public void enterStorageCall(int slot) {
    storageSlot = slot;
    recordSlot(slot);
  }

  public void exitStorageCall() {
    storageSlot = NO_SLOT;
  }

  public void recordSlot(int slot) {
    if (slot >= seenSlots.length || !seenSlots[slot]) {
      recordFirstHit(slot);
    }
  }

  private void recordFirstHit(int slot) {
    // A static initializer runs in whichever run first needs its class.
    if (StaticInitializers.isRunning()) {
      return;
    }
    if (slot >= seenSlots.length) {
      seenSlots = Arrays.copyOf(seenSlots, 2 * slot);
    }
    seenSlots[slot] = true;
    if (listener != null) {
      listener.onFirstHit(slot >> SLOT_SHIFT, slot & ((1 << SLOT_SHIFT) - 1));
    }
  }
}
