package io.crashpoint.simulator.fault;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.step.Phase;
import java.util.Arrays;

/** Counts the storage calls of one incarnation by file role, phase and kind. */
public final class CallCounter {
  private static final int KIND_COUNT = CallKind.values().length;
  private static final int PHASE_COUNT = Phase.values().length;

  private int[] callCounts = new int[0];

  /** Counts a call and returns its occurrence. All roles must come from one {@link FileRoles}. */
  public int countCall(FileRoles.Role role, Phase phase, CallKind kind) {
    int index = (role.index() * PHASE_COUNT + phase.ordinal()) * KIND_COUNT + kind.ordinal();
    if (index >= callCounts.length) {
      callCounts = Arrays.copyOf(callCounts, 2 * (role.index() + 1) * PHASE_COUNT * KIND_COUNT);
    }
    return ++callCounts[index];
  }
}
