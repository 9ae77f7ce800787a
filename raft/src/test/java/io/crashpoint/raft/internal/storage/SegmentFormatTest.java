package io.crashpoint.raft.internal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SegmentFormatTest {
  private static final Path PATH = Path.of("segment");

  /** A segment of several batches, and where the last batch begins. */
  private record Sample(
      byte[] content, List<LogEntry> entries, int lastBatchOffset, int syncedEntryCount) {}

  @Property(seed = "1")
  void decodesWhatWasEncoded(@ForAll Random random) throws IOException {
    Sample sample = createSample(random);

    assertThat(decodeEntries(sample.content()))
        .usingRecursiveComparison()
        .isEqualTo(sample.entries());
  }

  @Property(seed = "1", tries = 5000)
  void tornLastBatchKeepsEverySyncedEntry(@ForAll Random random) throws IOException {
    Sample sample = createSample(random);
    int offset = sample.lastBatchOffset();
    byte[] content =
        Arrays.copyOf(sample.content(), random.nextInt(offset + 1, sample.content().length + 1));
    for (int count = random.nextInt(4); count > 0; count--) {
      content[random.nextInt(offset, content.length)] = (byte) random.nextInt();
    }

    List<LogEntry> entries = decodeEntries(content);

    assertThat(entries).hasSizeGreaterThanOrEqualTo(sample.syncedEntryCount());
    assertThat(entries)
        .usingRecursiveComparison()
        .isEqualTo(sample.entries().subList(0, entries.size()));
  }

  @Property(seed = "1", tries = 5000)
  void damageBeforeLastBatchIsDetected(@ForAll Random random) {
    Sample sample = createSample(random);
    sample.content()[random.nextInt(sample.lastBatchOffset())] ^= (byte) random.nextInt(1, 256);

    assertThatThrownBy(() -> decodeEntries(sample.content()))
        .isInstanceOf(CorruptStorageException.class);
  }

  @Property(seed = "1")
  void arbitraryBytesAreRejected(@ForAll byte[] content) {
    assertThatThrownBy(() -> decodeEntries(content)).isInstanceOf(CorruptStorageException.class);
  }

  private static List<LogEntry> decodeEntries(byte[] content) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    Path path =
        Files.write(Files.createTempFile("segment", ".log"), content, StandardOpenOption.APPEND);
    try (SegmentReader file = new SegmentReader(new StorageFiles(), path)) {
      SegmentFormat.decodeSegment(path, file, entries::add);
    } finally {
      Files.delete(path);
    }
    return entries;
  }

  private static Sample createSample(Random random) {
    ByteBuffer file =
        ByteBuffer.allocate(4096).put(SegmentFormat.encodeHeader(new Segment(PATH, 0, 0)));
    List<LogEntry> entries = new ArrayList<>();
    int batchOffset = 0;
    int syncedEntryCount = 0;
    for (int batchCount = random.nextInt(1, 5); batchCount > 0; batchCount--) {
      batchOffset = file.position();
      syncedEntryCount = entries.size();
      for (int entryCount = random.nextInt(1, 5); entryCount > 0; entryCount--) {
        byte[] payload = new byte[random.nextInt(100)];
        random.nextBytes(payload);
        entries.add(new LogEntry.Command(entries.size() + 1, 1, payload));
      }
      ByteBuffer batch = ByteBuffer.allocate(1024);
      SegmentFormat.putRecords(
          batch, entries.subList(syncedEntryCount, entries.size()), batchOffset, entries.size());
      file.put(batch.flip());
    }
    return new Sample(
        Arrays.copyOf(file.array(), file.position()), entries, batchOffset, syncedEntryCount);
  }
}
