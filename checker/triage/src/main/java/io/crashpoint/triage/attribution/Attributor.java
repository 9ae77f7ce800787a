package io.crashpoint.triage.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.ReplayMismatchException;
import io.crashpoint.triage.probe.BoundedReplay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the causes of one violation. It replays the run, and then changes the node's last crash: it
 * keeps one lost effect at a time, and moves the crash back until the recovery passes. The control
 * is the same trial without a change, which must show a violation.
 */
public final class Attributor {
  /** Further back, the bisection spans incarnations. */
  private static final int LINEAR_INCARNATION_COUNT = 4;

  /** The events after a crash within which the uncrashed node must show the same defect. */
  private static final int MAX_EVENT_DISTANCE = 500;

  private final LoadedTarget target;
  private final Scenario scenario;
  private final NodeHistory history;
  private final RunOutcome outcome;
  private final Symptom symptom;
  private final List<Checkpoint> checkpoints;
  private final CrashTrials trials;
  private final WindowSearch windows;
  private final ErrorTrials errorTrials;
  private final Set<Mask> masks = new LinkedHashSet<>();
  private final List<KillWindow> killWindows = new ArrayList<>();

  /** False once the trials could not tell the cause from another one. */
  private boolean proven = true;

  /** {@code history} has recorded the run of {@code outcome} up to {@code violation}. */
  private Attributor(
      LoadedTarget target,
      Scenario scenario,
      Violation violation,
      NodeHistory history,
      RunOutcome outcome) {
    this.target = target;
    this.scenario = scenario;
    this.history = history;
    this.outcome = outcome;
    symptom = createSymptom(violation, history.getContext(), outcome);
    checkpoints = history.listCheckpoints();
    trials = new CrashTrials(target, scenario, history, symptom);
    windows = new WindowSearch(checkpoints, trials);
    errorTrials =
        new ErrorTrials(target, scenario, history, symptom, outcome.statistics().getWork());
  }

  private static Symptom createSymptom(
      Violation violation, ViolationContext context, RunOutcome outcome) {
    return new Symptom(
        violation,
        context.endsAt(outcome.violation()) ? outcome.failureSite() : context.getFailureSite());
  }

  /** Replays {@code scenario}, and records the node of {@code violation} up to that event. */
  private static Attributor replayRun(LoadedTarget target, Scenario scenario, Violation violation) {
    NodeHistory history =
        new NodeHistory(
            target, scenario, violation.node(), new ViolationContext(target, violation));
    return new Attributor(
        target, scenario, violation, history, Simulation.runScenario(target, scenario, history));
  }

  /**
   * Returns the distinct causes of the violation in {@code outcome}: at least one, and several if
   * the run fails until all of them are repaired.
   *
   * @throws IllegalStateException if {@code scenario} does not replay to {@code outcome}
   */
  public static List<Cause> findCauses(LoadedTarget target, Scenario scenario, RunOutcome outcome) {
    return findCauses(target, scenario, outcome, null);
  }

  /** Uses {@code recording}, made in the run of {@code outcome}, instead of a replay if it can. */
  public static List<Cause> findCauses(
      LoadedTarget target,
      Scenario scenario,
      RunOutcome outcome,
      @Nullable RunRecording recording) {
    return findCauses(target, scenario, outcome, recording, window -> {});
  }

  /** Also passes each window that it has attributed to {@code windowListener}. */
  public static List<Cause> findCauses(
      LoadedTarget target,
      Scenario scenario,
      RunOutcome outcome,
      @Nullable RunRecording recording,
      Consumer<KillWindow> windowListener) {
    List<Cause> causes = attributeViolation(target, scenario, outcome, recording, windowListener);
    return UpgradeTrial.markCauses(target, scenario, outcome, causes);
  }

  static List<Cause> attributeViolation(
      LoadedTarget target,
      Scenario scenario,
      RunOutcome outcome,
      @Nullable RunRecording recording,
      Consumer<KillWindow> windowListener) {
    Violation violation = Objects.requireNonNull(outcome.violation());
    if (violation.rule() == Rule.NOT_LINEARIZABLE) {
      return List.of(
          CauseBuilder.createAnomaly(
              new Symptom(violation, Simulation.diagnoseAnomaly(target, scenario))));
    }
    if (violation.rule() == Rule.NO_PROGRESS
        && !outcome.failureSite().isEmpty()
        && !outcome.statistics().hasFailedRecovery()) {
      // A stall is the costliest kind of run, and a replay would add nothing to its mechanism.
      return List.of(
          CauseBuilder.createStall(
              new Symptom(violation, outcome.failureSite()),
              NodeAction.listLibraryFrames(target, outcome.failureStack()),
              outcome.statistics().getEventCount() - 1));
    }
    ViolationContext context = recording == null ? null : recording.findContext(violation);
    if (context == null
        ? violation.rule() == Rule.RESOURCE_LEAK
        : context.lacksHistoryChange() && !context.isViolatedInRecovery()) {
      // No crash repairs a leak, and the checkpoints of its many files would take minutes.
      context = new ViolationContext(target, violation);
      ReplayMismatchException.checkReplay(
          outcome, Simulation.runScenario(target, scenario, context));
    }
    if (context != null
        && !context.isViolatedInRecovery()
        && !violation.cause().equals("stalled")) {
      return List.of(
          CauseBuilder.createProtocolCause(
              context, createSymptom(violation, context, outcome), List.of()));
    }
    NodeHistory recorded = recording == null ? null : recording.findHistory(violation);
    Attributor attributor =
        recorded == null
            ? replayRun(target, scenario, violation)
            : new Attributor(target, scenario, violation, recorded, outcome);
    ReplayMismatchException.checkReplay(outcome, attributor.outcome);
    Optional<Violation> restartFailure = attributor.history.getRestartFailures().findFailure();
    if (violation.cause().equals("stalled") && restartFailure.isPresent()) {
      attributor = replayRun(target, scenario, restartFailure.get());
    }
    List<Cause> causes = attributor.explainViolation();
    attributor.killWindows.forEach(windowListener);
    Set<String> ids = new HashSet<>();
    return causes.stream().filter(cause -> ids.add(cause.id())).toList();
  }

  /** Returns the cause of {@code outcome} that has the id {@code findingId}. */
  public static Optional<Cause> findCause(
      LoadedTarget target, Scenario scenario, RunOutcome outcome, String findingId) {
    return outcome.violation() == null
        ? Optional.empty()
        : findCauses(target, scenario, outcome).stream()
            .filter(cause -> cause.id().equals(findingId))
            .findFirst();
  }

  /** Runs {@code scenario}, and returns whether {@link #findCause} finds a cause. */
  public static boolean showsCause(LoadedTarget target, Scenario scenario, String findingId) {
    RunRecording recording = new RunRecording(target);
    RunOutcome outcome = Simulation.runScenario(target, scenario, recording.getListener());
    return outcome.violation() != null
        && findCauses(target, scenario, outcome, recording).stream()
            .anyMatch(cause -> cause.id().equals(findingId));
  }

  private List<Cause> explainViolation() {
    int crashIndex = findCrashBefore(checkpoints.size());
    if (history.getContext().isViolatedInRecovery() && crashIndex >= 0) {
      if (trials.isViolated(checkpoints.get(crashIndex), getCrash(crashIndex))) {
        return explainCrash(crashIndex, getCrash(crashIndex));
      }
      int lastIndex = checkpoints.size() - 1;
      if (lastIndex > crashIndex
          && trials.isViolated(checkpoints.get(lastIndex), CrashTrials.KILL)) {
        // The recovery has itself damaged the disk.
        return explainWindow(lastIndex);
      }
      NodeAction ioError = history.getIoError();
      NodeAction causalError = ioError == null ? null : errorTrials.findRecoveryError(ioError);
      if (causalError != null) {
        masks.add(Mask.createSkippedFileFaults(causalError.getAddress()));
        return List.of(createBuilder().createRecoveryError(causalError));
      }
    }
    return List.of(CauseBuilder.createProtocolCause(history.getContext(), symptom, masks));
  }

  private List<Cause> explainCrash(int crashIndex, FaultEffect crash) {
    Checkpoint checkpoint = checkpoints.get(crashIndex);
    List<LostEffect> kept = new ArrayList<>(trials.listLostEffects(checkpoint, crash));
    if (kept.isEmpty()) {
      return explainWindow(crashIndex);
    }
    Symptom losslessSymptom = trials.findSymptom(checkpoint, crash, kept);
    if (losslessSymptom != null) {
      return explainLossInWindow(crashIndex, crash, losslessSymptom);
    }
    // The newest effect is dropped first: keeping it also keeps earlier ones, or makes up for them,
    // as a snapshot does for lost entries.
    // The origins know only the last file of each path, so the writes of replaced ones stay first.
    Map<String, LostEffect> lastWritesByPath = new HashMap<>();
    kept.stream()
        .filter(effect -> effect.operation() == null)
        .forEach(effect -> lastWritesByPath.put(effect.path(), effect));
    kept.sort(
        Comparator.comparingLong(
            effect ->
                Optional.ofNullable(history.getOrigins().findOrigin(checkpoint, effect))
                    .filter(
                        origin ->
                            effect.operation() != null
                                || effect.equals(lastWritesByPath.get(effect.path())))
                    .map(NodeAction::getEventIndex)
                    .orElse(-1L)));
    // An effect whose loss only hides the symptom stays in the trials, but is no cause.
    boolean isDecidable = !trials.isUndecided(checkpoint, crash, kept);
    List<LostEffect> causal = new ArrayList<>();
    for (int index = kept.size() - 1; index >= 0; index--) {
      LostEffect effect = kept.remove(index);
      if (trials.findSymptom(checkpoint, crash, kept) != null) {
        kept.add(index, effect);
        causal.add(0, effect);
      } else if (isDecidable && trials.isUndecided(checkpoint, crash, kept)) {
        kept.add(index, effect);
      }
    }
    proven &= isDecidable && !causal.isEmpty();
    if (!causal.isEmpty()) {
      kept.retainAll(causal);
    }
    kept.forEach(effect -> masks.add(Mask.createSyncedFiles(trials.getRole(effect))));
    Set<String> sites = new HashSet<>();
    List<Cause> causes = new ArrayList<>();
    for (LostEffect effect : kept) {
      NodeAction origin = history.getOrigins().findOrigin(checkpoint, effect);
      if (sites.add(origin == null ? "" : origin.formatKey())) {
        causes.addAll(explainLoss(crashIndex, crash, effect, origin));
      }
    }
    return causes;
  }

  /**
   * Explains a crash that also fails without its loss. If the loss gives another symptom, which a
   * power loss before the window gives too, the window is another bug.
   */
  private List<Cause> explainLossInWindow(
      int crashIndex, FaultEffect crash, Symptom losslessSymptom) {
    Symptom actual = trials.findSymptom(checkpoints.get(crashIndex), crash, List.of());
    if (actual != null && !actual.formatKey().equals(losslessSymptom.formatKey())) {
      int first = findCrashBefore(crashIndex) + 1;
      int start =
          windows.findWindowStart(
              first, crashIndex, checkpoint -> trials.isViolated(checkpoint, CrashTrials.KILL));
      Optional<FaultEffect> powerLoss =
          start > first
              ? trials.findPowerLoss(checkpoints.get(start - 1), crash, actual)
              : Optional.empty();
      if (powerLoss.isPresent()) {
        return explainCrash(start - 1, powerLoss.get());
      }
    }
    return explainWindow(crashIndex);
  }

  /** Tells a missing sync from a loss that no sync can prevent. */
  private List<Cause> explainLoss(
      int crashIndex, FaultEffect crash, LostEffect effect, @Nullable NodeAction origin) {
    int originIndex = findAction(origin);
    int start =
        windows.findWindowStart(
            Math.max(0, originIndex),
            crashIndex,
            checkpoint -> trials.findPowerLossSymptom(checkpoint, crash) != null);
    Checkpoint first = checkpoints.get(start);
    if (effect.operation() == null
        && start > originIndex
        && hasSameSymptomAfterKill(first, crashIndex, crash)) {
      // A kept write also keeps directory operations, and one of those closes this window.
      return explainWindow(start);
    }
    if (origin != null && start == originIndex && start > 0) {
      Checkpoint previous = checkpoints.get(start - 1);
      if (trials.isViolated(previous, CrashTrials.KILL)) {
        // The call closes a window, which its loss reopens.
        return explainWindow(start - 1);
      }
      Symptom firstSymptom = trials.findPowerLossSymptom(first, crash);
      if (firstSymptom != null && trials.findPowerLossSymptom(previous, crash) == null) {
        // The loss of an earlier effect may be what fails here, as when two deletions are
        // reordered.
        return start < crashIndex && effect.operation() != null
            ? explainCrash(start, trials.findPowerLoss(first, crash, firstSymptom).orElseThrow())
            : explainWindowStart(start, origin, firstSymptom);
      }
    }
    return List.of(
        createBuilder()
            .createMissingSync(
                effect,
                origin == null ? trials.getRole(effect) : origin.getRole(),
                origin,
                start > originIndex ? first.action() : null,
                originIndex >= 0
                    && first.incarnation() != checkpoints.get(originIndex).incarnation()));
  }

  /** Returns whether a kill at {@code checkpoint} has the symptom of {@code crash}. */
  private boolean hasSameSymptomAfterKill(
      Checkpoint checkpoint, int crashIndex, FaultEffect crash) {
    Symptom killed = trials.findSymptom(checkpoint, CrashTrials.KILL, List.of());
    Symptom actual = trials.findSymptom(checkpoints.get(crashIndex), crash, List.of());
    return killed != null && actual != null && killed.formatKey().equals(actual.formatKey());
  }

  /** Explains a violation at {@code endIndex} that needs no loss of unsynced data. */
  private List<Cause> explainWindow(int endIndex) {
    int start;
    int crashIndex = endIndex;
    int incarnationCount = 0;
    do {
      int last = crashIndex;
      // A node that cannot restart passes the window on through thousands of incarnations.
      int first = ++incarnationCount > LINEAR_INCARNATION_COUNT ? 0 : findCrashBefore(last) + 1;
      start = windows.findKillWindowStart(first, last);
      crashIndex = findCrashBefore(start);
    } while (start == crashIndex + 1
        && crashIndex >= 0
        && trials.isViolated(checkpoints.get(crashIndex), CrashTrials.KILL));
    if (start == crashIndex + 1
        && crashIndex >= 0
        && trials.isViolated(checkpoints.get(crashIndex), getCrash(crashIndex))) {
      return explainCrash(crashIndex, getCrash(crashIndex));
    }
    Checkpoint first = checkpoints.get(start);
    NodeAction action = first.action();
    Symptom firstSymptom = trials.findSymptom(first, CrashTrials.KILL, List.of());
    if (start == 0
        || action == null
        || firstSymptom == null
        || isOpenedByRequest(start, firstSymptom)) {
      return List.of(CauseBuilder.createProtocolCause(history.getContext(), symptom, masks));
    }
    killWindows.add(windows.createKillWindow(start, endIndex, history.getCrashedCall()));
    if (masks.isEmpty()) {
      // An error stops the node inside a window, as a crash does.
      Stream.concat(
              Stream.ofNullable(history.getCrashedCall()),
              Stream.ofNullable(checkpoints.get(endIndex).ioError()).map(NodeAction::getAddress))
          .forEach(address -> masks.add(Mask.createSkippedFileFaults(address)));
    }
    StorageCall call = action.getCall();
    if (call != null
        && action.equals(first.ioError())
        && action.isCall(CallKind.SYNC, CallKind.DATA_SYNC)) {
      // A failed sync discards writes as a power loss does, but may leave a disk that none can.
      FaultEffect powerLoss = FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL);
      if (trials.findPowerLossSymptom(checkpoints.get(start - 1), powerLoss) == null) {
        return List.of(createBuilder().createWindow(first, action, firstSymptom, false));
      }
      return explainLoss(
          start - 1,
          powerLoss,
          new LostEffect(null, call.path(), 0),
          first.firstWrites().get(call.path()));
    }
    return explainWindowStart(start, action, firstSymptom);
  }

  /**
   * Returns whether a host's completion of a creation or a deletion opens the window at {@code
   * start}. It has no checkpoint, and the next action is unrelated. After an I/O error, the error
   * names the cause.
   */
  private boolean isOpenedByRequest(int start, Symptom firstSymptom) {
    Rule rule = firstSymptom.violation().rule();
    Checkpoint first = checkpoints.get(start);
    return (rule == Rule.GROUP_LOST || rule == Rule.GROUP_RETURNED)
        && first.ioError() == null
        && trials.isViolated(checkpoints.get(start - 1).withReplicasOf(first), CrashTrials.KILL);
  }

  /** Tests whether the window that {@code action} opens needs its crash, and an earlier error. */
  private List<Cause> explainWindowStart(int start, NodeAction action, Symptom firstSymptom) {
    Checkpoint first = checkpoints.get(start);
    int node = symptom.violation().node();
    Mask noCrash = Mask.createSkippedRestarts(node, first.incarnation());
    if (!scenario.masks().contains(noCrash) && mayHaveWrongSnapshot(start, firstSymptom)) {
      // The node may have been about to report the wrong snapshot that its recovery found.
      Scenario uncrashed = scenario.withAddedMasks(List.of(noCrash));
      RunOutcome result =
          BoundedReplay.runScenario(target, uncrashed, action.getEventIndex() + MAX_EVENT_DISTANCE)
              .orElse(null);
      Violation violation = result == null ? null : result.violation();
      if (result != null
          && violation != null
          && new Symptom(violation, "").isWrongSnapshot()
          && violation.node() == node
          && violation.incarnation() == first.incarnation()
          && result.traceDigest() != outcome.traceDigest()) {
        return attributeViolation(target, uncrashed, result, null, window -> {});
      }
    }
    Optional<NodeAction> failedSync = trials.findDiscardingSync(first);
    if (failedSync.isPresent()) {
      return List.of(
          createBuilder().createFailedSync(failedSync.get(), first, action, firstSymptom));
    }
    boolean needsPowerLoss = !trials.isViolated(first, CrashTrials.KILL);
    ErrorTrials.WindowError found =
        errorTrials.findWindowError(first, action, firstSymptom, needsPowerLoss);
    if (found == null || found.support() == ErrorTrials.Support.UNTESTED) {
      Cause window = createBuilder().createWindow(first, action, firstSymptom, needsPowerLoss);
      return List.of(found == null ? window : createBuilder().markUntestedError(window));
    }
    proven &= found.support() == ErrorTrials.Support.SHOWN;
    return List.of(createBuilder().createErrorWindow(found.error(), action, firstSymptom));
  }

  /** A window that opens without a change of the recovered snapshot has another cause. */
  private boolean mayHaveWrongSnapshot(int start, Symptom firstSymptom) {
    return firstSymptom.isWrongSnapshot()
        || (firstSymptom.isWrongContent()
            && !trials.haveSameSnapshot(checkpoints.get(start - 1), checkpoints.get(start)));
  }

  private int findAction(@Nullable NodeAction action) {
    return IntStream.range(0, checkpoints.size())
        .filter(index -> action != null && action.equals(checkpoints.get(index).action()))
        .findFirst()
        .orElse(-1);
  }

  private int findCrashBefore(int endIndex) {
    int index = endIndex - 1;
    while (index >= 0 && checkpoints.get(index).crash() == null) {
      index--;
    }
    return index;
  }

  private FaultEffect getCrash(int index) {
    return Objects.requireNonNull(checkpoints.get(index).crash());
  }

  private CauseBuilder createBuilder() {
    return new CauseBuilder(history, symptom, masks, proven);
  }
}
