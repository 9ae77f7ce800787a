package io.crashpoint.cli;

import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.codec.TraceDirectoryWriter;
import io.crashpoint.trace.codec.TraceEncoding;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The trace of a run with several groups: a trace directory for each, named after the group. */
final class GroupTraceDirectories implements Closeable {
  private final Path directory;
  private final ProtocolProfile profile;
  private final Map<String, TraceDirectoryWriter> writersByGroup = new TreeMap<>();

  /** Refuses a {@code directory} that has files, which could pass for further groups of the run. */
  GroupTraceDirectories(Path directory, ProtocolProfile profile) throws IOException {
    this.directory = directory;
    this.profile = profile;
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      if (files.findAny().isPresent()) {
        throw new FileAlreadyExistsException(
            directory.toString(),
            null,
            "is not empty; the trace of several groups needs an empty directory");
      }
    }
  }

  /** Returns the groups' directories, or nothing if {@code directory} is the trace of one group. */
  static List<Path> listGroups(Path directory) throws IOException {
    if (!Files.isDirectory(directory) || Files.exists(directory.resolve(TraceManifest.FILE_NAME))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("group-"))
          .sorted()
          .toList();
    }
  }

  /** Deletes the groups that an instance of this class has written to {@code directory}. */
  static void deleteGroups(Path directory) throws IOException {
    for (Path group : listGroups(directory)) {
      try (Stream<Path> files = Files.list(group)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(group);
    }
  }

  EventSink getWriter(GroupTrace trace) {
    return writersByGroup.computeIfAbsent(trace.getName(), name -> createWriter(trace));
  }

  private TraceDirectoryWriter createWriter(GroupTrace trace) {
    TraceManifest manifest =
        new TraceManifest(profile, trace.getInitialConfiguration(), /* orderedMessageIds= */ false);
    try {
      return TraceDirectoryWriter.createOrdered(
          directory.resolve(trace.getName()), manifest, TraceEncoding.NDJSON);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    for (TraceDirectoryWriter writer : writersByGroup.values()) {
      writer.close();
    }
  }
}
