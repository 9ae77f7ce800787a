package io.crashpoint.triage.attribution;

import io.crashpoint.trace.Event;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The events that replaced a part of one node's history. Where no message is decoded, every bug in
 * a catch-up shows as a wrong history, and only the kind of catch-up tells them apart.
 */
final class HistoryChanges {
  private final NavigableMap<Long, String> suffixesByEventIndex = new TreeMap<>();
  private long highestAppliedIndex;

  /** The event at which the node last applied a command that it had never applied. */
  private long progressEventIndex = -1;

  void recordEvent(long eventIndex, int incarnation, Event event) {
    if (event instanceof Event.Applied applied && applied.index() > highestAppliedIndex) {
      highestAppliedIndex = applied.index();
      progressEventIndex = eventIndex;
    } else if (event instanceof Event.Started && incarnation > 1) {
      suffixesByEventIndex.put(eventIndex, " after a restart");
    } else if (event instanceof Event.LogTruncated) {
      suffixesByEventIndex.put(eventIndex, " after a truncation");
    } else if (event instanceof Event.InstallStarted) {
      suffixesByEventIndex.put(eventIndex, " after an unfinished install");
    } else if (event instanceof Event.InstallFinished) {
      suffixesByEventIndex.put(eventIndex, " after an install");
    }
  }

  /** Returns the suffix of a signature for the last change through {@code eventIndex}, or "". */
  String formatLastChange(long eventIndex) {
    return formatChange(suffixesByEventIndex.floorEntry(eventIndex));
  }

  /** Like {@link #formatLastChange}, for a change that no correctly applied command followed. */
  String formatChangeSinceProgress() {
    return formatChange(suffixesByEventIndex.tailMap(progressEventIndex, false).lastEntry());
  }

  private static String formatChange(Map.@Nullable Entry<Long, String> change) {
    return change == null ? "" : change.getValue();
  }
}
