package io.crashpoint.explorer;

import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.run.ExpectedReplica;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The recoveries of a sweep's earlier runs, by the content of their disks. Each task has its own,
 * so that its result does not depend on other tasks.
 */
public final class SharedRecoveries {
  /** Hashing a larger disk may take longer than its recovery. */
  private static final long MAX_DISK_BYTES = 1 << 20;

  /**
   * What the rest of a run depends on. {@code contentHash} covers the names and the bytes of the
   * {@code files} that recovery left.
   */
  public record Outcome(RecoveredState state, List<FileSummary> files, long contentHash) {
    /** {@code disk} holds all that the recovery has written. */
    public static Outcome create(RecoveredState state, List<FileSummary> files, DiskImage disk) {
      return new Outcome(state, files, isSmall(disk) ? disk.hashContent() : disk.getFingerprint());
    }
  }

  /** A recovery, which each crash judges by its own promises. */
  public interface Recovery {
    /** Returns empty if the recovery failed, or if it breaks {@code obligation}. */
    Optional<Outcome> findOutcome(WorkloadObligation obligation);
  }

  private record Key(
      LoadedTarget target,
      long seed,
      List<?> settingValues,
      Map<String, String> library,
      List<ExpectedReplica> replicas,
      int node,
      FaultKind kind,
      boolean damaged,
      long contentHash) {}

  /** The thread of an abandoned run may still use it. */
  private final Map<Key, Recovery> recoveriesByKey = new ConcurrentHashMap<>();

  /** Returns an earlier recovery of an equal disk, or else calls {@code recoverer}. */
  public Recovery findRecovery(
      NodeSetup setup, int node, FaultKind kind, DiskImage image, Supplier<Recovery> recoverer) {
    if (!isSmall(image)) {
      return recoverer.get();
    }
    Key key =
        new Key(
            setup.target(),
            setup.scenario().seed(),
            Settings.listSettings().stream().map(setup.scenario().settings()::getValue).toList(),
            setup.scenario().library(),
            setup.replicas(),
            node,
            kind,
            image.isDamaged(),
            image.hashContent());
    Recovery recovery = recoveriesByKey.get(key);
    if (recovery == null) {
      recovery = recoverer.get();
      recoveriesByKey.put(key, recovery);
    }
    return recovery;
  }

  private static boolean isSmall(DiskImage image) {
    return image.listFiles().stream().mapToLong(FileSummary::size).sum() <= MAX_DISK_BYTES;
  }
}
