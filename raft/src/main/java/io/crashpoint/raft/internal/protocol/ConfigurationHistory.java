package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** The configuration at the snapshot's index and every later one, derived from the log alone. */
final class ConfigurationHistory {
  private final List<LogEntry.ConfigurationChange> changes = new ArrayList<>();
  private Configuration baseConfiguration = Configuration.EMPTY;

  Configuration getNewest() {
    return getConfigurationAt(Long.MAX_VALUE);
  }

  /** Returns the index of the newest configuration entry, or 0 if the snapshot covers it. */
  long getNewestIndex() {
    return changes.isEmpty() ? 0 : changes.get(changes.size() - 1).index();
  }

  /** Returns the configuration in force at {@code index}, which is not before the snapshot's. */
  Configuration getConfigurationAt(long index) {
    for (int position = changes.size() - 1; position >= 0; position--) {
      if (changes.get(position).index() <= index) {
        return changes.get(position).configuration();
      }
    }
    return baseConfiguration;
  }

  void addChange(LogEntry.ConfigurationChange change) {
    changes.add(change);
  }

  void removeChangesAfter(long lastIndex) {
    changes.removeIf(change -> change.index() > lastIndex);
  }

  /** Replaces the changes through {@code index} with {@code configuration}, their result. */
  void setBase(long index, Configuration configuration) {
    changes.removeIf(change -> change.index() <= index);
    baseConfiguration = configuration;
  }
}
