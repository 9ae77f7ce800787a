package io.crashpoint.scenario.step;

import org.jspecify.annotations.Nullable;

/** Selects the storage calls of one {@link Phase}, or of any. */
public enum PhaseFilter {
  RECOVERY(Phase.RECOVERY),
  INSTALL(Phase.INSTALL),
  LEADER(Phase.LEADER),
  FOLLOWER(Phase.FOLLOWER),
  ANY(null),
  STOP(Phase.STOP);

  private final @Nullable Phase selected;

  PhaseFilter(@Nullable Phase selected) {
    this.selected = selected;
  }

  public boolean matchesPhase(Phase phase) {
    return selected == null || selected == phase;
  }
}
