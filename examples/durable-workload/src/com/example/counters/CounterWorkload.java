package com.example.counters;

import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** Additions to counters. A command is the number of a store and an amount. */
public final class CounterWorkload implements Workload {
  @Override
  public byte[] createCommand(RandomGenerator random, int suggestedBytes) {
    return new byte[] {
      (byte) random.nextInt(Counters.STORE_COUNT), (byte) (1 + random.nextInt(100))
    };
  }

  @Override
  public WorkloadState openState(Path directory) throws IOException {
    return new Counters(directory);
  }
}
