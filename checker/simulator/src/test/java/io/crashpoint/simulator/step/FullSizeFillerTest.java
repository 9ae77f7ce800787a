package io.crashpoint.simulator.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullSizeFillerTest {
  @Test
  void addedCrashMayFindItsNodeDown() {
    RunContext context = FakeRuns.createContext("steps: [fill]");
    Recorder recorder = new Recorder(context, RunListener.NONE, FaultPolicy.NONE, false);
    Cluster cluster = new Cluster(context, recorder);
    ConsensusGroup group = cluster.addFirstGroup();
    StepRunner runner = new StepRunner(context, group, new Clients(context, group), recorder);
    List<Step> steps = new ArrayList<>();
    new FullSizeFiller(context, group, recorder.getStatistics(), steps::add).fillRun(false);
    List<Step> crashes = steps.stream().filter(Step.Crash.class::isInstance).toList();
    crashes.forEach(crash -> runner.runStep(crash, 0));

    assertThat(crashes).isNotEmpty();
    assertThat(recorder.getStatistics().getCrashCount()).isZero();
    assertThat(cluster.getFaultInjector().describeMissingFault()).isNull();
    assertThat(runner.describeIncompleteStep()).isNull();
  }
}
