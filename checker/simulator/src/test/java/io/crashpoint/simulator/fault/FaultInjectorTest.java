package io.crashpoint.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultInjectorTest {
  private static final FaultEffect POWER_LOSS = FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL);

  @Test
  void injectsAnAddressedFaultOnceByTheHashOfItsRole() {
    String hashedRole = "#" + Integer.toHexString(CallAddress.hashRole("log"));
    CallAddress address = new CallAddress(0, 1, Phase.FOLLOWER, hashedRole, CallKind.SYNC, 2);
    FaultInjector injector = new FaultInjector(List.of(new Fault(address, POWER_LOSS)), List.of());

    assertThat(injector.findInjection(createAddress(0, CallKind.SYNC, 1), true)).isNull();
    assertThat(injector.describeMissingFault()).contains("never made that storage call");
    assertThat(injector.findInjection(createAddress(0, CallKind.SYNC, 2), true))
        .isEqualTo(new FaultInjector.Injection(POWER_LOSS, -1));
    assertThat(injector.findInjection(createAddress(0, CallKind.SYNC, 2), true)).isNull();
    assertThat(injector.describeMissingFault()).isNull();
  }

  @Test
  void countsOnlyMutationsOfTheArmedNodes() {
    FaultInjector injector = armCrash(2);
    assertThat(injector.findInjection(createAddress(0, CallKind.WRITE, 1), true)).isNull();
    assertThat(injector.findInjection(createAddress(0, CallKind.READ, 1), true)).isNull();
    assertThat(injector.findInjection(createAddress(1, CallKind.WRITE, 1), true)).isNull();
    assertThat(injector.findInjection(createAddress(0, CallKind.SYNC, 1), true))
        .isEqualTo(new FaultInjector.Injection(POWER_LOSS, 4));
  }

  @Test
  void namesAStepThatWasDisarmedBeforeItsCall() {
    FaultInjector injector = armCrash(2);
    assertThat(injector.findInjection(createAddress(0, CallKind.WRITE, 1), true)).isNull();
    injector.disarmSteps();
    assertThat(injector.findInjection(createAddress(0, CallKind.WRITE, 2), true)).isNull();
    assertThat(injector.describeMissingFault()).startsWith("step 5 ").endsWith("was only 1");
  }

  private static FaultInjector armCrash(long atCall) {
    FaultInjector injector = new FaultInjector(List.of(), List.of());
    Nodes nodes = Nodes.createSingleton(0);
    injector.armStep(
        nodes.named(), Step.Crash.createArmed(nodes, POWER_LOSS, atCall, PhaseFilter.ANY), 4);
    return injector;
  }

  private static CallAddress createAddress(int node, CallKind call, int occurrence) {
    return new CallAddress(node, 1, Phase.FOLLOWER, "log", call, occurrence);
  }
}
