package io.crashpoint.model;

import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.TraceAssertions.assertUnordered;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import org.junit.jupiter.api.Test;

/** B loses its disk and its count of starts, and takes its next incarnation from a clock. */
class ClockIncarnationTest {
  private static Script replaceDisk() {
    Script script = Scenarios.createSavedWrite();
    script.nodes[B].incarnation = 220_000_000;
    return script.startNode(B, Event.DiskOrigin.REPLACED).recoverNode(B, 0);
  }

  @Test
  void acceptsTheEmptyDisk() {
    assertUnordered(replaceDisk().restartNode(B), TraceAssertions.PASS);
  }

  @Test
  void rejectsAVoteThatIgnoresTheLostDisk() {
    assertUnordered(replaceDisk().storeVote(C, 2, C).grantVote(B, C), "voted-before-catch-up");
  }

  @Test
  void acceptsAVoteAfterTheEmptyDiskIsRolledBack() {
    Script script = replaceDisk().rollBackDisk(B, 1, 0).storeVote(C, 2, C).grantVote(B, C);

    assertThat(script.validateByNode(script.records).violations()).isEmpty();
  }

  @Test
  void countsTheSkippedNumbersAsOneUnobservedStart() {
    Script script = replaceDisk().restartNode(B);
    NodeCoverage coverage = script.validateByNode(script.records).coverage().get(B);
    assertThat(coverage.restartCount()).isEqualTo(3);
    assertThat(coverage.lostTailCount()).isEqualTo(2);
  }

  @Test
  void acceptsARolledBackDisk() {
    Script script = Script.createCluster().proposeCommand(Script.A).saveEntries(Script.A, B, C);
    script.nodes[B].incarnation = 220_000_000;
    assertUnordered(
        script.startNode(B, Event.DiskOrigin.ROLLED_BACK).recoverNode(B, 1), TraceAssertions.PASS);
  }
}
