package io.crashpoint.triage.attribution;

import io.crashpoint.disk.Loss;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.triage.probe.BoundedReplay;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the I/O error that a violation needs, by replays that omit errors. */
final class ErrorTrials {
  private static final int MAX_KEPT_ERROR_COUNT = 3;
  private static final int MAX_TESTED_WINDOW_COUNT = 16;
  private static final int RESEEDED_RUN_COUNT = 12;

  /** A reseeded run may be full-size, or repeat a fault cycle 128 times. */
  private static final long MAX_REPLAY_WORK = 8_000_000;

  /** A replay may reach the window much later than a short violating run did. */
  private static final long EXTRA_REPLAY_WORK = 1_500_000;

  private static final int SECTOR_BYTES = 512;
  private static final FaultEffect POWER_LOSS = FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL);

  /** A crash after the site of {@code action} shows {@code symptom}, and one before it passes. */
  private record Window(NodeAction action, Symptom symptom, boolean needsPowerLoss) {}

  /** What the replay without an error says about the window that followed it. */
  enum Support {
    /**
     * The window followed before any message could shift the replay. Or the replay repeats its
     * call, which is on a file of the error's role, and has no window there.
     */
    SHOWN,
    /** The replay repeats the window's action without harm, but perhaps in another state. */
    SUSPECTED,
    /** The replay never reaches that action, so the error may only have preceded it. */
    UNTESTED
  }

  record WindowError(NodeAction error, Support support) {}

  private final LoadedTarget target;
  private final Scenario scenario;
  private final NodeHistory history;
  private final Symptom symptom;
  private final long maxWorkPerReplay;
  private long replayWork;

  /** {@code runWork} is that of the violating run. */
  ErrorTrials(
      LoadedTarget target, Scenario scenario, NodeHistory history, Symptom symptom, long runWork) {
    maxWorkPerReplay = 2 * runWork + EXTRA_REPLAY_WORK;
    this.target = target;
    this.scenario = scenario;
    this.history = history;
    this.symptom = symptom;
  }

  /**
   * Returns the first error of the violating recovery after which it needs no further one, or null
   * if the recovery also violates without any error.
   */
  @Nullable NodeAction findRecoveryError(NodeAction lastError) {
    Mask noErrors = Mask.createSkippedErrors(symptom.violation().node(), Phase.RECOVERY);
    if (isRecoveryViolated(scenario.withAddedMasks(List.of(noErrors)))) {
      return null;
    }
    List<NodeAction> errors = listErrors(symptom.violation().incarnation());
    // The recovery passes with the first passedCount errors, and violates with violatedCount.
    int passedCount = 0;
    int violatedCount = errors.size();
    while (violatedCount - passedCount > 1) {
      int keptCount = chooseKeptCount(passedCount, violatedCount);
      if (isRecoveryViolated(skipErrors(errors, keptCount))) {
        violatedCount = keptCount;
      } else {
        passedCount = keptCount;
      }
    }
    return violatedCount == errors.size() ? lastError : errors.get(violatedCount - 1);
  }

  private boolean isRecoveryViolated(Scenario replayed) {
    Violation expected = symptom.violation();
    return BoundedReplay.runScenario(
            target, replayed, BoundedReplay.computeEventLimit(history.getContext().getEventCount()))
        .map(RunOutcome::violation)
        .filter(
            actual ->
                actual.node() == expected.node()
                    && actual.incarnation() == expected.incarnation()
                    && actual.rule() == expected.rule())
        .isPresent();
  }

  /**
   * Returns the last error that the window at {@code first} may need, or null. A replay omits the
   * errors from some index on; a shifted schedule can only fail to show the window, which keeps the
   * causes apart.
   */
  @Nullable WindowError findWindowError(
      Checkpoint first, NodeAction action, Symptom firstSymptom, boolean needsPowerLoss) {
    NodeAction lastError = first.ioError();
    if (lastError == null || lastError.equals(action)) {
      return null;
    }
    Window window = new Window(action, firstSymptom, needsPowerLoss);
    if (needsPowerLoss
        && hasWindow(scenario, history, window, checkpoint -> checkpoint.ioError() == null)) {
      return null;
    }
    List<NodeAction> errors = listErrors(first.incarnation());
    // The window shows with the first shownCount errors, and not with absentCount.
    int absentCount = -1;
    int shownCount = errors.contains(lastError) ? errors.indexOf(lastError) + 1 : 0;
    NodeAction error = lastError;
    NodeHistory control = null;
    while (shownCount - absentCount > 1) {
      int keptCount = chooseKeptCount(absentCount, shownCount);
      NodeAction kept = keptCount == 0 ? null : errors.get(keptCount - 1);
      Scenario replayed = skipErrors(errors, keptCount);
      NodeHistory replay =
          recordHistories(replayed, IntStream.of(symptom.violation().node()), symptom.violation())
              .get(0);
      if (!hasWindow(
          replayed,
          replay,
          window,
          checkpoint ->
              checkpoint.incarnation() >= first.incarnation() && hasLastError(checkpoint, kept))) {
        absentCount = keptCount;
        control = replay;
      } else if (kept == null) {
        return null;
      } else {
        shownCount = keptCount;
        error = kept;
      }
    }
    if (!hasSentSince(error, action)) {
      return new WindowError(error, Support.SHOWN);
    }
    boolean hasControl =
        control != null
            && hasPassingAction(skipErrors(errors, absentCount), control, error, window);
    if (action.getCall() != null
        && !(hasControl && action.hasFileOf(error))
        && hasWindowWithoutErrors(window)) {
      return null;
    }
    if (!hasControl) {
      return new WindowError(error, Support.UNTESTED);
    }
    return new WindowError(
        error, action.getRole().equals(error.getRole()) ? Support.SHOWN : Support.SUSPECTED);
  }

  private static int chooseKeptCount(int absentCount, int shownCount) {
    return absentCount < MAX_KEPT_ERROR_COUNT ? absentCount + 1 : (absentCount + shownCount) / 2;
  }

  /**
   * Returns whether {@code control}, which omits {@code error}, repeats the action of {@code
   * window}, and recovers from a crash after it.
   */
  private boolean hasPassingAction(
      Scenario replayed, NodeHistory control, NodeAction error, Window window) {
    CrashTrials trials = new CrashTrials(target, replayed, control, symptom);
    return control.listCheckpoints().stream()
        .filter(
            checkpoint ->
                checkpoint.action() != null
                    && checkpoint.action().getEventIndex() >= error.getEventIndex()
                    && checkpoint.action().isRepetitionOf(window.action()))
        .limit(MAX_TESTED_WINDOW_COUNT)
        .anyMatch(
            checkpoint ->
                window.needsPowerLoss()
                    ? trials.findPowerLossSymptom(checkpoint, POWER_LOSS) == null
                    : !trials.isViolated(checkpoint, CrashTrials.KILL));
  }

  private boolean hasSentSince(NodeAction error, NodeAction action) {
    return history
        .streamActions()
        .anyMatch(
            other ->
                other.isSending()
                    && other.getEventIndex() > error.getEventIndex()
                    && other.getEventIndex() < action.getEventIndex());
  }

  private boolean hasWindowWithoutErrors(Window window) {
    int nodeCount = scenario.settings().getNodeCount();
    Scenario errorFree =
        scenario.withAddedMasks(
            IntStream.range(0, nodeCount)
                .boxed()
                .flatMap(
                    node ->
                        Stream.of(Phase.values())
                            .map(phase -> Mask.createSkippedErrors(node, phase)))
                .toList());
    return IntStream.range(0, RESEEDED_RUN_COUNT)
        .takeWhile(index -> replayWork < MAX_REPLAY_WORK)
        .anyMatch(
            index -> {
              Scenario replayed =
                  errorFree.withSeedAndFaults(scenario.seed() + index, scenario.faults());
              IntStream nodes = IntStream.of(symptom.violation().node(), index % nodeCount);
              return recordHistories(replayed, nodes.distinct(), null).stream()
                  .anyMatch(
                      control ->
                          hasWindow(
                              replayed,
                              control,
                              window,
                              checkpoint -> checkpoint.ioError() == null));
            });
  }

  private static boolean hasLastError(Checkpoint checkpoint, @Nullable NodeAction expected) {
    NodeAction actual = checkpoint.ioError();
    return expected == null
        ? actual == null
        : actual != null && actual.getAddress().equals(expected.getAddress());
  }

  /**
   * Records {@code nodes} up to the event of {@code end}, or for null up to any violation. A replay
   * that goes on into a stall is cut off, and its checkpoints so far are tested.
   */
  private List<NodeHistory> recordHistories(
      Scenario replayed, IntStream nodes, @Nullable Violation end) {
    List<NodeHistory> controls =
        nodes
            .mapToObj(
                node -> new NodeHistory(target, replayed, node, new ViolationContext(target, end)))
            .toList();
    long work = HistoryReplay.recordHistories(target, replayed, controls, maxWorkPerReplay);
    replayWork += controls.size() * work;
    return controls;
  }

  private boolean hasWindow(
      Scenario replayed, NodeHistory control, Window window, Predicate<Checkpoint> isEligible) {
    CrashTrials trials = new CrashTrials(target, replayed, control, symptom);
    List<Checkpoint> checkpoints = control.listCheckpoints();
    return IntStream.range(1, checkpoints.size())
        .filter(
            index -> {
              NodeAction action = checkpoints.get(index).action();
              return action != null
                  && action.hasSiteOf(window.action())
                  && isEligible.test(checkpoints.get(index));
            })
        .boxed()
        // Only a write that spans sectors can be torn.
        .sorted(
            Comparator.comparingLong(
                index ->
                    window.needsPowerLoss() ? -countSectorBoundaries(checkpoints.get(index)) : 0))
        .limit(MAX_TESTED_WINDOW_COUNT)
        .anyMatch(
            index ->
                opensWindow(trials, checkpoints.get(index - 1), checkpoints.get(index), window));
  }

  private static long countSectorBoundaries(Checkpoint checkpoint) {
    StorageCall call = Objects.requireNonNull(checkpoint.action()).getCall();
    return call == null
        ? 0
        : (call.offset() + call.length() - 1) / SECTOR_BYTES - call.offset() / SECTOR_BYTES;
  }

  private static boolean opensWindow(
      CrashTrials trials, Checkpoint previous, Checkpoint checkpoint, Window window) {
    if (window.needsPowerLoss()) {
      return trials.findPowerLoss(checkpoint, POWER_LOSS, window.symptom()).isPresent()
          && trials.findPowerLossSymptom(previous, POWER_LOSS) == null;
    }
    Symptom actual = trials.findSymptom(checkpoint, CrashTrials.KILL, List.of());
    return actual != null
        && actual.formatKey().equals(window.symptom().formatKey())
        && !trials.isViolated(previous, CrashTrials.KILL);
  }

  private List<NodeAction> listErrors(int incarnation) {
    return history.getFailedCalls().stream()
        .filter(call -> call.getAddress().incarnation() == incarnation)
        .toList();
  }

  private Scenario skipErrors(List<NodeAction> errors, int keptCount) {
    return scenario.withAddedMasks(
        errors.stream()
            .skip(keptCount)
            .map(error -> Mask.createSkippedFault(error.getAddress()))
            .toList());
  }
}
