package io.crashpoint.scenario.history;

import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The logs that the nodes would have if every generated step did what it intends. It only aims the
 * steps: a run whose library behaves otherwise is checked all the same.
 */
public final class PlannedLogs {
  /**
   * @param terms the term of each batch of entries
   * @param voterSets the sets from each of which a quorum needs a majority; the newest is last
   */
  private record Log(List<Integer> terms, List<Nodes> voterSets) {
    int getLastTerm() {
      return terms.get(terms.size() - 1);
    }

    boolean isAtLeastAsNew(Log other) {
      return getLastTerm() == other.getLastTerm()
          ? terms.size() >= other.terms.size()
          : getLastTerm() > other.getLastTerm();
    }

    boolean isPrefixOf(Log other) {
      return terms.size() <= other.terms.size()
          && terms.equals(other.terms.subList(0, terms.size()));
    }

    boolean isQuorum(Nodes nodes) {
      return voterSets.stream()
          .allMatch(voters -> 2 * voters.minus(nodes).countNamed() < voters.countNamed());
    }
  }

  private final Log[] logs;
  private Log compactedLog;
  private int term;
  private int leader;
  private boolean termCommitted = true;

  /** All nodes start with the committed log of {@code firstLeader}. */
  public PlannedLogs(int nodeCount, Nodes voters, Nodes firstLeader) {
    logs = new Log[nodeCount];
    compactedLog = new Log(List.of(term), List.of(voters));
    Arrays.fill(logs, compactedLog);
    leader = Long.numberOfTrailingZeros(firstLeader.named());
  }

  public Nodes getLeader() {
    return Nodes.createSingleton(leader);
  }

  /** Returns the nodes of all voter sets in the leader's log. */
  public Nodes getVoters() {
    return logs[leader].voterSets.stream().reduce(Nodes.NONE, Nodes::plus);
  }

  /** Returns whether the leader has committed an entry of its own term. */
  public boolean isTermCommitted() {
    return termCommitted;
  }

  /** Returns whether {@code followers} and the leader are a quorum. */
  public boolean isQuorum(Nodes followers) {
    return logs[leader].isQuorum(followers.plus(getLeader()));
  }

  /** Returns the other nodes that can win an election. */
  public Nodes findCandidates() {
    return selectNodes(node -> node != leader && canWinElection(node));
  }

  private boolean canWinElection(int node) {
    Log log = logs[node];
    return log.voterSets.stream().allMatch(voters -> NodeSet.contains(voters.named(), node))
        && log.isQuorum(selectNodes(voter -> log.isAtLeastAsNew(logs[voter])));
  }

  /** Returns whether {@code node} lacks a part of the newest snapshot. */
  public boolean needsSnapshot(Nodes node) {
    return !compactedLog.isPrefixOf(logs[Long.numberOfTrailingZeros(node.named())]);
  }

  /** A snapshot replaces the leader's log. */
  public void compactLog() {
    compactedLog = logs[leader];
  }

  /** Returns the nodes with entries that the leader would overwrite. */
  public Nodes findDivergedNodes() {
    return selectNodes(node -> !logs[node].isPrefixOf(logs[leader]));
  }

  public void startTerm(Nodes newLeader) {
    leader = Long.numberOfTrailingZeros(newLeader.named());
    term++;
    termCommitted = false;
    appendEntries();
  }

  public void appendEntries() {
    logs[leader] = new Log(appendElement(logs[leader].terms, term), logs[leader].voterSets);
  }

  /** A leader starts a change only after a commit in its term, and after the previous change. */
  public void requestVoters(Nodes voters) {
    if (termCommitted && logs[leader].voterSets.size() == 1) {
      logs[leader] = new Log(logs[leader].terms, appendElement(logs[leader].voterSets, voters));
      appendEntries();
    }
  }

  /** Gives the leader's log to {@code followers}. A quorum commits it, and ends a voter change. */
  public void replicateLog(Nodes followers) {
    if (isQuorum(followers)) {
      List<Nodes> voterSets = logs[leader].voterSets;
      logs[leader] = new Log(logs[leader].terms, List.of(voterSets.get(voterSets.size() - 1)));
      termCommitted = true;
    }
    for (int node : NodeSet.toArray(followers.named())) {
      logs[node] = logs[leader];
    }
  }

  private Nodes selectNodes(IntPredicate condition) {
    long nodes = 0;
    for (int node = 0; node < logs.length; node++) {
      nodes |= condition.test(node) ? NodeSet.createSingleton(node) : 0;
    }
    return Nodes.createNamed(nodes);
  }

  private static <T> List<T> appendElement(List<T> elements, T last) {
    return Stream.concat(elements.stream(), Stream.of(last)).toList();
  }
}
