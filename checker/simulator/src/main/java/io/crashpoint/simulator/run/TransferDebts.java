package io.crashpoint.simulator.run;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * The work of the snapshot chunks that each node has received since its own last progress. The
 * progress of other nodes must not pay for it, or their writes would hide an endless transfer.
 */
final class TransferDebts {
  private final long[] work;
  private final long[] startMicros;

  TransferDebts(int nodeCount) {
    work = new long[nodeCount];
    startMicros = new long[nodeCount];
  }

  /** Like {@link #clearDebt}, ignores the id of a client process. */
  void addDebt(int node, long amount, long nowMicros) {
    if (node < work.length) {
      startMicros[node] = work[node] == 0 ? nowMicros : startMicros[node];
      work[node] += amount;
    }
  }

  void clearDebt(int node) {
    if (node < work.length) {
      work[node] = 0;
    }
  }

  void clearDebts() {
    Arrays.fill(work, 0);
  }

  /** Returns the largest debt, less what {@code creditOfMicros} grants for its age. */
  long findMaxDebt(long nowMicros, LongUnaryOperator creditOfMicros) {
    long maxDebt = 0;
    for (int node = 0; node < work.length; node++) {
      if (work[node] > maxDebt) {
        maxDebt =
            Math.max(
                maxDebt, work[node] - creditOfMicros.applyAsLong(nowMicros - startMicros[node]));
      }
    }
    return maxDebt;
  }
}
