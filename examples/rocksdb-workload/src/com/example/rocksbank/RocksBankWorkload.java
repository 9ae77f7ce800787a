package com.example.rocksbank;

import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/**
 * Transfers between accounts. A command is the source account, the target account and an amount.
 */
public final class RocksBankWorkload implements Workload {
  @Override
  public String getName() {
    return "rocks-bank";
  }

  @Override
  public byte[] createCommand(RandomGenerator random, int suggestedBytes) {
    return new byte[] {
      (byte) random.nextInt(RocksAccounts.ACCOUNT_COUNT),
      (byte) random.nextInt(RocksAccounts.ACCOUNT_COUNT),
      (byte) (1 + random.nextInt(100))
    };
  }

  @Override
  public WorkloadState openState(Path directory) throws IOException {
    return new RocksAccounts(directory);
  }
}
