package io.crashpoint.triage.probe;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.FileRoles;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.finding.FindingId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Runs the library's recovery alone on the disk of a crash point, and checks it against what the
 * node had promised there. A recovery is reused for a disk that is equal in all that it read; its
 * check never is.
 */
public final class Prober {
  private static final int CACHED_RECOVERY_COUNT = 8;

  /**
   * The outcome of one probe.
   *
   * @param findingId the id of the violation that it shows, or empty
   * @param needsLaterHistory whether only what was saved after the crash point makes it one
   * @param shape the recovered state relative to the node's promises
   * @param repairs the kinds of mutating call that recovery made
   * @param leftovers the files that it left
   * @param points the instants at which the recovery may crash again
   */
  public record Probe(
      String findingId,
      boolean needsLaterHistory,
      long shape,
      long repairs,
      long leftovers,
      List<IsolatedNode.RecoveryPoint> points) {}

  private record CachedRecovery(
      int node,
      int incarnationNumber,
      NodeSetup setup,
      FaultKind kind,
      long fingerprint,
      IsolatedNode.Recovery recovery) {}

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
    return probeCrash(point, effect, List.of());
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
    return !synced.isEmpty() && probeCrash(point, effect, synced).findingId().isEmpty();
  }

  private Probe probeCrash(
      CapturedCrashPoint point, FaultEffect effect, List<LostEffect> keptEffects) {
    DiskModel model = scenario.settings().getDiskModel(effect.kind());
    IsolatedNode.Recovery recovery =
        point.checkWorkloads(
            recoverImage(
                point, effect, point.disk().createImage(model, effect.loss(), keptEffects)));
    long leftovers = hashFiles(recovery.files(), point.roles());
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
          leftovers,
          List.of());
    }
    RecoveryCheck check = point.checkRecovery(recovery);
    return new Probe(
        check.violation() == null ? "" : FindingId.compute(check.violation(), ""),
        check.violation() != null && point.needsLaterHistory(recovery),
        check.shape(),
        recovery.repairHash(),
        leftovers,
        recovery.points());
  }

  private IsolatedNode.Recovery recoverImage(
      CapturedCrashPoint point, FaultEffect effect, DiskImage image) {
    FaultKind kind = effect.kind();
    int node = point.address().node();
    NodeSetup setup = point.nextSetup();
    for (CachedRecovery cached : cache) {
      // After a process kill, equal reads do not imply equal unsynced leftovers.
      if (cached.node() == node
          && cached.incarnationNumber() == point.time().incarnationNumber()
          && cached.setup().equals(setup)
          && cached.kind() == kind
          && (cached.fingerprint() == image.getFingerprint()
              || (kind == FaultKind.POWER_LOSS && image.matches(cached.recovery().readSet())))) {
        reuseCount++;
        return cached.recovery();
      }
    }
    recoveryCount++;
    IsolatedNode.Recovery recovery =
        IsolatedNode.probeRecovery(
            setup, node, image, point.roles(), point.time().addDowntime(effect), capturePoints);
    if (reuseRecoveries) {
      if (cache.size() == CACHED_RECOVERY_COUNT) {
        cache.removeLast();
      }
      cache.addFirst(
          new CachedRecovery(
              node,
              point.time().incarnationNumber(),
              setup,
              kind,
              image.getFingerprint(),
              recovery));
    }
    return recovery;
  }

  /**
   * Hashes, for each file role, whether it has one file or more, an empty file, and unsynced bytes.
   */
  private static long hashFiles(List<FileSummary> files, FileRoles roles) {
    SortedMap<Long, Integer> flagsByRole = new TreeMap<>();
    for (FileSummary file : files) {
      int flags = (file.size() == 0 ? 2 : 0) | (file.unsyncedBytes() > 0 ? 4 : 0);
      flagsByRole.merge(
          roles.getRoleHash(file.path()), flags, (first, second) -> first | second | 1);
    }
    long hash = 0;
    for (Map.Entry<Long, Integer> entry : flagsByRole.entrySet()) {
      hash = Digests.combine(hash, entry.getKey() << 3 | entry.getValue());
    }
    return hash;
  }

  public long getRecoveryCount() {
    return recoveryCount;
  }

  public long getReuseCount() {
    return reuseCount;
  }
}
