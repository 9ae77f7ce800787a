package com.example.variants;

import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Transfers between accounts. A command is the source, the target and an amount. */
public abstract class TransferWorkload implements Workload {
  @Override
  public byte[] createCommand(RandomGenerator random, int suggestedBytes) {
    return new byte[] {
      (byte) random.nextInt(8), (byte) random.nextInt(8), (byte) random.nextInt(1, 4)
    };
  }

  @Override
  public WorkloadState openState(Path directory) throws IOException {
    String variant = getName();
    return switch (variant) {
      case "rocks-ingest" -> new IngestingState(directory);
      case "durable-segments" -> new SegmentState(directory);
      default ->
          variant.startsWith("rocks-")
              ? new WalState(variant, directory)
              : new JournalState(variant, directory);
    };
  }

  /** Returns the balances that {@code command} changes. */
  static Table computeChanges(long index, byte[] command, Table balances) {
    Table changes = new Table(index);
    if (command[0] != command[1]) {
      changes.values().put((long) command[0], balances.getValue(command[0]) - command[2]);
      changes.values().put((long) command[1], balances.getValue(command[1]) + command[2]);
    }
    return changes;
  }

  static void checkTotal(Stream<Table> balances) {
    long total = balances.flatMap(table -> table.values().values().stream()).reduce(0L, Long::sum);
    if (total != 0) {
      throw new AssertionError("the balances add up to " + total + ", expected 0");
    }
  }
}
