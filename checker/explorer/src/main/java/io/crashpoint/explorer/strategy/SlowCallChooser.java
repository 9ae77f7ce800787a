package io.crashpoint.explorer.strategy;

import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.triage.probe.CrashContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds storage calls in flight while the protocol moves on, usually across an election. Each site
 * is held at most once in a run, so rare sites get the same share as common ones.
 */
final class SlowCallChooser implements FaultPolicy {
  private final Duration electionTimeout;
  private final RandomStream random;
  private final Set<Long> heldSites = new HashSet<>();

  SlowCallChooser(Duration electionTimeout, RandomStream random) {
    this.electionTimeout = electionTimeout;
    this.random = random;
  }

  @Override
  public @Nullable FaultEffect chooseFault(CrashPoint point) {
    CallAddress address = point.address();
    // An install makes few calls, and a run has few installs.
    int percent = address.phase() == Phase.INSTALL ? 25 : 3;
    if (!address.call().isMutation()
        || address.phase() == Phase.RECOVERY
        || !random.drawPercent(percent)
        || !heldSites.add(CrashContext.hashCall(address))) {
      return null;
    }
    return FaultEffect.drawSlowCall(random, electionTimeout);
  }
}
