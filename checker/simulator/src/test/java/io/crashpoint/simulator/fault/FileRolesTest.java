package io.crashpoint.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fake.FakeTarget;
import org.junit.jupiter.api.Test;

class FileRolesTest {
  @Test
  void callsOfRolesWithOneHashHaveDifferentAddresses() {
    FileRoles roles = new FileRoles(new FakeTarget());
    CallCounter counter = new CallCounter();
    FileRoles.Role first = roles.getRole("Aa");
    FileRoles.Role second = roles.getRole("BB");

    assertThat(second.hash()).isEqualTo(first.hash());
    assertThat(counter.countCall(first, Phase.LEADER, CallKind.WRITE)).isEqualTo(1);
    assertThat(counter.countCall(second, Phase.LEADER, CallKind.WRITE)).isEqualTo(2);
  }
}
