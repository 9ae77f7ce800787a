package io.crashpoint.model.rules;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A recovered snapshot and log, located in the history tree.
 *
 * @param snapshot the snapshot's entry; the root without a snapshot; null if no such entry exists
 * @param tip the last returned entry that continues the snapshot
 * @param defect the first way in which the snapshot and the log fail to form one history
 */
public record RecoveredHistory(@Nullable Entry snapshot, Entry tip, @Nullable Defect defect) {
  /**
   * Locates {@code state} in {@code history}.
   *
   * @param defineEntries whether to add entries that the tree lacks; otherwise the tree is only
   *     read
   */
  public static RecoveredHistory locateState(
      History history, RecoveredState state, boolean defineEntries) {
    SnapshotMetadata metadata = state.snapshot();
    Entry snapshot = history.root;
    if (metadata != null) {
      snapshot =
          defineEntries
              ? history.assumeEntry(metadata.index(), metadata.term())
              : history.findDefined(metadata.index(), metadata.term());
    }
    Defect defect =
        snapshot == null
            ? createDefect(
                SubCase.SNAPSHOT_NOT_IN_HISTORY, "a snapshot of an entry that no leader created")
            : null;
    Entry base = Objects.requireNonNullElse(snapshot, history.root);
    if (defineEntries && metadata != null) {
      history.recordSnapshot(base, metadata.configuration());
    }
    Entry tip = base;
    Entry previous = history.root;
    long nextIndex = Math.max(1, state.logStartIndex());
    if (defect == null && nextIndex > base.index + 1) {
      defect =
          createDefect(
              SubCase.GAP_AFTER_SNAPSHOT,
              "a log that starts at index "
                  + nextIndex
                  + " and a snapshot that ends at index "
                  + base.index);
    }
    for (LogEntry content : state.entries()) {
      Entry parent = previous != null && previous.index == content.index() - 1 ? previous : null;
      Entry entry =
          defineEntries
              ? history.defineEntry(
                  content, parent == null && base.index == content.index() - 1 ? base : parent)
              : history.findDefined(content.index(), content.term());
      Defect entryDefect = checkEntry(content, entry, nextIndex, parent, base);
      if (entry != null && entry.index > tip.index && !tip.isMissingFrom(entry)) {
        tip = entry;
      }
      defect = defect == null ? entryDefect : defect;
      previous = entry;
      nextIndex = content.index() + 1;
    }
    if (defect == null && nextIndex <= Math.max(base.index, state.lastIndex())) {
      defect =
          createDefect(
              state.lastIndex() < base.index
                  ? SubCase.LOG_ENDS_BEFORE_SNAPSHOT
                  : SubCase.HOLE_IN_LOG,
              "a log that lacks indexes "
                  + nextIndex
                  + " to "
                  + Math.max(base.index, state.lastIndex()));
    }
    if (defect == null
        && (state.lastIndex() != tip.index
            || (tip.index > 0 && state.lastTerm() != tip.term.number))) {
      defect =
          createDefect(
              SubCase.WRONG_LAST_ENTRY,
              "a history through "
                  + tip
                  + " and reports its end as "
                  + Entry.formatPosition(state.lastIndex(), state.lastTerm()));
    }
    return new RecoveredHistory(snapshot, tip, defect);
  }

  private static @Nullable Defect checkEntry(
      LogEntry content,
      @Nullable Entry entry,
      long expectedIndex,
      @Nullable Entry parent,
      Entry snapshot) {
    if (content.index() != expectedIndex) {
      return createDefect(
          content.index() > expectedIndex ? SubCase.HOLE_IN_LOG : SubCase.ENTRIES_OUT_OF_ORDER,
          "a log that holds index "
              + content.index()
              + " where index "
              + expectedIndex
              + " belongs");
    } else if (entry == null || !content.equals(entry.content)) {
      return createDefect(
          SubCase.ENTRY_ALTERED,
          "an entry at "
              + Entry.formatPosition(content.index(), content.term())
              + " that no leader created with that content and predecessor");
    } else if (entry.conflictsWith(snapshot)) {
      return createDefect(
          SubCase.LOG_CONFLICTS_WITH_SNAPSHOT,
          "an entry at " + entry + " from another history than its snapshot at " + snapshot);
    } else if (parent != null && parent.isMissingFrom(entry)) {
      return createDefect(
          SubCase.TWO_HISTORIES_JOINED,
          "an entry at " + entry + " that does not follow its entry at " + parent);
    }
    return null;
  }

  public static Defect createDefect(SubCase subCase, String recovered) {
    return new Defect(subCase, "recovered " + recovered);
  }
}
