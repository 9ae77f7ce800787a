package io.crashpoint.explorer;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.simulator.config.CampaignConfig;
import io.crashpoint.simulator.config.Option;
import io.crashpoint.simulator.config.Profile;
import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.engine.InjectedFault;
import io.crashpoint.simulator.loading.LoadedTarget;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.RandomStream;
import io.crashpoint.simulator.scenario.Scenario;
import io.crashpoint.simulator.scenario.Setting;
import io.crashpoint.target.Capability;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects crash points by recovered state. After the run it spends a probe budget on the captured
 * contexts, coarsest novelty first. One skipped point is probed as an audit.
 */
final class GuidedSurvey extends Survey {
  /** Snapshot bytes that the probes of one run may load. */
  private static final long PROBE_BYTE_BUDGET = 40_000_000;

  /** Snapshots above this size make an audit, or any fault beyond one guided crash, too costly. */
  private static final long SMALL_SNAPSHOT_BYTES = 1 << 20;

  /**
   * Spreads chosen faults over a run's episodes; a burst of them stops all progress, and is hard to
   * shrink.
   */
  private static final int MAX_STEP_FAULT_COUNT = 2;

  private static final int FIXED_SCENARIO_PROBE_FACTOR = 64;

  private final DiskModel model;
  private final RandomStream random;
  private final KnownKeys contextKeys;
  private final ProbeEvaluator evaluator;
  private final @Nullable ContextFilter filter;
  private final ErrorTracker errorTracker;
  private final @Nullable IoErrorSurvey errorSurvey;
  private final FaultChooser chooser;
  private final long probeCount;
  private final long maxRecoveryCount;
  private final long sampleSize;
  private final List<Candidate> uniformSample = new ArrayList<>();
  private final int lastStepIndex;
  private long skippedCount;
  private int faultStepIndex;
  private int stepFaultCount;

  GuidedSurvey(
      LoadedTarget target,
      CampaignConfig config,
      RunTask task,
      Scenario scenario,
      LongPredicate knownBefore) {
    model = scenario.settings().getDiskModel();
    random = new RandomStream(scenario.seed(), "survey", task.runId());
    lastStepIndex = scenario.steps().size() - 1;
    contextKeys = new KnownKeys(knownBefore);
    errorTracker = new ErrorTracker(contextKeys);
    long snapshotBytes = scenario.settings().getLong(Setting.SNAPSHOT_BYTES);
    boolean small = snapshotBytes <= SMALL_SNAPSHOT_BYTES;
    Profile profile = config.profiles().get(task.schedule().profileIndex());
    // A fixed scenario has one run without faults, and what follows a crash depends on its node and
    // step.
    boolean positional = profile.scenarioSeed() != null && task.schedule().faults().isEmpty();
    probeCount = config.getLong(Option.PROBES) * (positional ? FIXED_SCENARIO_PROBE_FACTOR : 1);
    maxRecoveryCount = Math.max(1, PROBE_BYTE_BUDGET / (snapshotBytes + 1));
    // Repeated damage to synced bytes can legally stop a whole cluster.
    boolean manyCrashes = small && model != DiskModel.CORRUPT;
    evaluator =
        new ProbeEvaluator(
            new Prober(target, scenario, config.isEnabled(Option.EXACT_SKIPS)),
            model,
            contextKeys,
            new KnownKeys(knownBefore),
            config.isEnabled(Option.SIGNATURE),
            positional,
            manyCrashes && config.isEnabled(Option.SECOND_CRASHES) ? 2 * probeCount : 0);
    boolean contexts = config.isEnabled(Option.CONTEXTS);
    filter =
        contexts
            ? new ContextFilter(
                task, knownBefore, 2L * model.ordinal() + (small ? 0 : 1), positional)
            : null;
    sampleSize = Math.min(probeCount, contexts ? (small ? 1 : 0) : maxRecoveryCount);
    boolean errorsEnabled =
        small
            && (profile.choices().containsKey(Setting.IO_ERRORS)
                ? isEnabled(profile, Setting.IO_ERRORS)
                : target.getTarget().getCapabilities().contains(Capability.IO_ERROR_HANDLING));
    boolean moreFaultsAllowed = task.schedule().faults().size() < config.getInt(Option.MAX_FAULTS);
    errorSurvey =
        errorsEnabled && moreFaultsAllowed
            ? new IoErrorSurvey(errorTracker, evaluator::addDiscovery, random)
            : null;
    // A script's own run has only the script's faults, so its guided runs take the chosen ones.
    boolean generated = profile.steps() == null && profile.scenarioSeed() == null;
    boolean choosing =
        config.isEnabled(Option.CHOSEN_FAULTS)
            && (generated
                ? task.schedule().faults().isEmpty()
                : !task.schedule().branches().isEmpty() && moreFaultsAllowed);
    List<FaultChooser> choosers = new ArrayList<>(List.of(FaultChooser.NONE));
    if (errorsEnabled) {
      choosers.add(new ErrorChooser(contextKeys, errorTracker, random));
    }
    if (manyCrashes && isEnabled(profile, Setting.CRASHES)) {
      choosers.add(new CrashChooser(model, random));
    }
    if (small && isEnabled(profile, Setting.SLOW_CALLS)) {
      choosers.add(
          new SlowCallChooser(scenario.settings().getLong(Setting.ELECTION_TIMEOUT), random));
    }
    chooser = choosing ? random.drawElement(choosers) : FaultChooser.NONE;
  }

  /** Returns whether {@code profile} permits the faults that {@code faultCount} counts. */
  private static boolean isEnabled(Profile profile, Setting faultCount) {
    return !profile.choices().containsKey(faultCount)
        || Collections.max(profile.getChoices(faultCount)) > 0;
  }

  @Override
  void surveyPoint(CrashPoint point) {
    if (model == DiskModel.CORRUPT && point.validator().getSavedIndex() == 0) {
      return; // A real crash here damages nothing, so a probe would disagree with it.
    }
    if (errorSurvey != null && getChosenFaults().isEmpty()) {
      errorSurvey.proposeErrors(point, getStepIndex());
    }
    // A crash before a read leaves the disk of the crash before the next mutation, with no more
    // promises.
    if (point.address().call().isMutation()) {
      ErrorTracker.InjectedError error = errorTracker.countCall(point.address());
      if (filter == null || !filter.capturePoint(point, this, error)) {
        sampleUniformly(point);
      }
    }
  }

  @Override
  @Nullable FaultEffect selectFault(CrashPoint point) {
    stepFaultCount = getStepIndex() == faultStepIndex ? stepFaultCount : 0;
    faultStepIndex = getStepIndex();
    // An empty log shows little, and the last step is the one without faults.
    if (stepFaultCount == MAX_STEP_FAULT_COUNT
        || faultStepIndex == lastStepIndex
        || !point.address().isJdkIndependent()
        || point.validator().getSavedIndex() == 0) {
      return null;
    }
    FaultEffect effect = chooser.chooseFault(point);
    stepFaultCount += effect == null ? 0 : 1;
    return effect;
  }

  @Override
  public void onFault(InjectedFault fault) {
    super.onFault(fault);
    errorTracker.noteFault(fault);
  }

  /** Reservoir sampling of the points that the context filter skips. */
  private void sampleUniformly(CrashPoint point) {
    long slot = random.nextLong(++skippedCount);
    if (uniformSample.size() < sampleSize) {
      uniformSample.add(captureCandidate(point));
    } else if (slot < sampleSize) {
      uniformSample.set((int) slot, captureCandidate(point));
    }
  }

  @Override
  Report finishSurvey() {
    List<ContextFilter.Context> contexts = filter == null ? List.of() : filter.listContexts(random);
    for (ContextLevel level : ContextLevel.values()) {
      long limit =
          Math.min(
              maxRecoveryCount, evaluator.getFirstRecoveryCount() + level.getBudget(probeCount));
      // One new violation is enough for a run; further probes would only delay its report.
      for (int index = 0;
          index < contexts.size()
              && evaluator.getFirstRecoveryCount() < limit
              && evaluator.getSuspect() == null;
          index++) {
        probeContext(contexts.get(index), level);
      }
    }
    long auditDifferenceCount = 0;
    for (Candidate candidate : uniformSample) {
      auditDifferenceCount +=
          evaluator.probeCrash(candidate, random.drawElement(listCrashes(candidate.disk(), model)))
              ? 1
              : 0;
    }
    return new Report(
        evaluator
            .getCounts()
            .add(new CrashPointCounts(0, 0, 0, 0, uniformSample.size(), auditDifferenceCount)),
        contextKeys.listAddedKeys(),
        evaluator.getDiscoveries(),
        evaluator.getSuspect(),
        null);
  }

  /** Probes {@code context} if it is new at {@code level}. */
  private void probeContext(ContextFilter.Context context, ContextLevel level) {
    if (contextKeys.contains(context.keys()[level.ordinal()])) {
      return;
    }
    List<FaultEffect> effects = level.selectCrashes(listCrashes(context.candidate().disk(), model));
    int first = random.nextInt(effects.size());
    for (int index = 0;
        index < effects.size() && evaluator.getFirstRecoveryCount() < maxRecoveryCount;
        index++) {
      evaluator.probeCrash(context.candidate(), effects.get((first + index) % effects.size()));
    }
    for (int index = 0; index < level.getCoveredKeyCount(); index++) {
      contextKeys.add(context.keys()[index]);
    }
  }
}
