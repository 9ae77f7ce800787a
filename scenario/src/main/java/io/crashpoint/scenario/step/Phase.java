package io.crashpoint.scenario.step;

import java.util.List;

/** What a node is doing when it makes a storage call. */
public enum Phase {
  /** From its start until its recovery has finished. */
  RECOVERY,
  /** From the first chunk of a peer's snapshot through the first storage call after the install. */
  INSTALL,
  LEADER,
  FOLLOWER;

  /** The type of a filter on phases: a phase's ordinal, or {@link #ANY}. */
  public static final ValueType FILTER_TYPE =
      new ValueType.Names(List.of("recovery", "install", "leader", "follower", "any"));

  public static final int ANY = 4;

  public boolean matchesFilter(long filter) {
    return filter == ANY || filter == ordinal();
  }
}
