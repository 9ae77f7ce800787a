package io.crashpoint.simulator.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.trace.ProtocolProfile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullSizeFillerTest {
  @Test
  void addedCrashMayFindItsNodeDown() {
    RunContext context = FakeRuns.createContext("steps: [fill]");
    TraceValidator validator =
        new TraceValidator(
            ProtocolProfile.JOINT_CONSENSUS,
            RunContext.getInitialConfiguration(context.scenario()),
            true);
    Recorder recorder = new Recorder(context, validator, RunListener.NONE, FaultPolicy.NONE, false);
    Cluster cluster = new Cluster(context, recorder);
    StepRunner runner =
        new StepRunner(context, cluster, new Clients(context, cluster, recorder), recorder);
    List<Step> steps = new ArrayList<>();
    new FullSizeFiller(context, cluster, recorder.getStatistics(), steps::add).fillRun();
    List<Step> crashes = steps.stream().filter(Step.Crash.class::isInstance).toList();
    crashes.forEach(crash -> runner.runStep(crash, 0));

    assertThat(crashes).isNotEmpty();
    assertThat(recorder.getStatistics().getCrashCount()).isZero();
    assertThat(cluster.getFaultInjector().describeMissingFault()).isNull();
    assertThat(runner.describeIncompleteStep()).isNull();
  }
}
