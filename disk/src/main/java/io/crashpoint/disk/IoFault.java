package io.crashpoint.disk;

/** An injected failure of one storage call. A failed file sync discards the unsynced writes. */
public enum IoFault {
  /** The call throws; a write stores nothing. */
  EIO,
  /** The call throws; a write first stores half of its bytes, rounded down. */
  ENOSPC,
  /** A write stores half of its bytes, rounded up, and returns that count. */
  SHORT_WRITE,
  /** As {@link #ENOSPC}, but a write stores nothing. */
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
      case ENOSPC, DISK_FULL ->
          kind.isMutation() && kind != CallKind.DELETE && kind != CallKind.TRUNCATE;
      case SHORT_WRITE -> kind == CallKind.WRITE;
    };
  }
}
