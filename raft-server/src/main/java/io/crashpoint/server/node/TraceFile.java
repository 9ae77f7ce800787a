package io.crashpoint.server.node;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.targets.raft.RaftTarget;
import io.crashpoint.targets.raft.TraceConversions;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.codec.TraceDirectoryWriter;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One node's files in the trace directory. Any call may block for as long as that disk hangs. */
final class TraceFile {
  private static final String DEVICE_ATTRIBUTE = "unix:dev";

  private final int nodeId;
  private final TraceDirectoryWriter writer;
  private final Path positionFile;
  private final TracePosition initialPosition;
  private final Object deviceId;
  private long remainingBytes;

  TraceFile(int nodeId, ClusterConfig config, Path traceDirectory) throws IOException {
    this.nodeId = nodeId;
    String name = NodeNames.formatName(nodeId);
    writer = openWriter(config, traceDirectory);
    positionFile = traceDirectory.resolve(name + ".incarnation");
    if (Files.notExists(positionFile)) {
      new TracePosition(writer.findLastIncarnation(nodeId), 0).writeFile(positionFile);
    }
    deviceId = Files.getAttribute(traceDirectory, DEVICE_ATTRIBUTE);
    initialPosition = TracePosition.readFile(positionFile);
    remainingBytes = config.settings().traceLimitBytes() - measureTraceBytes(traceDirectory, name);
  }

  boolean isOnDeviceOf(Path path) throws IOException {
    return deviceId.equals(Files.getAttribute(path, DEVICE_ATTRIBUTE));
  }

  TracePosition getInitialPosition() {
    return initialPosition;
  }

  /** Implements {@link TraceRecorder.TraceOutput}. */
  int saveEvents(Path nodeDirectory, int incarnation, List<TraceRecorder.NumberedEvent> events)
      throws IOException {
    if (remainingBytes <= 0) {
      throw new IOException("it has reached trace_limit_bytes");
    }
    long firstSequence = events.get(0).sequence();
    // Without a claim in the batch, as on an idle node, a rollback contradicts nothing in it.
    if (firstSequence == 0 || events.stream().anyMatch(event -> isClaim(event.event()))) {
      TracePosition position = new TracePosition(incarnation, firstSequence);
      position.writeFile(Incarnation.getPositionFile(nodeDirectory));
      position.writeFile(positionFile);
    }
    int droppedCount = 0;
    for (TraceRecorder.NumberedEvent event : events) {
      int byteCount = writer.appendIfReadable(nodeId, incarnation, event.sequence(), event.event());
      remainingBytes -= byteCount;
      droppedCount += byteCount == 0 ? 1 : 0;
    }
    if (remainingBytes <= 0) {
      long nextSequence = events.get(events.size() - 1).sequence() + 1;
      writer.accept(nodeId, incarnation, nextSequence, new Event.RecordingStopped());
    }
    writer.syncEvents();
    return droppedCount;
  }

  private static boolean isClaim(Event event) {
    return event instanceof Event.Claim || event instanceof Event.Recovered;
  }

  private static TraceDirectoryWriter openWriter(ClusterConfig config, Path traceDirectory)
      throws IOException {
    if (!Files.exists(traceDirectory)) {
      PrivateDirectories.createDirectory(traceDirectory);
    }
    Configuration initialConfiguration =
        TraceConversions.convertConfiguration(
            io.crashpoint.raft.Configuration.ofVoters(
                NodeNames.parseNames(config.initialVoters())));
    return TraceDirectoryWriter.openForAppend(
        traceDirectory,
        new TraceManifest(
            new RaftTarget().getProtocolProfile(),
            initialConfiguration,
            /* orderedMessageIds= */ true),
        config.settings().traceEncoding());
  }

  private static long measureTraceBytes(Path traceDirectory, String name) throws IOException {
    long byteCount = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(traceDirectory, name + ".*")) {
      for (Path file : files) {
        byteCount += Files.size(file);
      }
    }
    return byteCount;
  }
}
