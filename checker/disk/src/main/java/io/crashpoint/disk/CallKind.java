package io.crashpoint.disk;

/** The system call that a storage call stands for. One Java call may make several. */
public enum CallKind {
  CREATE(true),
  OPEN(false),
  READ(false),
  WRITE(true),
  TRUNCATE(true),
  SYNC(true),
  DATA_SYNC(true),
  SYNC_DIRECTORY(true),
  RENAME(true),
  DELETE(true),
  CREATE_DIRECTORY(true),
  LIST(false),
  STAT(false),
  LINK(true);

  private final boolean isMutation;

  CallKind(boolean isMutation) {
    this.isMutation = isMutation;
  }

  /** Returns whether the call can change what a crash leaves, which includes the syncs. */
  public boolean isMutation() {
    return isMutation;
  }

  boolean canNeedSpace() {
    return isMutation && this != DELETE && this != TRUNCATE;
  }
}
