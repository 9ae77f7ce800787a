package io.crashpoint.targets.kafka;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.VotersRecord;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.ControlRecord;
import org.apache.kafka.raft.VoterSet;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.server.common.serialization.RecordSerde;

/** Converts between Kafka's records and commands, log entries and snapshot metadata. */
final class RecordCodec {
  /** Exceeds the size of a snapshot's first batch, which holds its voters. */
  static final int MAX_CONTROL_BATCH_BYTES = 4096;

  static final RecordSerde<byte[]> SERDE =
      new RecordSerde<>() {
        @Override
        public int recordSize(byte[] data, ObjectSerializationCache cache) {
          return data.length;
        }

        @Override
        public void write(byte[] data, ObjectSerializationCache cache, Writable output) {
          output.writeByteArray(data);
        }

        @Override
        public byte[] read(Readable input, int size) {
          return input.readArray(size);
        }
      };

  private RecordCodec() {}

  /** Returns false for bytes that were read from a file range after the log had rewritten it. */
  static boolean areBatchesValid(Records records) {
    try {
      records.batches().forEach(RecordBatch::ensureValid);
      return true;
    } catch (KafkaException exception) {
      return false;
    }
  }

  static List<LogEntry> decodeEntries(RecordBatch batch) {
    List<LogEntry> entries = new ArrayList<>();
    for (Record record : batch) {
      long commandHash =
          batch.isControlBatch() ? 0 : Digests.hashCommand(Utils.toArray(record.value()));
      Configuration configuration =
          batch.isControlBatch()
                  && ControlRecord.of(record.key(), record.value()).message()
                      instanceof VotersRecord voters
              ? Replicas.toConfiguration(VoterSet.fromVotersRecord(voters))
              : null;
      entries.add(
          new LogEntry(
              record.offset() + 1, batch.partitionLeaderEpoch(), commandHash, configuration));
    }
    return entries;
  }

  /**
   * Returns the metadata of the snapshot {@code id}, whose file begins with {@code records}. One
   * without voters stands for {@code staticVoters}, which are empty in a dynamic quorum.
   */
  static SnapshotMetadata decodeSnapshotMetadata(
      OffsetAndEpoch id, Records records, Configuration staticVoters) {
    Configuration configuration =
        decodeEntries(records.batches().iterator().next()).stream()
            .map(LogEntry::configuration)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(staticVoters);
    return new SnapshotMetadata(id.offset(), id.epoch(), configuration);
  }
}
