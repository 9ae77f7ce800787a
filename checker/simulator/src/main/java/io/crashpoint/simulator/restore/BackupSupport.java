package io.crashpoint.simulator.restore;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.optional.BackupTools;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which runs can have backups. */
public final class BackupSupport {
  /** An online backup is held in one array. */
  private static final long MAX_ONLINE_BYTES = 256 << 20;

  private BackupSupport() {}

  /** Returns why the run can have no backup or restore, or null. */
  static @Nullable String findUnsupportedCause(RunContext context, Cluster cluster) {
    if (context.target().getTarget().getBackupTools() == null) {
      return "the target has no backup tools";
    } else if (context.getWorkload() != null) {
      return "the replay of a workload cannot follow a restore";
    } else if (context.target().getTarget().hasClients()) {
      return "the history of client processes cannot follow a restore";
    } else if (context.target().getTarget().keepsOwnSnapshots()) {
      return "a state in the library's own snapshots cannot be compared with a backup";
    } else if (context.getSetting(ClusterSettings.UPGRADE_FROM) != 0) {
      return "a run with an upgrade cannot have a restore";
    }
    return cluster.getGroups().size() > 1
        ? "a run with several groups cannot have a restore"
        : null;
  }

  /** Returns why the run can have no online backup, or null. */
  public static @Nullable String findNoOnlineBackupCause(RunContext context, Cluster cluster) {
    String cause = findUnsupportedCause(context, cluster);
    if (cause != null) {
      return cause;
    }
    BackupTools tools = Objects.requireNonNull(context.target().getTarget().getBackupTools());
    if (!tools.getFeatures().contains(BackupTools.Feature.ONLINE_BACKUP)) {
      return "the target's backup tools lack ONLINE_BACKUP";
    }
    long stateBytes = context.getSetting(ClusterSettings.SNAPSHOT_BYTES) + context.getValueBytes();
    return stateBytes > MAX_ONLINE_BYTES
        ? "the state may exceed " + MAX_ONLINE_BYTES + " bytes"
        : null;
  }
}
