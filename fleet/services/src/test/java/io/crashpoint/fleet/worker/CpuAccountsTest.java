package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CpuAccountsTest {
  private long cpuMillis = 5_000;
  private final CpuAccounts accounts =
      new CpuAccounts(() -> TimeUnit.MILLISECONDS.toNanos(cpuMillis));

  @Test
  void longTaskKeepsItsShareWhileShortOnesFinish() {
    CpuAccounts.Account longAccount = accounts.openAccount();
    cpuMillis += 300;
    for (int index = 0; index < 10; index++) {
      CpuAccounts.Account shortAccount = accounts.openAccount();
      cpuMillis += 200;
      assertThat(accounts.closeAccount(shortAccount)).isEqualTo(100);
    }
    assertThat(accounts.closeAccount(longAccount)).isEqualTo(1_300);
  }

  @Test
  void nextTaskGetsCpuTimeOfIdlePeriod() {
    cpuMillis += 40;
    CpuAccounts.Account account = accounts.openAccount();
    cpuMillis += 100;
    assertThat(accounts.closeAccount(account)).isEqualTo(140);
  }
}
