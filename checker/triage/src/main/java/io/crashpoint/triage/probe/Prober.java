package io.crashpoint.triage.probe;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.simulator.run.NodeTime;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.finding.FindingId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;

/**
 * Runs the library's recovery alone on the disk of a crash point, and checks it against what the
 * node had promised there. A recovery is reused for a disk that is equal in all that it read; its
 * check never is.
 */
public final class Prober {
  private static final int CACHED_RECOVERY_COUNT = 64;

  /**
   * The outcome of one probe.
   *
   * @param findingId the id of the violation that it shows, or empty
   * @param needsLaterHistory whether only what was saved after the crash point makes it one
   * @param shape the recovered state relative to the node's promises
   * @param repairs the kinds of mutating call that recovery made
   * @param points the instants at which the recovery may crash again
   */
  public record Probe(
      String findingId,
      boolean needsLaterHistory,
      long shape,
      long repairs,
      List<IsolatedNode.RecoveryPoint> points) {}

  /** {@code hasPoints} says whether the recovery has captured its crash points. */
  private record CachedRecovery(
      int node,
      NodeTime time,
      NodeSetup setup,
      FaultKind kind,
      boolean hasPoints,
      DiskRecovery result) {}

  private final Scenario scenario;
  private final boolean reuseRecoveries;
  private final boolean capturePoints;
  private final ArrayDeque<CachedRecovery> cache = new ArrayDeque<>();
  private long recoveryCount;
  private long reuseCount;

  /** Without {@code capturePoints}, every {@link Probe#points} is empty. */
  public Prober(Scenario scenario, boolean reuseRecoveries, boolean capturePoints) {

    this.scenario = scenario;
    this.reuseRecoveries = reuseRecoveries;
    this.capturePoints = capturePoints;
  }

  public Probe probeCrash(CapturedCrashPoint point, FaultEffect effect) {
    return probeCrash(point, effect, List.of(), capturePoints);
  }

  /** Probes a crash that no other follows. Its {@link Probe#points} are empty. */
  public Probe probeLastCrash(CapturedCrashPoint point, FaultEffect effect) {
    return probeCrash(point, effect, List.of(), /* needsPoints= */ false);
  }

  /** Returns whether the run's masks avoid the violation that this crash shows. */
  public boolean isMasked(CapturedCrashPoint point, FaultEffect effect) {
    List<Mask> masks = scenario.masks();
    if (masks.contains(Mask.createSkippedFileFaults(point.address()))) {
      return true;
    }
    DiskModel model = scenario.settings().getDiskModel(effect.kind());
    List<LostEffect> synced =
        point
            .roles()
            .selectSyncedEffects(point.disk().listLostEffects(model, effect.loss()), masks);
    return !synced.isEmpty()
        && probeCrash(point, effect, synced, /* needsPoints= */ false).findingId().isEmpty();
  }

  private Probe probeCrash(
      CapturedCrashPoint point,
      FaultEffect effect,
      List<LostEffect> keptEffects,
      boolean needsPoints) {
    DiskModel model = scenario.settings().getDiskModel(effect.kind());
    DiskImage image = point.disk().createImage(model, effect.loss(), keptEffects);
    for (CachedRecovery cached : cache) {
      if (!hasEqualInput(cached, point, effect.kind(), image, needsPoints)) {
        continue;
      }
      Probe probe = checkRecovery(point, cached.result().recovery(), needsPoints);
      // The incarnation seeds the library's random numbers, and the cluster must be able to repeat
      // a violation or a second crash.
      if (cached.time().incarnationNumber() == point.time().incarnationNumber()
          || (!needsPoints && probe.findingId().isEmpty())) {
        reuseCount++;
        return probe;
      }
    }
    return checkRecovery(point, recoverImage(point, effect, image, needsPoints), needsPoints);
  }

  private static boolean hasEqualInput(
      CachedRecovery cached,
      CapturedCrashPoint point,
      FaultKind kind,
      DiskImage image,
      boolean needsPoints) {
    // After a process kill, equal reads do not imply equal unsynced leftovers, on which the result
    // of a second crash depends.
    boolean readsSuffice =
        !needsPoints || (kind == FaultKind.POWER_LOSS && cached.kind() == FaultKind.POWER_LOSS);
    return cached.node() == point.address().node()
        && cached.time().wallClockOffsetMillis() == point.time().wallClockOffsetMillis()
        && (cached.hasPoints() || !needsPoints)
        && (readsSuffice
            ? cached.result().hasEqualReads(image)
            : cached.result().hasEqualDisk(image))
        && cached.setup().equals(point.nextSetup());
  }

  private static Probe checkRecovery(
      CapturedCrashPoint point, IsolatedNode.Recovery unchecked, boolean needsPoints) {
    IsolatedNode.Recovery recovery = point.checkWorkloads(unchecked);
    if (recovery.state() == null) {
      Event.Failed failure = Objects.requireNonNull(recovery.failure());
      String findingId =
          failure.faultInjected() || point.obligation().foreignDisk
              ? ""
              : FindingId.compute(
                  point.validator().createRecoveryFailure(point.obligation(), failure),
                  recovery.failureSite());
      return new Probe(
          findingId,
          /* needsLaterHistory= */ false,
          failure.kind().ordinal(),
          recovery.repairHash(),
          List.of());
    }
    RecoveryCheck check = point.checkRecovery(recovery);
    Violation violation = check.violation();
    boolean needsLaterHistory = violation != null && point.needsLaterHistory(recovery);
    return new Probe(
        violation == null ? "" : FindingId.compute(violation, ""),
        needsLaterHistory,
        check.shape(),
        recovery.repairHash(),
        needsPoints ? recovery.points() : List.of());
  }

  private IsolatedNode.Recovery recoverImage(
      CapturedCrashPoint point, FaultEffect effect, DiskImage image, boolean needsPoints) {
    recoveryCount++;
    int node = point.address().node();
    NodeSetup setup = point.nextSetup();
    IsolatedNode.Recovery recovery =
        IsolatedNode.probeRecovery(
            setup, node, image, point.roles(), point.time().addDowntime(effect), needsPoints);
    if (reuseRecoveries) {
      if (cache.size() == CACHED_RECOVERY_COUNT) {
        cache.removeLast();
      }
      cache.addFirst(
          new CachedRecovery(
              node,
              point.time(),
              setup,
              effect.kind(),
              needsPoints,
              DiskRecovery.create(image, recovery)));
    }
    return recovery;
  }

  public long getRecoveryCount() {
    return recoveryCount;
  }

  public long getReuseCount() {
    return reuseCount;
  }
}
