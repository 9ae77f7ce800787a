package io.crashpoint.triage.shrink;

import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Removes, moves and simplifies the faults of a violating run. */
final class FaultShrinker {
  private static final int FEW_FAULT_COUNT = 3;
  private static final int RELOCATION_ATTEMPT_COUNT = 16;

  private final ShrinkState state;
  private final RandomStream random;

  FaultShrinker(ShrinkState state, RandomStream random) {
    this.state = state;
    this.random = random;
  }

  void removeFaults() {
    keepLastFaults();
    Chunks.removeChunks(state::getFaults, faults -> state.tryEdit(state.getReduction(), faults));
    mergeCrashes();
  }

  /**
   * Moves the last fault to the earliest point whose probe shows the finding, which drops every
   * fault after the cause.
   */
  void advanceLastFault() {
    List<StepRelativeFault> faults = state.getFaults();
    if (faults.size() > 1) {
      state.tryMove(faults.subList(0, faults.size() - 1), faults.get(faults.size() - 1));
    }
  }

  /** Most findings need only the last few faults of the node that shows them. */
  private void keepLastFaults() {
    int node = Objects.requireNonNull(state.getBest().outcome().violation()).node();
    List<StepRelativeFault> own =
        state.getFaults().stream().filter(fault -> fault.node() == node).toList();
    for (int count = 0;
        count <= Math.min(own.size(), FEW_FAULT_COUNT) && count < state.getFaults().size();
        count++) {
      if (state.tryEdit(state.getReduction(), own.subList(own.size() - count, own.size()))) {
        return;
      }
    }
    if (!own.isEmpty()
        && !state.getSteps().isEmpty()
        && state.getFaults().size() > FEW_FAULT_COUNT) {
      relocateFaults(own);
    }
  }

  /**
   * Removing a fault changes all that follows, so the rest may miss the state that they need. This
   * puts a late one of {@code faults} on every voter, at random calls of its kind, and probes for
   * the last crash.
   */
  private void relocateFaults(List<StepRelativeFault> faults) {
    StepRelativeFault last = faults.get(faults.size() - 1);
    int lastCauseIndex = faults.size() - (last.isCrash() ? 2 : 1);
    StepRelativeFault crash =
        last.isCrash() ? last : last.withEffect(FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL));
    for (int attempt = 1; attempt <= RELOCATION_ATTEMPT_COUNT; attempt++) {
      // Every second attempt takes the last possible cause, every fourth the one before, and so on.
      StepRelativeFault cause =
          faults.get(Math.max(0, lastCauseIndex - Integer.numberOfTrailingZeros(attempt)));
      List<StepRelativeFault> causes = new ArrayList<>();
      for (int voter : NodeSet.toArray(state.getScenario().settings().getInitialVoters())) {
        int step =
            random.nextBoolean() ? cause.step() : random.drawElement(state.getSteps()).index();
        causes.add(cause.withPosition(voter, step, 1 + random.nextInt(3)));
      }
      if (state.tryMove(causes, crash)) {
        return;
      }
    }
  }

  /**
   * A kill leaves unsynced data that only the node's next crash loses, so neither can be removed
   * alone. This tries the effect of the second crash at the position of the first.
   */
  private void mergeCrashes() {
    for (int index = state.getFaults().size() - 1;
        index > 0;
        index = Math.min(index, state.getFaults().size()) - 1) {
      List<StepRelativeFault> faults = new ArrayList<>(state.getFaults());
      StepRelativeFault second = faults.remove(index);
      StepRelativeFault first = faults.get(index - 1);
      if (first.node() == second.node()
          && first.effect().kind() == FaultKind.PROCESS_KILL
          && second.effect().kind() == FaultKind.POWER_LOSS) {
        faults.set(index - 1, first.withEffect(second.effect()));
        state.tryEdit(state.getReduction(), faults);
      }
    }
  }

  /**
   * Returns the effects to try instead of {@code effect}, simplest first and all without peers. A
   * power loss precedes an I/O error, which would wrongly suggest a bug in error handling.
   */
  private static List<FaultEffect> listSimplerEffects(FaultEffect effect) {
    FaultEffect kill = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);
    FaultEffect powerLoss = FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL);
    FaultEffect withoutPeers = FaultEffect.create(effect.kind(), effect.loss());
    return switch (effect.kind()) {
      case POWER_LOSS -> List.of(kill, powerLoss, withoutPeers);
      case EIO, ENOSPC, SHORT_WRITE -> List.of(powerLoss, withoutPeers);
      case PROCESS_KILL, SLOW_CALL -> List.of(withoutPeers);
    };
  }

  void simplifyFaults() {
    for (int index = 0; index < state.getFaults().size(); index++) {
      StepRelativeFault fault = state.getFaults().get(index);
      for (FaultEffect effect : listSimplerEffects(fault.effect())) {
        List<StepRelativeFault> faults = new ArrayList<>(state.getFaults());
        faults.set(index, fault.withEffect(effect));
        if (effect.equals(fault.effect()) || state.tryEdit(state.getReduction(), faults)) {
          break;
        }
      }
    }
  }
}
