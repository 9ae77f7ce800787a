package io.crashpoint.explorer.feedback;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.probe.KnownFeatures;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.coverage.CoverageSite;
import io.crashpoint.sandbox.coverage.LibraryCoverage;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;

/** Observes what one run on the calling thread and its probes execute, and its injected faults. */
public final class RunObserver implements RunListener, AutoCloseable {
  private final CoverageRecorder recorder = CoverageRecorder.getCurrent();
  private final LibraryCoverage coverage;
  private final KnownFeatures siteFeatures;
  private final EventSequences sequences;
  private final List<CallAddress> faultAddresses = new ArrayList<>();

  public RunObserver(LoadedTarget target, SearchState state) {
    coverage = target.getCoverage();
    siteFeatures = new KnownFeatures(state);
    sequences = new EventSequences(state);
    recorder.restartRecording(
        (siteIndex, outcome) -> {
          CoverageSite site = coverage.getSite(siteIndex);
          siteFeatures.addFeature(SiteFeatures.createExecuted(site, site.isTaken(outcome)));
        });
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    sequences.recordEvent(node, event);
  }

  @Override
  public void onFault(InjectedFault fault) {
    if (fault.address() != null && fault.effect().kind().isCrash()) {
      addCrashedSite(recorder.getStorageSiteIndex());
    }
    if (fault.address() != null && fault.armingStep() < 0) {
      faultAddresses.add(fault.address());
    }
  }

  /** Notes a crash at the storage call with {@code siteIndex}; ignores -1. */
  public void addCrashedSite(int siteIndex) {
    if (siteIndex >= 0) {
      siteFeatures.addFeature(SiteFeatures.createCrashed(coverage.getSite(siteIndex)));
    }
  }

  /** Returns those of {@code faults} that the run has injected. */
  public List<Fault> selectInjectedFaults(List<Fault> faults) {
    return faults.stream().filter(fault -> isInjected(fault.address())).toList();
  }

  private boolean isInjected(CallAddress expected) {
    return faultAddresses.stream().anyMatch(expected::isSameCall);
  }

  /** Returns the keys of the site features that the campaign did not know. */
  public long[] listSiteKeys() {
    return siteFeatures.listAddedFeatures().stream().mapToLong(Feature::toKey).toArray();
  }

  /** Returns the keys of the event sequences that the campaign did not know. */
  public long[] listSequenceKeys() {
    return sequences.listNewKeys();
  }

  @Override
  public void close() {
    recorder.restartRecording(null);
  }
}
