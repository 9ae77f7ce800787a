package io.crashpoint.explorer.strategy;

import io.crashpoint.scenario.step.FaultEffect;
import java.util.List;

/**
 * The levels of detail of a crash context, from coarse to fine. Each level has its own share of a
 * run's probes.
 */
enum ContextLevel {
  /**
   * The phase, the call and the call before it. A library has few sites, so this level has the
   * largest budget.
   */
  SITE(150),
  /** The call, and what the node claims to be durable. */
  DURABILITY(50),
  /** The site, and the shape of unsynced data. */
  UNSYNCED_DATA(75),
  /** The site, and all of the node's promises. */
  PROMISES(12),
  /** All of these, and the crash that the run descends from. */
  ORIGIN(12);

  private static final int FOCUSED_DIVISOR = 8;

  private final int budgetPercent;

  ContextLevel(int budgetPercent) {
    this.budgetPercent = budgetPercent;
  }

  /**
   * Returns the recoveries that a run may spend at this level. The fine levels never run out of new
   * contexts, and would cost a focused run more than its steps do.
   */
  long getBudget(SearchBudget budget) {
    long probeCount = budget.probeCount();
    if (budget.focused() && compareTo(UNSYNCED_DATA) >= 0) {
      probeCount = (probeCount + FOCUSED_DIVISOR - 1) / FOCUSED_DIVISOR;
    }
    return (probeCount * budgetPercent + 99) / 100;
  }

  /** Returns those of a point's {@link CrashContext#listCrashes} that this level tries. */
  List<FaultEffect> selectCrashes(List<FaultEffect> crashes) {
    return switch (this) {
      case SITE ->
          crashes.size() > 2
              ? List.of(crashes.get(0), crashes.get(crashes.size() - 1))
              : crashes.subList(0, 1);
      case DURABILITY -> crashes.subList(0, 1);
      case UNSYNCED_DATA, PROMISES, ORIGIN -> crashes;
    };
  }

  /** Returns the levels at which a context is known after its probes at this level. */
  List<ContextLevel> listCoveredLevels() {
    List<ContextLevel> levels = List.of(values());
    return compareTo(UNSYNCED_DATA) < 0 ? levels.subList(0, ordinal() + 1) : levels;
  }
}
