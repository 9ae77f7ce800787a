package io.crashpoint.explorer.execution;

import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.simulator.workload.PaddingIndex;
import java.util.Collections;

/** The heap that one run of a campaign may need, which limits how many execute at once. */
public record HeapEstimate(long runBytes) {
  private static final long BYTES_PER_SNAPSHOT_BYTE = 20;
  private static final long VALUES_PER_RUN = 500;
  private static final long CHUNKS_PER_REPLICA = 2;
  private static final long BASE_BYTES = 64 << 20;

  /** See journal/bugs/heap-estimate-ignores-operations.md for the measurement. */
  private static final long BYTES_PER_OPERATION = 1_500;

  private static final long MIN_BYTES_PER_OPERATION = 1_000;

  public static HeapEstimate estimateRun(CampaignConfig config) {
    long snapshotBytes =
        config.profiles().stream()
            .flatMap(profile -> profile.getChoices(ClusterSettings.SNAPSHOT_BYTES).stream())
            .reduce(
                config.getLong(Option.SCALED_PERCENT) > 0
                    ? 2 * Settings.FULL_SIZE_SNAPSHOT_BYTES
                    : 0,
                Math::max);
    // The disks pack the padding of larger snapshots.
    long storedBytes = Math.min(snapshotBytes, 2 * PaddingIndex.MIN_SNAPSHOT_BYTES);
    long valueBytes =
        config.profiles().stream()
            .flatMap(profile -> profile.getChoices(TrafficSettings.VALUE_BYTES).stream())
            .reduce(0L, Math::max);
    if (valueBytes > Settings.SMALL_VALUE_BYTES) {
      storedBytes += Math.min(Settings.VALUE_BUDGET_BYTES, VALUES_PER_RUN * valueBytes);
    }
    return new HeapEstimate(
        Math.max(BASE_BYTES, BYTES_PER_OPERATION * getMaxOperationCount(config))
            + BYTES_PER_SNAPSHOT_BYTE * storedBytes
            + estimateChunkBytes(config));
  }

  /** Throws {@link ConfigException} unless the chunks of all replicas fit in {@code heapBytes}. */
  public static void checkGroupCount(CampaignConfig config, long heapBytes) {
    long chunkBytes = estimateChunkBytes(config);
    if (chunkBytes > heapBytes) {
      throw new ConfigException(
          "cluster.groups with this snapshot.chunk_bytes needs a heap of %1$s MiB, but this JVM has %2$s MiB; lower either setting, or give the JVM -Xmx%1$sm"
              .formatted((estimateRun(config).runBytes >> 20) + 1, heapBytes >> 20));
    }
  }

  /** The estimate for snapshots includes the chunk buffers of the first group. */
  private static long estimateChunkBytes(CampaignConfig config) {
    long maxBytes = 0;
    for (var profile : config.profiles()) {
      long chunkBytes =
          Math.min(
              Collections.max(profile.getChoices(ClusterSettings.SNAPSHOT_CHUNK_BYTES)),
              Collections.max(profile.getChoices(ClusterSettings.SNAPSHOT_BYTES)));
      long replicaCount =
          (Collections.max(profile.getChoices(ClusterSettings.GROUPS)) - 1)
              * Collections.max(profile.getChoices(ClusterSettings.VOTERS));
      maxBytes = Math.max(maxBytes, CHUNKS_PER_REPLICA * replicaCount * chunkBytes);
    }
    return maxBytes;
  }

  /** Throws {@link ConfigException} unless one run's operations fit in {@code heapBytes}. */
  public static void checkOperationCount(CampaignConfig config, long heapBytes) {
    long operationCount = getMaxOperationCount(config);
    long requiredBytes = BYTES_PER_OPERATION * operationCount;
    if (MIN_BYTES_PER_OPERATION * operationCount > heapBytes) {
      throw new ConfigException(
          "traffic.operations: %1$s needs a heap of %2$s MiB, but this JVM has %3$s MiB; lower the setting, or give the JVM -Xmx%2$sm"
              .formatted(operationCount, (requiredBytes >> 20) + 1, heapBytes >> 20));
    }
  }

  private static long getMaxOperationCount(CampaignConfig config) {
    return config.profiles().stream()
        .flatMap(profile -> profile.getChoices(TrafficSettings.WRITES).stream())
        .reduce(0L, Math::max);
  }

  /** Returns a clause that names the estimate if it exceeds {@code heapBytes}, or else nothing. */
  String describeShortfall(long heapBytes) {
    return runBytes > heapBytes
        ? "; one run may need a heap of " + ((runBytes >> 20) + 1) + " MiB"
        : "";
  }

  /** Returns how many runs fit in {@code heapBytes}, from 1 to {@code maxThreadCount}. */
  public int limitThreadCount(int maxThreadCount, long heapBytes) {
    return (int) Math.max(1, Math.min(maxThreadCount, heapBytes / runBytes));
  }
}
