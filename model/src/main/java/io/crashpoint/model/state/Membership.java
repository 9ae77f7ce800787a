package io.crashpoint.model.state;

import io.crashpoint.trace.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * A configuration in a history.
 *
 * @param entry the entry that introduced it; the root for the initial configuration
 * @param previous the configuration before it; null for the initial one or if unknown
 */
public record Membership(Configuration configuration, Entry entry, @Nullable Membership previous) {
  /** Returns whether the two configurations have the same quorums. */
  public static boolean hasSameVoters(Configuration first, Configuration second) {
    return first.voters() == second.voters() && first.outgoingVoters() == second.outgoingVoters();
  }

  /** Returns the entry that last changed the voters, or null if unknown. */
  public @Nullable Entry findVoterChange() {
    Membership current = this;
    while (current.previous != null
        && hasSameVoters(current.previous.configuration, configuration)) {
      current = current.previous;
    }
    return current.previous != null || current.entry.index == 0 ? current.entry : null;
  }

  /**
   * Returns whether a node may report {@code actual} for this configuration.
   *
   * @param joining whether the node may be unaware of the initial configuration
   */
  public boolean matchesConfiguration(Configuration actual, boolean joining) {
    return configuration.equals(actual)
        || (joining && entry.index == 0 && actual.equals(Configuration.EMPTY));
  }

  /**
   * Returns whether {@code actual} may be a configuration in force between {@code fromIndex} and
   * this one.
   */
  public boolean matchesSince(long fromIndex, Configuration actual, boolean joining) {
    for (Membership current = this; current != null; current = current.previous) {
      if (current.matchesConfiguration(actual, joining)) {
        return true;
      } else if (current.entry.index <= fromIndex) {
        return false;
      }
    }
    return true;
  }
}
