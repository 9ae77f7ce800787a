package io.crashpoint.raft.specification;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One state of the abstract protocol. A log is a string with the term of each entry as a digit, and
 * a set of nodes is a bit mask.
 *
 * @param committed the longest committed log
 * @param committedTerms for each entry of {@code committed}, the lowest term that committed it
 */
record ProtocolState(
    List<Node> nodes,
    List<Campaign> campaigns,
    List<Leadership> leaderships,
    Faults faults,
    String committed,
    String committedTerms) {
  static final int NONE = -1;

  record Disk(int term, int votedFor, String log) {}

  /**
   * The faults so far.
   *
   * @param copies the disks that rollbacks have yet to restore, all copied at one moment
   */
  record Faults(
      List<Disk> copies, int rollbackCount, int restartCount, int lossCount, int lostNodes) {
    Faults withCopies(List<Disk> newCopies, int newRollbackCount) {
      return new Faults(newCopies, newRollbackCount, restartCount, lossCount, lostNodes);
    }

    Faults withRestart() {
      return new Faults(copies, rollbackCount, restartCount + 1, lossCount, lostNodes);
    }

    Faults withLostNode(int id) {
      return new Faults(copies, rollbackCount, restartCount, lossCount + 1, lostNodes | 1 << id);
    }

    Faults withoutLostNode(int id) {
      return new Faults(copies, rollbackCount, restartCount, lossCount, lostNodes & ~(1 << id));
    }
  }

  /** {@code votedIncarnation} is the candidate's incarnation, which is kept only in memory. */
  record Node(Disk disk, int incarnation, boolean confirmed, int votedIncarnation) {}

  /** Its requests stay deliverable after it has ended. Votes count at once; a win may wait. */
  record Campaign(
      int term,
      int candidate,
      int incarnation,
      String log,
      boolean active,
      int voters,
      int confirmedVoters,
      int lostVoters) {}

  /**
   * A leader's view of one node.
   *
   * @param confirmationIndex the first entry created after the leader saw {@code incarnation}
   */
  record Progress(
      int matchIndex, boolean confirmed, boolean lost, int incarnation, int confirmationIndex) {}

  /** Its append requests stay deliverable after it has ended. */
  record Leadership(
      int term, int leader, String log, int commitIndex, boolean active, List<Progress> progress) {
    Leadership withProgress(int node, Progress replacement) {
      return new Leadership(
          term, leader, log, commitIndex, active, replaceElement(progress, node, replacement));
    }

    Leadership withLog(String newLog, int newCommitIndex) {
      return new Leadership(term, leader, newLog, newCommitIndex, active, progress);
    }
  }

  /** Node 0 leads term 1 with an empty log, and every node is confirmed. */
  static ProtocolState createInitial(int nodeCount) {
    Node node = new Node(new Disk(1, 0, ""), 0, true, 0);
    Progress progress = new Progress(0, true, false, 0, 0);
    return new ProtocolState(
        IntStream.range(0, nodeCount).mapToObj(id -> node).toList(),
        List.of(),
        List.of(
            new Leadership(
                1,
                0,
                "",
                0,
                true,
                IntStream.range(0, nodeCount).mapToObj(id -> progress).toList())),
        new Faults(List.of(), 0, 0, 0, 0),
        "",
        "");
  }

  static <T> List<T> replaceElement(List<T> list, int index, T element) {
    List<T> result = new ArrayList<>(list);
    if (index == list.size()) {
      result.add(element);
    } else {
      result.set(index, element);
    }
    return result;
  }

  ProtocolState withNode(int id, Node node) {
    return with(replaceElement(nodes, id, node), campaigns, leaderships);
  }

  ProtocolState withCampaign(int index, Campaign campaign) {
    return with(nodes, replaceElement(campaigns, index, campaign), leaderships);
  }

  ProtocolState withLeadership(int index, Leadership leadership) {
    return with(nodes, campaigns, replaceElement(leaderships, index, leadership));
  }

  boolean isLost(int id) {
    return (faults.lostNodes & 1 << id) != 0;
  }

  ProtocolState withFaults(Faults newFaults) {
    return new ProtocolState(nodes, campaigns, leaderships, newFaults, committed, committedTerms);
  }

  ProtocolState withCommit(String log, int term) {
    char[] terms =
        Arrays.copyOf(committedTerms.toCharArray(), Math.max(log.length(), committed.length()));
    for (int index = 0; index < log.length(); index++) {
      terms[index] = (char) (terms[index] == 0 ? term : Math.min(terms[index], term));
    }
    return new ProtocolState(
        nodes,
        campaigns,
        leaderships,
        faults,
        log.length() > committed.length() ? log : committed,
        new String(terms));
  }

  /** Ends the campaign and the leadership of node {@code id}. */
  ProtocolState endRoles(int id) {
    UnaryOperator<Campaign> endCampaign =
        old ->
            old.candidate == id
                ? new Campaign(old.term, id, old.incarnation, old.log, false, 0, 0, 0)
                : old;
    UnaryOperator<Leadership> endLeadership =
        old ->
            old.leader == id
                ? new Leadership(old.term, id, old.log, old.commitIndex, false, old.progress)
                : old;
    return with(
        nodes,
        campaigns.stream().map(endCampaign).toList(),
        leaderships.stream().map(endLeadership).toList());
  }

  private ProtocolState with(
      List<Node> newNodes, List<Campaign> newCampaigns, List<Leadership> newLeaderships) {
    return new ProtocolState(
        newNodes, newCampaigns, newLeaderships, faults, committed, committedTerms);
  }
}
