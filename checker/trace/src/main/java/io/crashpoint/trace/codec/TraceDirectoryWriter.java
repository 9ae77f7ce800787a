package io.crashpoint.trace.codec;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.NodeSet;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes a trace directory: a manifest and a file for each node. Not thread-safe. */
public final class TraceDirectoryWriter implements EventSink, Closeable {
  private record NodeFile(FileChannel channel, OutputStream output) {}

  private final Path directory;
  private final TraceEncoding encoding;
  private final LineCodec codec;
  private final Map<Integer, NodeFile> files = new TreeMap<>();
  private int version = TraceManifest.VERSION;
  private long nextStep;

  private TraceDirectoryWriter(Path directory, TraceEncoding encoding, long firstStep) {
    this.directory = directory;
    this.encoding = encoding;
    codec = encoding.createCodec();
    nextStep = firstStep;
  }

  /**
   * Starts the trace of a run whose events all arrive here, in real-time order. It replaces an
   * earlier such trace, which its seed reproduces, and refuses to replace any other data.
   */
  public static TraceDirectoryWriter createOrdered(
      Path directory, TraceManifest manifest, TraceEncoding encoding) throws IOException {
    Files.createDirectories(directory);
    List<Path> earlierFiles = TraceDirectoryReader.listTraceFiles(directory);
    for (Path file : earlierFiles) {
      TraceRecord first = TraceDirectoryReader.readFirstRecord(file);
      if (first == null ? Files.size(file) > 0 : first.step() == TraceRecord.NO_STEP) {
        throw new FileAlreadyExistsException(
            file.toString(),
            null,
            "holds a recorded trace or other data; choose another directory");
      }
    }
    if (Files.exists(directory.resolve(TraceManifest.FILE_NAME))) {
      // Fails if the file belongs to something other than a trace.
      TraceManifest.readFrom(directory);
    }
    for (Path file : earlierFiles) {
      Files.delete(file);
    }
    manifest.writeTo(directory, TraceManifest.VERSION);
    return new TraceDirectoryWriter(directory, encoding, 0);
  }

  /**
   * Continues the trace of a real node. Processes may share {@code directory} if each records
   * another node.
   */
  public static TraceDirectoryWriter openForAppend(
      Path directory, TraceManifest manifest, TraceEncoding encoding) throws IOException {
    Files.createDirectories(directory);
    Path manifestFile = directory.resolve(TraceManifest.FILE_NAME);
    if (!Files.exists(manifestFile)) {
      manifest.writeTo(directory, TraceManifest.VERSION);
    } else if (!manifest.implies(TraceManifest.readFrom(directory))) {
      throw new FileAlreadyExistsException(
          manifestFile.toString(), null, "describes another cluster than " + manifest);
    }
    return new TraceDirectoryWriter(directory, encoding, TraceRecord.NO_STEP);
  }

  /** Returns the last incarnation in the file of {@code node}, or 0 if it holds none. */
  public int findLastIncarnation(int node) throws IOException {
    int incarnation = 0;
    if (Files.exists(getPath(node))) {
      try (var reader = new TraceFileReader(getPath(node))) {
        for (TraceRecord record = reader.readRecord();
            record != null;
            record = reader.readRecord()) {
          incarnation = record.incarnation();
        }
      }
    }
    return incarnation;
  }

  /** Buffers the event; throws {@link UncheckedIOException} if a write fails. */
  @Override
  public void accept(int node, int incarnation, long sequence, Event event) {
    appendLine(node, incarnation, sequence, event, Integer.MAX_VALUE);
  }

  /**
   * Like {@link #accept}, and returns the bytes written. An event whose line a reader would refuse
   * for its length is left out, which is a gap, and the result is 0.
   */
  public int appendIfReadable(int node, int incarnation, long sequence, Event event) {
    return appendLine(node, incarnation, sequence, event, TraceFileReader.MAX_LINE_BYTES);
  }

  private int appendLine(int node, int incarnation, long sequence, Event event, int maxBytes) {
    long step = nextStep == TraceRecord.NO_STEP ? nextStep : nextStep++;
    try {
      byte[] line = codec.encodeLine(new TraceRecord(node, incarnation, sequence, step, event));
      if (line.length > maxBytes) {
        return 0;
      }
      int requiredVersion = TraceManifest.getRequiredVersion(event);
      if (requiredVersion > version) {
        TraceManifest.raiseVersion(directory, requiredVersion);
        version = requiredVersion;
      }
      NodeFile file = files.get(node);
      if (file == null) {
        file = openFile(getPath(node));
        files.put(node, file);
      }
      file.output().write(line);
      file.output().write('\n');
      return line.length + 1;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Hands the buffered events to the operating system, so that they survive a process kill. */
  public void flushEvents() throws IOException {
    for (NodeFile file : files.values()) {
      file.output().flush();
    }
  }

  /** Makes the accepted events survive a power loss. */
  public void syncEvents() throws IOException {
    flushEvents();
    for (NodeFile file : files.values()) {
      file.channel().force(false);
    }
  }

  @Override
  public void close() throws IOException {
    for (NodeFile file : files.values()) {
      file.output().close();
    }
  }

  private Path getPath(int node) {
    return directory.resolve(NodeSet.formatNode(node) + encoding.extension);
  }

  private static NodeFile openFile(Path path) throws IOException {
    removeCutLine(path);
    FileChannel channel = FileChannel.open(path, StandardOpenOption.APPEND);
    return new NodeFile(
        channel, new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16));
  }

  /** Creates the file, or removes the bytes that a crash left after its last line feed. */
  private static void removeCutLine(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long length = file.length();
      for (; length > 0; length--) {
        file.seek(length - 1);
        if (file.read() == '\n') {
          break;
        }
      }
      file.setLength(length);
    }
  }
}
