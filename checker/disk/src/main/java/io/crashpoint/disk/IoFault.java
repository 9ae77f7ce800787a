package io.crashpoint.disk;

/** An injected failure of one storage call. A failed file sync discards the unsynced writes. */
public enum IoFault {
  /** The call throws; a write stores nothing. */
  EIO,
  /** As {@link #EIO}, for a call that needs space. */
  ENOSPC,
  /** A write stores half of its bytes, rounded up, and returns that count. */
  SHORT_WRITE,
  /** A write stores the bytes that fit in the capacity of the disk, and returns their count. */
  DISK_FULL,
  /** The call needs a descriptor, and throws because the process has none left. */
  EMFILE;

  /**
   * Returns whether a call of {@code kind} can fail this way. {@code STAT} never fails, because
   * {@code Files.exists} would hide the error from the library.
   */
  public boolean isApplicableTo(CallKind kind) {
    return switch (this) {
      case EIO -> kind != CallKind.STAT;
      case EMFILE -> kind == CallKind.OPEN || kind == CallKind.CREATE || kind == CallKind.LIST;
      case ENOSPC -> kind.canNeedSpace();
      case SHORT_WRITE, DISK_FULL -> kind == CallKind.WRITE;
    };
  }

  /** Returns whether {@code call} can fail this way. */
  public boolean isApplicableTo(StorageCall call) {
    return this == ENOSPC ? call.needsSpace() : isApplicableTo(call.kind());
  }
}
