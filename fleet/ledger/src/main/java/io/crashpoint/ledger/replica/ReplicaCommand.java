package io.crashpoint.ledger.replica;

import io.crashpoint.ledger.message.Codec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An entry of the Raft log: the encoded {@link Changes} of one transaction, or a part of them.
 *
 * @param transactionId random, so that the parts of two transactions never mix
 * @param baseVersion the version that the transaction read; the command changes no other
 */
record ReplicaCommand(
    long transactionId, long baseVersion, int partIndex, int partCount, byte[] part) {
  private static final int MAX_PART_BYTES = 4 << 20;

  /** One statement, with the parameters of each of its executions. */
  record Update(String sql, List<Object[]> rows) {}

  /** A replica on which {@code updates} change another number of rows has diverged. */
  record Changes(List<Update> updates, long changedRowCount) {}

  static List<ReplicaCommand> splitChanges(long transactionId, long baseVersion, Changes changes) {
    byte[] bytes = Codec.encodeValue(changes);
    int partCount = (bytes.length - 1) / MAX_PART_BYTES + 1;
    return IntStream.range(0, partCount)
        .mapToObj(
            index ->
                new ReplicaCommand(
                    transactionId,
                    baseVersion,
                    index,
                    partCount,
                    Arrays.copyOfRange(
                        bytes,
                        index * MAX_PART_BYTES,
                        Math.min(bytes.length, (index + 1) * MAX_PART_BYTES))))
        .toList();
  }
}
