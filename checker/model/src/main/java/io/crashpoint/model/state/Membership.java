package io.crashpoint.model.state;

import io.crashpoint.trace.Configuration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A configuration in a history.
 *
 * @param entry the entry that introduced it; the root for the initial configuration; the entry of a
 *     snapshot that holds it, if gaps hide the log before that
 * @param previous the configuration before it; null for the initial one or if unknown
 * @param initial whether no configuration entry is known to have introduced it
 */
public record Membership(
    Configuration configuration, Entry entry, @Nullable Membership previous, boolean initial) {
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
        || (joining && initial && actual.equals(Configuration.EMPTY));
  }

  /**
   * Returns the configurations in force since {@code fromIndex}, newest first; none if one is
   * unknown.
   */
  public List<Configuration> listConfigurationsSince(long fromIndex) {
    List<Configuration> configurations = new ArrayList<>();
    for (Membership current = this; current != null; current = current.previous) {
      configurations.add(current.configuration);
      if (current.entry.index <= fromIndex) {
        return configurations;
      }
    }
    return List.of();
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
