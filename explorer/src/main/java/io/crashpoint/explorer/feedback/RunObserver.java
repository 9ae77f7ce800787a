package io.crashpoint.explorer.feedback;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.FeatureHit;
import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.probe.KnownFeatures;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.coverage.CoverageSite;
import io.crashpoint.sandbox.coverage.LibraryCoverage;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.recording.RunStatistics;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Observes one run on the calling thread, and the probes after it, for its {@link RunFeedback}. */
public final class RunObserver implements RunListener, AutoCloseable {
  private final CoverageRecorder recorder = CoverageRecorder.getCurrent();
  private final LibraryCoverage coverage;
  private final Schedule schedule;
  private final Scenario scenario;
  private final KnownFeatures siteFeatures;
  private final HitCollector hits;
  private final ModelStates modelStates;
  private final boolean mutable;
  private final int firstStepIndex;
  private final List<CallAddress> faultAddresses = new ArrayList<>();
  private final List<Integer> faultSteps = new ArrayList<>();
  private @Nullable TraceValidator validator;
  private boolean collecting;
  private int stepIndex;
  private int node;

  /** Only the hits of a {@code mutable} run are collected, from its last branch on. */
  public RunObserver(
      LoadedTarget target,
      RunTask task,
      Scenario scenario,
      Predicate<Feature> knownBefore,
      boolean mutable) {
    coverage = target.getCoverage();
    schedule = task.schedule();
    this.scenario = scenario;
    this.mutable = mutable && RunCost.isPlain(scenario);
    siteFeatures = new KnownFeatures(knownBefore);
    hits = new HitCollector(knownBefore, task.runId());
    modelStates = new ModelStates(hash -> addHit(FeatureHit.Signal.MODEL_STATE, hash));
    firstStepIndex = schedule.getLastBranchStepCount();
    recorder.restartRecording(this::addSite);
  }

  @Override
  public void onStep(int index, long timeMicros) {
    stepIndex = index;
    // Nothing can follow the last step, which ends all faults.
    collecting =
        mutable
            && index >= firstStepIndex
            && index < Math.min(scenario.steps().size() - 1, FeatureHit.MAX_STEP_INDEX);
    if (collecting && index == firstStepIndex) {
      recorder.restartRecording(this::addSite);
    }
  }

  @Override
  public void onEvent(long timeMicros, int eventNode, int incarnation, long sequence, Event event) {
    if (collecting
        && validator != null
        && eventNode >= 0
        && eventNode < scenario.settings().getNodeCount()) {
      node = eventNode;
      modelStates.addEvent(validator, eventNode, event);
    }
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    validator = point.validator();
  }

  @Override
  public void onFault(InjectedFault fault) {
    if (fault.address() == null) {
      return;
    }
    if (fault.effect().kind().isCrash()) {
      addCrashedSite(recorder.getStorageSiteIndex());
    }
    if (fault.armingStep() < 0) {
      faultAddresses.add(fault.address());
      faultSteps.add(stepIndex);
    }
  }

  /** Notes a crash at the storage call with {@code siteIndex}; ignores -1. */
  public void addCrashedSite(int siteIndex) {
    if (siteIndex >= 0) {
      siteFeatures.add(SiteFeatures.createCrashed(coverage.getSite(siteIndex)));
    }
  }

  /** Ends the run: the library's code now runs only to recover a probe's disk. */
  public void startProbes() {
    collecting = false;
    recorder.restartRecording(
        (siteIndex, outcome) -> {
          addSite(siteIndex, outcome);
          siteFeatures.add(SiteFeatures.createInRecovery(coverage.getSite(siteIndex)));
        });
  }

  private void addSite(int siteIndex, int outcome) {
    CoverageSite site = coverage.getSite(siteIndex);
    Feature executed = SiteFeatures.createExecuted(site, site.isTaken(outcome));
    siteFeatures.add(executed);
    addHit(FeatureHit.Signal.BRANCH, executed.hash());
    if (site.kind() == CoverageSite.Kind.COMPARISON) {
      addHit(FeatureHit.Signal.COMPARISON, Digests.combine(site.hash(), ~outcome));
    }
  }

  private void addHit(FeatureHit.Signal signal, long hash) {
    if (collecting) {
      hits.addHit(signal, hash, stepIndex, node);
    }
  }

  /** Returns those of {@code faults} that the run has injected. */
  public List<Fault> selectInjectedFaults(List<Fault> faults) {
    return faults.stream().filter(fault -> findStep(fault) >= 0).toList();
  }

  private int findStep(Fault fault) {
    CallAddress expected = fault.address();
    for (int index = 0; index < faultAddresses.size(); index++) {
      CallAddress address = faultAddresses.get(index);
      if (address.occurrence() == expected.occurrence()
          && address.incarnation() == expected.incarnation()
          && address.isSameSite(expected)) {
        return faultSteps.get(index);
      }
    }
    return -1;
  }

  /** Returns the feedback of a run that no other may be derived from. */
  public RunFeedback createCoverageFeedback() {
    return new RunFeedback(false, new long[0], new int[0], listSiteKeys());
  }

  /** Returns the feedback of a small generated run that passed with {@code faults}. */
  public RunFeedback createFeedback(List<Fault> faults, RunStatistics statistics) {
    long[] encodedHits = RunCost.isCheap(statistics) ? hits.encodeHits() : new long[0];
    return new RunFeedback(
        RunCost.isEnlargeable(scenario, statistics),
        encodedHits,
        encodedHits.length == 0 ? new int[0] : faults.stream().mapToInt(this::findStep).toArray(),
        listSiteKeys());
  }

  private long[] listSiteKeys() {
    return siteFeatures.listAddedFeatures().stream().mapToLong(Feature::toKey).toArray();
  }

  @Override
  public void close() {
    recorder.restartRecording(null);
  }
}
