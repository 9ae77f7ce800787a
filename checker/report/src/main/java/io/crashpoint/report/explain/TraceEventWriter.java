package io.crashpoint.report.explain;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.model.NodeView;
import io.crashpoint.report.explain.TimelineEntry.Kind;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Writes a timeline in the JSON form of the Trace Event Format, which Perfetto opens. A node is a
 * process, its indexes are counters, and a message is a flow between two slices.
 */
public final class TraceEventWriter {
  /** Separates the entries of one virtual instant, so that they keep their order and never nest. */
  private static final long SPACING_NANOS = 2;

  private record Track(int processId, String name) {}

  private final SequenceWriter output;
  private final Set<Integer> processIds = new HashSet<>();
  private final Map<Track, Integer> threadIds = new HashMap<>();
  private final Map<Track, Long> counterValues = new HashMap<>();
  private long nowNanos;

  private TraceEventWriter(SequenceWriter output) {
    this.output = output;
  }

  public static void writeTimeline(List<TimelineEntry> entries, Path file) throws IOException {
    try (SequenceWriter output = new ObjectMapper().writer().writeValuesAsArray(file.toFile())) {
      TraceEventWriter writer = new TraceEventWriter(output);
      for (TimelineEntry entry : entries) {
        writer.writeEntry(entry);
      }
    }
  }

  private void writeEntry(TimelineEntry entry) throws IOException {
    nowNanos = Math.max(nowNanos + SPACING_NANOS, 1_000 * entry.timeMicros());
    String category = ValueType.formatName(entry.kind());
    Track track =
        new Track(
            entry.node() - NodeSet.NO_NODE + 1,
            entry.threadName().isEmpty() ? "simulator" : entry.threadName());
    if (processIds.add(track.processId())) {
      writeMetadata(
          "process_name",
          track.processId(),
          track.processId(),
          entry.kind() == Kind.STEP ? "steps" : "node " + NodeSet.formatNode(entry.node()));
    }
    // A preemption lasts, so it has a track of its own.
    Track sliceTrack =
        entry.durationMicros() == 0
            ? track
            : new Track(track.processId(), track.name() + " (preempted)");
    ObjectNode slice =
        createEvent("X", category, entry.text(), sliceTrack)
            .put("dur", BigDecimal.valueOf(Math.max(1, 1_000 * entry.durationMicros()), 3));
    ObjectNode arguments =
        slice.putObject("args").put("event", entry.eventNumber()).put("state", entry.formatState());
    entry.frames().forEach(line -> arguments.withArrayProperty("stack").add(line.frame()));
    output.write(slice);
    if (entry.event() instanceof Event.MessageSent sent) {
      output.write(
          createEvent("s", category, category, track)
              .put("id", Long.toHexString(sent.messageId())));
    } else if (entry.event() instanceof Event.MessageReceived received) {
      output.write(
          createEvent("f", category, category, track)
              .put("id", Long.toHexString(received.messageId()))
              .put("bp", "e"));
    }
    NodeView state = entry.state();
    if (state != null) {
      String prefix = entry.groupName().isEmpty() ? "" : entry.groupName() + ": ";
      writeCounter(track, prefix + "term", state.term());
      writeCounter(track, prefix + "is leader", state.leader() ? 1 : 0);
      writeCounter(track, prefix + "last index", state.lastIndex());
      writeCounter(track, prefix + "durable index", state.durableIndex());
      writeCounter(track, prefix + "commit index", state.commitIndex());
      writeCounter(track, prefix + "snapshot index", state.snapshotIndex());
    }
  }

  private void writeCounter(Track track, String name, long value) throws IOException {
    if (!Objects.equals(counterValues.put(new Track(track.processId(), name), value), value)) {
      ObjectNode counter = createEvent("C", "state", name, track);
      counter.putObject("args").put("value", value);
      output.write(counter);
    }
  }

  private ObjectNode createEvent(String phase, String category, String name, Track track)
      throws IOException {
    Integer threadId = threadIds.get(track);
    if (threadId == null) {
      // No thread has the id of a process.
      threadId = 1_000 + threadIds.size();
      threadIds.put(track, threadId);
      writeMetadata("thread_name", track.processId(), threadId, track.name());
    }
    return JsonNodeFactory.instance
        .objectNode()
        .put("ph", phase)
        .put("cat", category)
        .put("name", name)
        .put("pid", track.processId())
        .put("tid", threadId)
        .put("ts", BigDecimal.valueOf(nowNanos, 3));
  }

  private void writeMetadata(String type, int processId, int threadId, String name)
      throws IOException {
    output.write(
        Map.of(
            "ph",
            "M",
            "name",
            type,
            "pid",
            processId,
            "tid",
            threadId,
            "args",
            Map.of("name", name)));
  }
}
