package io.crashpoint.targets.kafka;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.UnalignedMemoryRecords;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RawSnapshotWriter;

/** Reports the moment from which a downloaded snapshot may survive a crash. */
final class ObservedDownload implements RawSnapshotWriter {
  private final RawSnapshotWriter writer;
  private final Consumer<Event.Claim> claims;
  private final Configuration staticVoters;
  private final ByteBuffer firstBytes = ByteBuffer.allocate(RecordCodec.MAX_CONTROL_BATCH_BYTES);

  ObservedDownload(
      RawSnapshotWriter writer, Consumer<Event.Claim> claims, Configuration staticVoters) {
    this.writer = writer;
    this.claims = claims;
    this.staticVoters = staticVoters;
  }

  @Override
  public void append(UnalignedMemoryRecords records) {
    ByteBuffer chunk = records.buffer();
    firstBytes.put(
        chunk.slice(chunk.position(), Math.min(chunk.remaining(), firstBytes.remaining())));
    writer.append(records);
  }

  @Override
  public void append(MemoryRecords records) {
    append(new UnalignedMemoryRecords(records.buffer()));
  }

  @Override
  public void freeze() {
    Records records = MemoryRecords.readableRecords(firstBytes.flip());
    claims.accept(
        new Event.InstallStarted(
            RecordCodec.decodeSnapshotMetadata(snapshotId(), records, staticVoters)));
    writer.freeze();
  }

  @Override
  public OffsetAndEpoch snapshotId() {
    return writer.snapshotId();
  }

  @Override
  public long sizeInBytes() {
    return writer.sizeInBytes();
  }

  @Override
  public boolean isFrozen() {
    return writer.isFrozen();
  }

  @Override
  public void close() {
    writer.close();
  }
}
