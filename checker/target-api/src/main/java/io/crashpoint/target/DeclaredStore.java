package io.crashpoint.target;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * Makes the calls of a store that does no Java file I/O into crash points. Each call is one record
 * in a journal on the simulated disk, and a flush is a sync. At a restart the adapter creates an
 * empty store and replays the calls that survived; the library then restores by its own code.
 *
 * <p>Layout: format version (int), then records. A record is a header (payload size, call ordinal,
 * flush flag), the payload, and a CRC-32C of both. Recovery keeps a prefix of the records: it stops
 * at the first damaged one, and durably truncates the file so that no later record can reappear.
 * The journal is never compacted.
 *
 * @param <C> the store's calls; their names appear in fault addresses and timelines
 */
public final class DeclaredStore<C extends Enum<C>> {
  /** Which calls after the last flush may survive a crash. */
  public enum Atomicity {
    /** Any prefix, as in an append-only file. */
    CALL,
    /** All calls through a flush that was in progress, or none, as in a database transaction. */
    TRANSACTION
  }

  /** Applies one surviving call to the new store. */
  public interface Replayer<C> {
    /** Repeats {@code call}, which was recorded with {@code payload}, on the new store. */
    void replayCall(C call, byte[] payload) throws IOException;
  }

  private record Entry(int callOrdinal, int payloadOffset, int payloadBytes, long endOffset) {}

  /** The name of the journal in a node's data directory. */
  public static final String FILE_NAME = "store-journal";

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + Short.BYTES + 1;

  private final NodeEnvironment environment;
  private final FileChannel channel;

  private DeclaredStore(NodeEnvironment environment, FileChannel channel) {
    this.environment = environment;
    this.channel = channel;
  }

  /** Creates the empty journal; call it from {@link Target#formatNode}. */
  public static void formatJournal(NodeEnvironment environment) throws IOException {
    Files.write(
        environment.getDataDirectory().resolve(FILE_NAME),
        ByteBuffer.allocate(Integer.BYTES).putInt(FORMAT_VERSION).array());
  }

  /** Opens the journal, and gives {@code replayer} each surviving call in order. */
  public static <C extends Enum<C>> DeclaredStore<C> openJournal(
      NodeEnvironment environment, Class<C> callType, Atomicity atomicity, Replayer<C> replayer)
      throws IOException {
    FileChannel channel =
        FileChannel.open(
            environment.getDataDirectory().resolve(FILE_NAME),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(channel.size()));
    while (content.hasRemaining()) {
      channel.read(content);
    }
    int version = content.flip().getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          FILE_NAME + " has format version " + version + "; expected " + FORMAT_VERSION);
    }
    C[] calls = callType.getEnumConstants();
    long endOffset = Integer.BYTES;
    for (Entry entry : parseEntries(content, atomicity)) {
      byte[] payload = new byte[entry.payloadBytes()];
      content.get(entry.payloadOffset(), payload);
      replayer.replayCall(calls[entry.callOrdinal()], payload);
      endOffset = entry.endOffset();
    }
    if (endOffset < content.limit()) {
      channel.truncate(endOffset).force(false);
    }
    return new DeclaredStore<>(environment, channel);
  }

  /** Records a call that the store may buffer. Make the real call first: it may be refused. */
  public void recordCall(C call, byte[] payload) throws IOException {
    appendRecord(call, payload, false);
  }

  /** Records a call that makes itself and all earlier calls durable. */
  public void recordFlushingCall(C call, byte[] payload) throws IOException {
    appendRecord(call, payload, true);
  }

  private void appendRecord(C call, byte[] payload, boolean flush) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + payload.length + Integer.BYTES);
    buffer.putInt(payload.length).putShort((short) call.ordinal()).put((byte) (flush ? 1 : 0));
    buffer.put(payload);
    buffer.putInt(computeChecksum(buffer, 0, buffer.position())).flip();
    environment.setStorageRole(call.name().toLowerCase(Locale.ROOT).replace('_', '-'));
    try {
      writeRecord(buffer);
      if (flush) {
        channel.force(false);
      }
    } finally {
      environment.setStorageRole(null);
    }
  }

  /** After a failure, the next record overwrites the torn one, at which recovery would stop. */
  private void writeRecord(ByteBuffer record) throws IOException {
    try {
      while (record.hasRemaining()) {
        channel.write(record);
      }
    } catch (IOException exception) {
      if (channel.isOpen()) {
        channel.position(channel.position() - record.position());
      }
      throw exception;
    }
  }

  private static List<Entry> parseEntries(ByteBuffer content, Atomicity atomicity) {
    List<Entry> entries = new ArrayList<>();
    int survivingCount = 0;
    while (content.remaining() >= HEADER_BYTES + Integer.BYTES) {
      int startOffset = content.position();
      int payloadBytes = content.getInt();
      int callOrdinal = content.getShort();
      boolean flush = content.get() != 0;
      if (payloadBytes < 0 || payloadBytes > content.remaining() - Integer.BYTES) {
        break;
      }
      int payloadOffset = content.position();
      if (content.position(payloadOffset + payloadBytes).getInt()
          != computeChecksum(content, startOffset, HEADER_BYTES + payloadBytes)) {
        break;
      }
      entries.add(new Entry(callOrdinal, payloadOffset, payloadBytes, content.position()));
      if (flush || atomicity == Atomicity.CALL) {
        survivingCount = entries.size();
      }
    }
    return entries.subList(0, survivingCount);
  }

  private static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, length));
    return (int) checksum.getValue();
  }
}
