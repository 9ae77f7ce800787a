package io.crashpoint.disk;

/** The set of disk states that a crash may leave, mildest first. */
public enum DiskModel {
  /** A process kill: nothing is lost, and unsynced data stays unsynced in the image. */
  PROCESS,
  /** A power loss on ext4 or XFS: one ordered metadata journal and atomic 512-byte sectors. */
  LINUX,
  /** A power loss under the man-page contract: only a directory sync makes a name durable. */
  PORTABLE,
  /** {@link #LINUX} plus garbage and sub-sector tears in unsynced ranges. */
  TORN,
  /** {@link #LINUX} plus damage to synced bytes, except each file's last synced batch. */
  CORRUPT
}
