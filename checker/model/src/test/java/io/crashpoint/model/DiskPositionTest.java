package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import org.junit.jupiter.api.Test;

/** B restarts without a committed entry, on a volume that also holds its trace. */
class DiskPositionTest {
  private static final int CLOCK_INCARNATION = 220_000_000;

  private final Script script = Script.createCluster().proposeCommand(A);
  private final long sequenceBeforeEntry = script.nodes[B].sequence;

  DiskPositionTest() {
    script.saveEntries(A, B, Script.C);
  }

  private ValidationResult restartWithoutEntry(int storedIncarnation, long storedSequence) {
    script.nodes[B].incarnation = CLOCK_INCARNATION - 1;
    script
        .startNode(B, Event.DiskOrigin.UNKNOWN)
        .emitEvent(B, new Event.DiskPositionRead(storedIncarnation, storedSequence))
        .recoverNode(B, 1);
    return script.validateByNode(script.records);
  }

  @Test
  void lossOfAnEntryBeforeTheStoredPositionIsAViolation() {
    ValidationResult result = restartWithoutEntry(1, script.nodes[B].sequence);

    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(result.violations().get(0).rule()).isEqualTo(Rule.DURABLE_ENTRY_LOST);
    assertThat(result.violations().get(0).incarnation()).isEqualTo(CLOCK_INCARNATION);
  }

  /** A collector may keep the events that a volume snapshot has erased. */
  @Test
  void lossOfAnEntryAfterTheStoredPositionIsInconclusive() {
    assertThat(restartWithoutEntry(1, sequenceBeforeEntry).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void lossAfterAnUnrecordedStartIsInconclusive() {
    assertThat(restartWithoutEntry(2, 0).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }
}
