package io.crashpoint.sandbox.threads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.File;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, disabledReason = "threads are bound only on Linux")
class CarrierGroupTest {
  @Test
  void threadsShareOneCpuUntilTheLastCarrierIsReleased() {
    String processCpus = readAllowedCpus();
    List<String> carrierCpus = new ArrayList<>();
    CarrierGroup group = CarrierGroup.getCurrent();
    group.bindToCurrentCpu();
    String boundCpus = readAllowedCpus();
    Carrier carrier = group.acquireCarrier();
    carrier.setTask(
        () -> {
          group.bindCarrier(carrier);
          carrierCpus.add(readAllowedCpus());
          group.releaseCarrier(carrier);
          group.returnTurn();
        });
    group.passTurn(carrier);
    group.getSimulationCarrier().awaitTurn(this);
    group.returnIdleCarriers();

    assertThat(boundCpus).containsOnlyDigits();
    assertThat(carrierCpus).containsExactly(boundCpus);
    assertThat(readAllowedCpus()).isEqualTo(processCpus);
  }

  private static String readAllowedCpus() {
    return contentOf(new File("/proc/thread-self/status"))
        .replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
  }
}
