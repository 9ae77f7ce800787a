package io.crashpoint.simulator;

import static io.crashpoint.simulator.fake.FakeRuns.TARGET;
import static io.crashpoint.simulator.fake.FakeRuns.createFactory;
import static io.crashpoint.simulator.fake.FakeRuns.createScenario;
import static io.crashpoint.simulator.fake.FakeRuns.runScenario;
import static io.crashpoint.simulator.fake.FakeRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.Loss;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.runtime.UnsupportedCalls;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final String SCRIPT = "steps: [{write: 3}, {crash: A}, {write: 2}]";

  @Test
  void traceDependsOnTheSeedAlone() {
    ScenarioFactory factory = createFactory(SCRIPT);
    RunOutcome first = runScenario(factory.createScenario(Schedule.createFresh(0, 1)));
    RunOutcome other = runScenario(factory.createScenario(Schedule.createFresh(0, 2)));
    RunOutcome second = runScenario(factory.createScenario(Schedule.createFresh(0, 1)));

    assertThat(first.verdict()).isEqualTo(Verdict.PASS);
    assertThat(first.statistics().getCrashCount()).isEqualTo(1);
    assertThat(first.traceDigest())
        .isEqualTo(second.traceDigest())
        .isNotEqualTo(other.traceDigest());
  }

  @Test
  void faultOfAPolicyHasTheTraceOfTheSameAddressedFault() {
    ScenarioFactory factory = createFactory(SCRIPT);
    Schedule schedule = Schedule.createFresh(0, 1);
    Scenario scenario = factory.createScenario(schedule);
    List<CallAddress> addresses = new ArrayList<>();
    Simulation.runScenario(
        TARGET,
        scenario,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (point.address().call().isMutation()) {
              addresses.add(point.address());
            }
          }
        });
    FaultEffect effect = FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL);

    assertThat(addresses).hasSizeGreaterThan(30).doesNotHaveDuplicates();
    for (CallAddress address : addresses) {
      RunOutcome chosen =
          Simulation.runScenario(
              TARGET,
              scenario,
              RunListener.NONE,
              point -> point.address().equals(address) ? effect : null);
      RunOutcome addressed =
          runScenario(
              factory.createScenario(schedule.withFaults(List.of(new Fault(address, effect)))));
      assertThat(addressed.verdict()).as("%s", address).isEqualTo(Verdict.PASS);
      assertThat(addressed.unreachedFaultCount()).isZero();
      assertThat(addressed.traceDigest()).as("%s", address).isEqualTo(chosen.traceDigest());
    }
  }

  @Test
  void unreachedAddressedFaultIsInconclusive() {
    RunOutcome outcome =
        runScript(
            SCRIPT + "\naddressed_faults: [{node: A, phase: install, role: state, call: write}]");

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("the run never made that storage call");
  }

  @Test
  void printedScenarioKeepsAnAddressedFaultOptional() {
    String config =
        SCRIPT + "\naddressed_faults: [{node: A, phase: %s, role: state.tmp, call: write}]";
    List<Fault> addedFaults = createScenario(config.formatted("leader")).faults();
    Scenario scenario =
        createFactory(config.formatted("install"))
            .createScenario(Schedule.createFresh(0, 1).withFaults(addedFaults));
    String text = ScenarioWriter.formatScenario("fake", scenario, new TreeMap<>());

    RunOutcome outcome =
        runScenario(
            new ScenarioFactory(ConfigReader.parse("test.yaml", text), TARGET.getTarget(), "0")
                .createScenario(Schedule.createFresh(0, 1)));

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
    assertThat(outcome.traceDigest()).isEqualTo(runScenario(scenario).traceDigest());
    assertThat(text.substring(text.indexOf("addressed_faults"))).containsOnlyOnce("optional: true");
  }

  @Test
  void exceptionOfAListenerIsNotAFailureOfTheLibrary() {
    RunListener listener =
        new RunListener() {
          @Override
          public void onEvent(long time, int node, int incarnation, long sequence, Event event) {
            if (event instanceof Event.Committed) {
              throw new IllegalStateException("listener failed");
            }
          }
        };

    assertThatThrownBy(() -> Simulation.runScenario(TARGET, createScenario(SCRIPT), listener))
        .hasMessage("listener failed");
  }

  /** Each exception handler of a rewritten library starts with this call. */
  @Test
  void caughtOutOfMemoryErrorEndsRunOfTargetWithoutThreads() {
    OutOfMemoryError error = new OutOfMemoryError("heap");

    assertThatThrownBy(() -> runScript(SCRIPT, environment -> UnsupportedCalls.checkCaught(error)))
        .isSameAs(error);
  }

  @Test
  void caughtWrapperOfOutOfMemoryErrorEndsRun() {
    OutOfMemoryError error = new OutOfMemoryError("heap");
    Exception wrapper = new ReflectiveOperationException(error);

    assertThatThrownBy(
            () -> runScript(SCRIPT, environment -> UnsupportedCalls.checkCaught(wrapper)))
        .isSameAs(error);
  }

  @Test
  void wrappedLackOfMemoryIsNotAFailureOfTheLibrary() {
    RuntimeException wrapper = new IllegalStateException("stopped", new OutOfMemoryError("heap"));

    assertThatThrownBy(
            () ->
                runScript(SCRIPT, environment -> environment.getObserver().reportFailure(wrapper)))
        .isInstanceOf(OutOfMemoryError.class);
  }
}
