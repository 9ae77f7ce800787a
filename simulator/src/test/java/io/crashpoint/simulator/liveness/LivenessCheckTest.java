package io.crashpoint.simulator.liveness;

import static io.crashpoint.simulator.fake.FakeRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.trace.Event;
import org.junit.jupiter.api.Test;

class LivenessCheckTest {
  @Test
  void clusterWithoutALeaderIsAViolation() {
    RunOutcome outcome =
        runScript(
            "steps: [{wait: 1s}]",
            environment -> environment.getObserver().reportClaim(new Event.SteppedDown()));

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.failureSite()).isEqualTo("the cluster saved no write");
  }

  @Test
  void nodeThatIsDownIsRestarted() {
    assertThat(runScript("steps: [{write: 1}, {crash: {nodes: A, downtime: 1h}}]").verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void pauseDoesNotCountTowardsTheBound() {
    assertThat(runScript("steps: [{write: 1}, {pause: {nodes: A, duration: 10m}}]").verdict())
        .isEqualTo(Verdict.PASS);
  }
}
