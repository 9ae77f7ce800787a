package io.crashpoint.scenario.setting;

import static io.crashpoint.scenario.setting.ValueType.BOOLEAN;
import static io.crashpoint.scenario.setting.ValueType.createInteger;
import static io.crashpoint.scenario.setting.ValueType.createSize;

import java.util.List;

/** The settings of the cluster and its snapshots. */
public final class ClusterSettings {
  static final SettingGroup GROUP = new SettingGroup(List.of());

  public static final Setting<Boolean> FULL_SIZE =
      GROUP.declareSetting(
          "full_size",
          BOOLEAN,
          "false",
          "Extends each generated run until it is full-size, and changes other defaults to suit.");
  public static final Setting<Long> VOTERS =
      GROUP.declareSetting(
          "cluster.voters",
          createInteger(1, 9),
          "3 | 1 2 3 3 3 3 3 3 3 3 4 4 5 5 5 5 | 3 5 5",
          "Initial voters, named from A. The defaults below 3 need the target's support.");
  public static final Setting<Long> SPARES =
      GROUP.declareSetting(
          "cluster.spares", createInteger(0, 9), "2", "Further nodes that a voter change may add.");
  public static final Setting<Long> SNAPSHOT_BYTES =
      GROUP.declareSetting(
          "snapshot.bytes",
          createSize(0, 8_000_000_000L),
          "2KB | 1KB 6KB 20KB | 20MB",
          "Size to which snapshots are padded with incompressible bytes.");
  public static final Setting<Long> SNAPSHOT_CHUNK_BYTES =
      GROUP.declareSetting(
          "snapshot.chunk_bytes",
          createSize(64, 1 << 28),
          "1KiB | 1KiB 4KiB 64KiB | 256KiB 1MiB",
          "Largest part of a snapshot in one message.");
  public static final Setting<Long> SNAPSHOT_INTERVAL =
      GROUP.declareSetting(
          "snapshot.interval",
          createInteger(0, 1_000_000_000),
          "0 | 0 0 7 25 | 0",
          "Entries between snapshots that a node takes unasked; 0 for none.");
  public static final Setting<Long> UPGRADE_FROM =
      GROUP.declareSetting(
          "cluster.upgrade_from",
          createInteger(0, 100),
          "0",
          "The number of the `--upgrade-from` build on which nodes start, or 0. Generated scenarios default to each of them in half of the runs.");

  public static final Setting<Long> GROUPS =
      GROUP.declareSetting(
          "cluster.groups",
          createInteger(1, Groups.MAX_GROUP_COUNT),
          "1",
          "Initial consensus groups, numbered from 0. They share each node's process and disk.");

  private ClusterSettings() {}
}
