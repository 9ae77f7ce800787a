package io.crashpoint.raft;

/** What the operator declares about the data directory at one start. */
public enum StartMode {
  /** Nothing is declared: the node starts {@link StorageStatus#UNCONFIRMED}. */
  NORMAL,

  /**
   * The directory is an old copy: the node starts {@link StorageStatus#LOST}. That holds even if
   * the copy names no other voter, because the group may have grown since.
   */
  RESTORED,

  /**
   * The node starts {@link StorageStatus#CONFIRMED}, so that a bare majority of trusted nodes can
   * elect a leader. If the directory is an old copy, committed entries can be lost. An empty
   * directory is never trusted.
   */
  TRUSTED
}
