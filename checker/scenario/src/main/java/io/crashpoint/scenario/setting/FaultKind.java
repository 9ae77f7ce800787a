package io.crashpoint.scenario.setting;

import io.crashpoint.disk.IoFault;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What happens to a storage call. */
public enum FaultKind {
  /** The process is killed before the call; the operating system keeps unsynced data. */
  PROCESS_KILL,
  /** The machine loses power before the call, and loses unsynced data as the disk model allows. */
  POWER_LOSS,
  EIO,
  ENOSPC,
  SHORT_WRITE,
  /** The call succeeds, but returns only after the fault's downtime. */
  SLOW_CALL;

  /** The kinds that make a call fail. */
  public static final List<FaultKind> IO_ERRORS = List.of(EIO, ENOSPC, SHORT_WRITE);

  public boolean isCrash() {
    return this == PROCESS_KILL || this == POWER_LOSS;
  }

  /** Returns the error that the call returns, or null for none. */
  public @Nullable IoFault getIoFault() {
    return switch (this) {
      case PROCESS_KILL, POWER_LOSS, SLOW_CALL -> null;
      case EIO -> IoFault.EIO;
      case ENOSPC -> IoFault.ENOSPC;
      case SHORT_WRITE -> IoFault.SHORT_WRITE;
    };
  }
}
