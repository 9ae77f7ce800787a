package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.internal.Encoding;
import java.nio.ByteBuffer;

/** The term and a checksum of each entry of a log, to compare logs that do not fit in memory. */
final class LogDigest {
  private final long firstIndex;
  private final long[] terms;
  private final int[] checksums;

  LogDigest(StoredHistory history) {
    firstIndex = history.baseIndex() + 1;
    terms = new long[history.entries().size()];
    checksums = new int[terms.length];
    for (int position = 0; position < terms.length; position++) {
      LogEntry entry = history.entries().get(position);
      ByteBuffer buffer = ByteBuffer.allocate(Encoding.getSize(entry));
      Encoding.putEntry(buffer, entry);
      terms[position] = entry.term();
      checksums[position] = Encoding.computeChecksum(buffer, 0, buffer.position());
    }
  }

  /**
   * Returns the first index at which both logs have one term but different entries, or 0. In one
   * cluster, a term has one leader, which creates one entry for an index.
   */
  long findContradiction(LogDigest other) {
    long endIndex = Math.min(firstIndex + terms.length, other.firstIndex + other.terms.length);
    for (long index = Math.max(firstIndex, other.firstIndex); index < endIndex; index++) {
      int position = (int) (index - firstIndex);
      int otherPosition = (int) (index - other.firstIndex);
      if (terms[position] == other.terms[otherPosition]
          && checksums[position] != other.checksums[otherPosition]) {
        return index;
      }
    }
    return 0;
  }
}
