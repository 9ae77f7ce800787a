package io.crashpoint.explorer.strategy;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.probe.KnownFeatures;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.triage.probe.CrashContext;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which I/O errors the library survives. One that carries on after an error has handled it
 * or hidden it, so such a site gets many more errors, and the crash points that follow are probed
 * more often.
 */
final class ErrorTracker {
  /** Mutating calls after an error, beyond which the node counts as running and not as stopping. */
  private static final int SURVIVAL_CALL_COUNT = 12;

  /** An I/O error, and the mutating calls that its incarnation has made since. */
  static final class InjectedError {
    final long site;
    private final int incarnation;
    private int laterCallCount;

    private InjectedError(CallAddress address) {
      site = CrashContext.hashCall(address);
      incarnation = address.incarnation();
    }

    boolean isSurvived() {
      return laterCallCount >= SURVIVAL_CALL_COUNT;
    }
  }

  private final KnownFeatures features;
  private final @Nullable InjectedError[] lastErrors = new InjectedError[NodeSet.MAX_NODE_COUNT];

  ErrorTracker(KnownFeatures features) {
    this.features = features;
  }

  void noteFault(InjectedFault fault) {
    CallAddress address = fault.address();
    FaultKind kind = fault.effect().kind();
    if (address != null && (kind == FaultKind.EIO || kind == FaultKind.ENOSPC)) {
      lastErrors[address.node()] = new InjectedError(address);
    }
  }

  /** Counts the mutating call at {@code address}, and returns {@link #getError}. */
  @Nullable InjectedError countCall(CallAddress address) {
    InjectedError error = getError(address);
    if (error != null && ++error.laterCallCount == SURVIVAL_CALL_COUNT) {
      features.addFeature(new Feature(Feature.Kind.SURVIVED_IO_ERROR, error.site));
    }
    return error;
  }

  /** Returns the last error that the incarnation of {@code address} has met, or null. */
  @Nullable InjectedError getError(CallAddress address) {
    InjectedError error = lastErrors[address.node()];
    return error != null && error.incarnation == address.incarnation() ? error : null;
  }

  /**
   * Returns whether any run has survived an error at {@code site}, a {@link CrashContext#hashCall}.
   */
  boolean isSurvived(long site) {
    return features.containsFeature(new Feature(Feature.Kind.SURVIVED_IO_ERROR, site));
  }
}
