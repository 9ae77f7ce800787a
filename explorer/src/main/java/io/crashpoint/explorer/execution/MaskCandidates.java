package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Observes one run, and lists the masks that may take it past its violation. */
final class MaskCandidates implements RunListener {
  private static final class NodeState {
    /** The latest incarnation whose recovery passed; before that, the first. */
    int recoveredIncarnation = 1;

    /** The call at which {@code recoveredIncarnation} crashed. */
    @Nullable CallAddress crashedCall;

    @Nullable CallAddress lastCall;
    @Nullable CallAddress lastFailedCall;
    boolean recovering;
    boolean recoveryReported;
  }

  private final List<NodeState> nodes;
  private long lastEventMicros;

  MaskCandidates(int nodeCount) {
    nodes = Stream.generate(NodeState::new).limit(nodeCount).toList();
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    nodes.get(point.address().node()).lastCall = point.address();
  }

  @Override
  public void onFault(InjectedFault fault) {
    NodeState state = nodes.get(fault.node());
    CallAddress address = fault.address();
    if (address != null
        && fault.effect().kind().isCrash()
        && address.incarnation() == state.recoveredIncarnation) {
      state.crashedCall = address;
    }
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    lastEventMicros = timeMicros;
    NodeState state = nodes.get(node);
    // A run halts at its violation, so any further event shows that the recovery passed.
    if (state.recoveryReported) {
      state.recovering = false;
      state.recoveredIncarnation = incarnation;
      state.crashedCall = null;
    }
    state.recoveryReported = event instanceof Event.Recovered;
    state.recovering |= event instanceof Event.Started;
    if (event instanceof Event.StorageCalled call && call.failed()) {
      state.lastFailedCall = state.lastCall;
    }
  }

  /**
   * Returns the masks for the violation of {@code outcome}, the most specific first.
   *
   * @param recurring whether masks for single storage calls have already failed to avoid it
   */
  List<Mask> listMasks(RunOutcome outcome, List<Cause> causes, boolean recurring) {
    Violation violation = Objects.requireNonNull(outcome.violation());
    if (violation.rule() == Rule.NODE_FAILED) {
      return List.of(Mask.createAllowedFailure(outcome.failureSite()));
    }
    if (violation.rule() == Rule.NO_PROGRESS || violation.rule() == Rule.RESOURCE_LEAK) {
      return List.of(); // These are detected long after their cause.
    }
    int node = violation.node();
    NodeState state = nodes.get(node);
    List<Mask> masks = new ArrayList<>();
    causes.stream()
        .map(Cause::unsyncedRole)
        .filter(role -> !role.isEmpty())
        .forEach(role -> masks.add(Mask.createSyncedFiles(role)));
    List<Mask> skippedErrors =
        Stream.ofNullable(state.lastFailedCall)
            .map(call -> Mask.createSkippedErrors(node, call.phase()))
            .toList();
    if (causes.stream().anyMatch(Cause::needsIoError)) {
      masks.addAll(skippedErrors);
    }
    if (!state.recovering) {
      masks.add(Mask.createKill(node, lastEventMicros));
      return masks;
    }
    if (state.crashedCall != null && !recurring) {
      masks.add(Mask.createSkippedFault(state.crashedCall));
    }
    masks.add(Mask.createSkippedRestarts(node, state.recoveredIncarnation));
    // The incarnation may have stopped on an error.
    masks.addAll(skippedErrors);
    return masks;
  }
}
