package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.probe.CapturedCrashPoint;
import io.crashpoint.explorer.probe.CrashContext;
import io.crashpoint.explorer.probe.KnownKeys;
import io.crashpoint.explorer.probe.ProbeEvaluator;
import io.crashpoint.explorer.probe.Prober;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects crash points by recovered state. After the run it spends a probe budget on the captured
 * contexts, coarsest novelty first. One skipped point is probed as an audit.
 */
public final class RecoveredStateStrategy extends SearchStrategy {
  /**
   * Spreads chosen faults over a run's episodes; a burst of them stops all progress, and is hard to
   * shrink.
   */
  private static final int MAX_STEP_FAULT_COUNT = 2;

  private final DiskModel model;
  private final RandomStream random;
  private final KnownKeys contextKeys;
  private final ProbeEvaluator evaluator;
  private final @Nullable ContextFilter filter;
  private final ErrorTracker errorTracker;
  private final @Nullable IoErrorProposer errorSurvey;
  private final FaultChooser chooser;
  private final SearchBudget plan;
  private final long sampleSize;
  private final List<CapturedCrashPoint> uniformSample = new ArrayList<>();
  private final int lastStepIndex;
  private long skippedCount;
  private int faultStepIndex;
  private int stepFaultCount;

  public RecoveredStateStrategy(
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
    plan =
        SearchBudget.createPlan(target.getTarget(), config, task.schedule(), scenario.settings());
    evaluator =
        new ProbeEvaluator(
            new Prober(target, scenario, config.isEnabled(Option.EXACT_SKIPS)),
            model,
            contextKeys,
            new KnownKeys(knownBefore),
            config.isEnabled(Option.SIGNATURE),
            plan.positional(),
            plan.secondCrashBudget());
    boolean contexts = config.isEnabled(Option.CONTEXTS);
    long salt = 2L * model.ordinal() + (plan.small() ? 0 : 1);
    filter = contexts ? new ContextFilter(task, knownBefore, salt, plan.positional()) : null;
    sampleSize =
        Math.min(plan.probeCount(), contexts ? (plan.small() ? 1 : 0) : plan.maxRecoveryCount());
    errorSurvey =
        plan.proposeErrors()
            ? new IoErrorProposer(errorTracker, evaluator::addDiscovery, random)
            : null;
    chooser = drawChooser(scenario.settings().getLong(Setting.ELECTION_TIMEOUT));
  }

  /** No chooser is as likely as each permitted one. */
  private FaultChooser drawChooser(long electionTimeoutMicros) {
    List<FaultKind> kinds = plan.chosenKinds();
    int index = kinds.isEmpty() ? 0 : random.nextInt(kinds.size() + 1);
    if (index == 0) {
      return FaultChooser.NONE;
    }
    return switch (kinds.get(index - 1)) {
      case EIO, ENOSPC, SHORT_WRITE -> new ErrorChooser(contextKeys, errorTracker, random);
      case POWER_LOSS, PROCESS_KILL -> new CrashChooser(model, random);
      case SLOW_CALL -> new SlowCallChooser(electionTimeoutMicros, random);
    };
  }

  @Override
  public void surveyPoint(CrashPoint point) {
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
  public @Nullable FaultEffect selectFault(CrashPoint point) {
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
  public Report finishSurvey() {
    List<ContextFilter.Context> contexts = filter == null ? List.of() : filter.listContexts(random);
    for (ContextLevel level : ContextLevel.values()) {
      long limit =
          Math.min(
              plan.maxRecoveryCount(),
              evaluator.getFirstRecoveryCount() + level.getBudget(plan.probeCount()));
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
    for (CapturedCrashPoint candidate : uniformSample) {
      auditDifferenceCount +=
          evaluator.probeCrash(
                  candidate, random.drawElement(CrashContext.listCrashes(candidate.disk(), model)))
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
    List<FaultEffect> effects =
        level.selectCrashes(CrashContext.listCrashes(context.candidate().disk(), model));
    int first = random.nextInt(effects.size());
    for (int index = 0;
        index < effects.size() && evaluator.getFirstRecoveryCount() < plan.maxRecoveryCount();
        index++) {
      evaluator.probeCrash(context.candidate(), effects.get((first + index) % effects.size()));
    }
    for (int index = 0; index < level.getCoveredKeyCount(); index++) {
      contextKeys.add(context.keys()[index]);
    }
  }
}
