package io.crashpoint.disk;

/** What it takes for a crash to leave the files of one loss, mildest first. */
public enum CrashRequirement {
  /** The files are those that a process kill can leave. */
  PROCESS_KILL,
  /** A power loss in which each 4 KiB page reaches the disk whole or not at all. */
  POWER_LOSS,
  /**
   * A power loss that stores part of a page. Drives allow it; it was not measured on ext4 or XFS.
   */
  TORN_PAGE
}
