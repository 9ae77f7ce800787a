package io.crashpoint.scenario.setting;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.crashpoint.trace.NodeSet;
import java.util.Locale;

/**
 * A set of nodes in a step: nodes given by name, and selectors that are resolved when the step
 * runs. The set operations other than {@link #plus} consider only the named nodes.
 *
 * @param named the {@link NodeSet} of the nodes that are given by name
 * @param leader selects the leader with the highest term, if there is one
 * @param all selects every node
 */
public record Nodes(long named, boolean leader, boolean all) {
  public static final Nodes NONE = new Nodes(0, false, false);
  public static final Nodes LEADER = new Nodes(0, true, false);
  public static final Nodes ALL = new Nodes(0, false, true);

  private static final long LEADER_BIT = 1L << 32;
  private static final long ALL_BIT = 1L << 33;

  /** Returns the nodes of the {@link NodeSet} {@code named}. */
  public static Nodes createNamed(long named) {
    return new Nodes(named, false, false);
  }

  public static Nodes createSingleton(int node) {
    return createNamed(NodeSet.createSingleton(node));
  }

  /** Returns the first {@code count} nodes, from A. */
  public static Nodes createRange(int count) {
    return createNamed((1L << count) - 1);
  }

  /** Parses a comma-separated list of node names, leader, all and none. */
  static Nodes parse(String text) {
    Nodes nodes = NONE;
    for (String name : text.split(",", -1)) {
      nodes =
          nodes.plus(
              switch (name.strip().toLowerCase(Locale.ROOT)) {
                case "leader" -> LEADER;
                case "all" -> ALL;
                case "none" -> NONE;
                default -> createSingleton(NodeSet.parseNode(name.strip()));
              });
    }
    return nodes;
  }

  /** Inverts {@link #encode}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Nodes decode(long bits) {
    return new Nodes(bits & (LEADER_BIT - 1), (bits & LEADER_BIT) != 0, (bits & ALL_BIT) != 0);
  }

  /** Returns the form that seeds and ledgers store. */
  @JsonValue
  public long encode() {
    return named | (leader ? LEADER_BIT : 0) | (all ? ALL_BIT : 0);
  }

  public Nodes plus(Nodes other) {
    return new Nodes(named | other.named, leader || other.leader, all || other.all);
  }

  public Nodes minus(Nodes other) {
    return new Nodes(named & ~other.named, leader, all);
  }

  public int countNamed() {
    return Long.bitCount(named);
  }

  public boolean isEmpty() {
    return named == 0 && !leader && !all;
  }

  @Override
  public String toString() {
    if (all) {
      return "all";
    }
    String names = NodeSet.formatNodes(named);
    if (leader) {
      return names.isEmpty() ? "leader" : "leader," + names;
    }
    return names.isEmpty() ? "none" : names;
  }
}
