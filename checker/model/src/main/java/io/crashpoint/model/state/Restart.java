package io.crashpoint.model.state;

import io.crashpoint.trace.RecoveredState;
import org.jspecify.annotations.Nullable;

/** An incarnation that is known to have sent no acknowledgement and no vote so far. */
public final class Restart {
  /** What the incarnation recovered, and what it had to keep at that time. */
  public record Recovery(RecoveryObligation obligation, RecoveredState state, Entry tip) {}

  /** The value of {@link DiskOriginState#firstIncarnation} at this restart. */
  public final int diskIncarnation;

  /** The value of {@link DiskOriginState#firstIncarnationIfRetained} at this restart. */
  public final int diskIncarnationIfRetained;

  public @Nullable Recovery recovery;

  /** The sequence number of the recovery, or of the last receipt before any promise or gap. */
  public long lastSequence;

  public Restart(DiskOriginState disk) {
    diskIncarnation = disk.firstIncarnation;
    diskIncarnationIfRetained = disk.firstIncarnationIfRetained;
  }
}
