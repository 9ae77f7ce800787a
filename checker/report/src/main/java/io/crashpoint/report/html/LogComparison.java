package io.crashpoint.report.html;

import io.crashpoint.model.NodeView;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.RecoveredState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The end of a node's log before a crash and after its recovery, index by index.
 *
 * @param before the CSS class of each index before the crash
 * @param after the same after the recovery
 */
public record LogComparison(long firstIndex, List<String> before, List<String> after) {
  private static final int MAX_INDEX_COUNT = 24;

  public static LogComparison compareLogs(NodeView view, RecoveredState state) {
    long snapshotIndex = state.snapshot() == null ? 0 : state.snapshot().index();
    Set<Long> recovered = state.entries().stream().map(LogEntry::index).collect(Collectors.toSet());
    long promisedIndex = Math.max(view.durableIndex(), view.acknowledgedIndex());
    long lastIndex = Math.max(view.lastIndex(), state.lastIndex());
    long firstIndex =
        Math.max(
            1,
            Math.min(
                lastIndex - MAX_INDEX_COUNT + 1, Math.min(promisedIndex, state.lastIndex()) - 3));
    List<String> before = new ArrayList<>();
    List<String> after = new ArrayList<>();
    for (long index = firstIndex;
        index <= Math.min(lastIndex, firstIndex + MAX_INDEX_COUNT - 1);
        index++) {
      if (index <= view.snapshotIndex() || index > view.lastIndex()) {
        before.add(index > view.lastIndex() ? "absent" : "covered");
      } else {
        before.add(index <= promisedIndex ? "durable" : "volatile");
      }
      if (index <= snapshotIndex || recovered.contains(index)) {
        after.add(index <= snapshotIndex ? "covered" : "durable");
      } else {
        after.add(index <= Math.max(promisedIndex, state.lastIndex()) ? "missing" : "absent");
      }
    }
    return new LogComparison(firstIndex, before, after);
  }
}
