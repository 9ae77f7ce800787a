package io.crashpoint.fleet.worker;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Divides a process's CPU time equally among the tasks that are running. The compilers and the
 * collector work for all of them. The time without a task goes to the next ones.
 */
final class CpuAccounts {
  /** The CPU time of one attempt. */
  static final class Account {
    private long nanos;
  }

  private final LongSupplier processCpuNanos;
  private final Set<Account> openAccounts = new HashSet<>();
  private long chargedNanos;

  CpuAccounts(LongSupplier processCpuNanos) {
    this.processCpuNanos = processCpuNanos;
    chargedNanos = processCpuNanos.getAsLong();
  }

  synchronized Account openAccount() {
    chargeAccounts();
    Account account = new Account();
    openAccounts.add(account);
    return account;
  }

  /** Returns the CPU time of {@code account} in milliseconds. */
  synchronized long closeAccount(Account account) {
    chargeAccounts();
    openAccounts.remove(account);
    return TimeUnit.NANOSECONDS.toMillis(account.nanos);
  }

  private void chargeAccounts() {
    if (!openAccounts.isEmpty()) {
      long shareNanos = (processCpuNanos.getAsLong() - chargedNanos) / openAccounts.size();
      openAccounts.forEach(account -> account.nanos += shareNanos);
      chargedNanos += shareNanos * openAccounts.size();
    }
  }
}
