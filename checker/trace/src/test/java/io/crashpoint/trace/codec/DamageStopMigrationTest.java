package io.crashpoint.trace.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamageStopMigrationTest {
  private static final String CHECKSUM_REASON =
      "io.crashpoint.raft.internal.storage.CorruptStorageException: /kv/A/hard-state: checksum mismatch in 73 bytes";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "DAMAGE_DETECTED,false," + CHECKSUM_REASON,
    "DAMAGE_DETECTED,false,java.io.EOFException: 12 bytes are missing at offset 4096",
    "DAMAGE_DETECTED,false,java.nio.file.NoSuchFileException: kv/A/snapshot",
    "STOPPED,true," + CHECKSUM_REASON,
    "STOPPED,false," + CHECKSUM_REASON + " at Records.readRecord(Records.java:40)",
    "STOPPED,false,java.nio.file.NoSuchFileException: /var/lib/other/meta",
    "STOPPED,false,java.lang.IllegalStateException: checksum mismatch"
  })
  void migratesOnlyTheDamageThatAServerRecorded(
      Event.FailureKind expectedKind, boolean simulated, String reason) throws IOException {
    var manifest = new TraceManifest(ProtocolProfile.JOINT_CONSENSUS, Configuration.EMPTY, true);
    try (var writer =
        simulated
            ? TraceDirectoryWriter.createOrdered(directory, manifest, TraceEncoding.BINARY)
            : TraceDirectoryWriter.openForAppend(directory, manifest, TraceEncoding.BINARY)) {
      writer.accept(0, 1, 0, new Event.Failed(Event.FailureKind.STOPPED, reason, false));
    }
    List<Event> events = new ArrayList<>();
    new TraceDirectoryReader(directory)
        .readByNode((node, incarnation, sequence, event) -> events.add(event));
    assertThat(events).containsExactly(new Event.Failed(expectedKind, reason, false));
  }
}
