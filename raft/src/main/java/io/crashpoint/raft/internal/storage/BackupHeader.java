package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.BackupSummary;
import io.crashpoint.raft.internal.Encoding;
import java.nio.ByteBuffer;

/**
 * The first frame of a backup. A backup is written and read in one pass:
 *
 * <pre>
 * file:  magic, version, the header's frame, a frame for each snapshot block, one for each entry
 * frame: size, content, checksum of all earlier bytes of the file except the checksums
 * </pre>
 *
 * <p>The header says how much follows, so a file that is cut between two frames is refused too. It
 * names no voters: a restore chooses them.
 *
 * @param snapshotIndex 0 if there is no snapshot
 */
record BackupHeader(
    BackupSummary summary, long snapshotIndex, long snapshotTerm, long snapshotBytes) {
  static final int MAGIC = 0x4350424b;
  static final int VERSION = 1;

  byte[] encodeHeader() {
    ByteBuffer buffer = ByteBuffer.allocate(Encoding.CLUSTER_ID_BYTES + 5 * Long.BYTES);
    Encoding.putClusterId(buffer, summary.clusterId());
    buffer.putLong(summary.lastIndex()).putLong(summary.lastTerm());
    return buffer.putLong(snapshotIndex).putLong(snapshotTerm).putLong(snapshotBytes).array();
  }

  static BackupHeader decodeHeader(ByteBuffer buffer) {
    return new BackupHeader(
        new BackupSummary(
            Encoding.getClusterId(buffer),
            Encoding.getCounter(buffer),
            Encoding.getCounter(buffer)),
        Encoding.getCounter(buffer),
        Encoding.getCounter(buffer),
        Encoding.getCounter(buffer));
  }
}
