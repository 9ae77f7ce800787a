package io.crashpoint.raft.specification;

import static io.crashpoint.raft.specification.ProtocolState.NONE;

import io.crashpoint.raft.specification.ProtocolState.Campaign;
import io.crashpoint.raft.specification.ProtocolState.Disk;
import io.crashpoint.raft.specification.ProtocolState.Faults;
import io.crashpoint.raft.specification.ProtocolState.Leadership;
import io.crashpoint.raft.specification.ProtocolState.Node;
import io.crashpoint.raft.specification.ProtocolState.Progress;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * The steps and invariants of elections, commits and confirmation with rolled-back disks and lost
 * nodes.
 */
final class ProtocolSpecification {
  /** A part of the protocol that a search can remove. */
  enum Guard {
    /** A quorum that needs an unconfirmed node must meet every majority in two nodes. */
    LARGER_QUORUM,
    /** It must also meet every majority in more than a minority of the nodes. */
    MINORITY_ROLLBACK_QUORUM,
    /** A lost voter completes a quorum only for a candidate to which it has no objection. */
    CHECKED_ABSTENTION,
    /** Only the commit of an entry that was created after the start confirms a node. */
    CONFIRMATION_ENTRY,
    /** A vote is repeated only to the same incarnation of the candidate. */
    VOTE_PER_INCARNATION,
    /** A candidate ignores responses to the requests of its earlier incarnations. */
    RESPONSE_INCARNATION
  }

  record Bounds(
      int nodeCount,
      int rollbackNode,
      int maxTerm,
      int maxCampaignCount,
      int maxLogLength,
      int maxRestartCount,
      int maxRollbackCount,
      int maxLossCount) {}

  private final Bounds bounds;
  private final Set<Guard> guards;
  private final int majority;

  ProtocolSpecification(Bounds bounds, Set<Guard> guards) {
    this.bounds = bounds;
    this.guards = guards;
    majority = bounds.nodeCount / 2 + 1;
  }

  void listSteps(ProtocolState state, BiConsumer<String, ProtocolState> steps) {
    for (int id = 0; id < bounds.nodeCount; id++) {
      addFaults(state, id, steps);
      addCampaign(state, id, steps);
      for (int index = 0; index < state.campaigns().size(); index++) {
        addVote(state, index, id, steps);
      }
      for (int index = 0; index < state.leaderships().size(); index++) {
        addReplication(state, index, id, steps);
        addConfirmation(state, index, id, steps);
      }
    }
    for (Campaign campaign : state.campaigns()) {
      addElection(state, campaign, steps);
    }
    for (int index = 0; index < state.leaderships().size(); index++) {
      addLeaderSteps(state, index, steps);
    }
  }

  /** Returns the invariant that {@code state} breaks, or null. */
  static String findBrokenInvariant(ProtocolState state) {
    List<Leadership> leaderships = state.leaderships();
    if (leaderships.stream().map(Leadership::term).distinct().count() < leaderships.size()) {
      return "a term was won twice";
    }
    for (Leadership leadership : leaderships) {
      if (!state.committed().startsWith(leadership.log().substring(0, leadership.commitIndex()))) {
        return "two entries were committed at one index";
      }
      long owedLength =
          state.committedTerms().chars().filter(term -> term < leadership.term()).count();
      if (!leadership.log().startsWith(state.committed().substring(0, (int) owedLength))) {
        return "a leader lacks a committed entry";
      }
    }
    return null;
  }

  private boolean isQuorum(int members, int confirmedMembers, int lostMembers) {
    return Integer.bitCount(confirmedMembers) >= majority
        || (Integer.bitCount(members) >= getLargerQuorumSize()
            && Integer.bitCount(members & ~lostMembers) >= (bounds.nodeCount == 2 ? 1 : majority));
  }

  private int getLargerQuorumSize() {
    if (!guards.contains(Guard.LARGER_QUORUM)) {
      return majority;
    }
    int minority = bounds.nodeCount - majority;
    int toleratedRollbackCount = guards.contains(Guard.MINORITY_ROLLBACK_QUORUM) ? minority : 1;
    return Math.max(majority, minority + toleratedRollbackCount + 1);
  }

  private void addFaults(ProtocolState state, int id, BiConsumer<String, ProtocolState> steps) {
    Disk disk = state.nodes().get(id).disk();
    Faults faults = state.faults();
    if (faults.restartCount() < bounds.maxRestartCount) {
      steps.accept("restart", startNode(state, id, disk).withFaults(faults.withRestart()));
    }
    // Any node may become lost, whether or not its disk rolled back.
    if (faults.lossCount() < bounds.maxLossCount) {
      steps.accept("becomeLost", startNode(state, id, disk).withFaults(faults.withLostNode(id)));
    }
    List<Disk> copies = faults.copies();
    if (id == bounds.rollbackNode + faults.rollbackCount() && !copies.isEmpty()) {
      Faults next = faults.withCopies(copies.subList(1, copies.size()), faults.rollbackCount() + 1);
      steps.accept("rollBack", startNode(state, id, copies.get(0)).withFaults(next));
    } else if (id == bounds.rollbackNode && faults.rollbackCount() == 0) {
      List<Disk> disks =
          state.nodes().subList(id, id + bounds.maxRollbackCount).stream().map(Node::disk).toList();
      steps.accept("copy", state.withFaults(faults.withCopies(disks, 0)));
    }
  }

  private static ProtocolState startNode(ProtocolState state, int id, Disk disk) {
    int incarnation = state.nodes().get(id).incarnation() + 1;
    return state.endRoles(id).withNode(id, new Node(disk, incarnation, false, NONE));
  }

  private void addCampaign(ProtocolState state, int id, BiConsumer<String, ProtocolState> steps) {
    Node node = state.nodes().get(id);
    int term = node.disk().term() + 1;
    if (term <= bounds.maxTerm && state.campaigns().size() < bounds.maxCampaignCount) {
      String log = node.disk().log();
      int self = 1 << id;
      steps.accept(
          "campaign",
          state
              .endRoles(id)
              .withNode(
                  id,
                  new Node(
                      new Disk(term, id, log),
                      node.incarnation(),
                      node.confirmed(),
                      node.incarnation()))
              .withCampaign(
                  state.campaigns().size(),
                  new Campaign(
                      term,
                      id,
                      node.incarnation(),
                      log,
                      true,
                      self,
                      node.confirmed() ? self : 0,
                      state.isLost(id) ? self : 0)));
    }
  }

  private void addVote(
      ProtocolState state, int index, int id, BiConsumer<String, ProtocolState> steps) {
    Campaign request = state.campaigns().get(index);
    Node node = state.nodes().get(id);
    Disk disk = node.disk();
    if (id == request.candidate() || disk.term() > request.term()) {
      return;
    }
    boolean repeated =
        disk.votedFor() == request.candidate()
            && (node.votedIncarnation() == request.incarnation()
                || !guards.contains(Guard.VOTE_PER_INCARNATION));
    boolean newTerm = disk.term() < request.term();
    ProtocolState next = newTerm ? state.endRoles(id) : state;
    boolean abstaining = state.isLost(id) && bounds.nodeCount > 2;
    boolean objecting =
        isBehind(request.log(), disk.log()) || !(newTerm || disk.votedFor() == NONE || repeated);
    if (objecting && (!abstaining || guards.contains(Guard.CHECKED_ABSTENTION))) {
      if (newTerm) {
        Disk raised = new Disk(request.term(), NONE, disk.log());
        steps.accept(
            "refuseVote",
            next.withNode(id, new Node(raised, node.incarnation(), node.confirmed(), NONE)));
      }
      return;
    }
    int earlierVote = newTerm ? NONE : disk.votedFor();
    Disk voted =
        new Disk(request.term(), abstaining ? earlierVote : request.candidate(), disk.log());
    next =
        next.withNode(
            id,
            new Node(
                voted,
                node.incarnation(),
                node.confirmed(),
                abstaining ? NONE : request.incarnation()));
    for (int receiver = 0; receiver < next.campaigns().size(); receiver++) {
      Campaign old = next.campaigns().get(receiver);
      if (old.active()
          && old.candidate() == request.candidate()
          && old.term() == request.term()
          && (receiver == index || !guards.contains(Guard.RESPONSE_INCARNATION))) {
        next =
            next.withCampaign(
                receiver,
                new Campaign(
                    old.term(),
                    old.candidate(),
                    old.incarnation(),
                    old.log(),
                    true,
                    old.voters() | 1 << id,
                    old.confirmedVoters() | (node.confirmed() ? 1 << id : 0),
                    state.isLost(id) ? old.lostVoters() | 1 << id : old.lostVoters() & ~(1 << id)));
      }
    }
    steps.accept("vote", next);
  }

  private static boolean isBehind(String log, String otherLog) {
    int order = Integer.compare(getLastTerm(log), getLastTerm(otherLog));
    return order < 0 || (order == 0 && log.length() < otherLog.length());
  }

  private static int getLastTerm(String log) {
    return log.isEmpty() ? 0 : log.charAt(log.length() - 1) - '0';
  }

  private void addElection(
      ProtocolState state, Campaign campaign, BiConsumer<String, ProtocolState> steps) {
    if (campaign.active()
        && isQuorum(campaign.voters(), campaign.confirmedVoters(), campaign.lostVoters())) {
      int id = campaign.candidate();
      String log = campaign.log() + campaign.term();
      List<Progress> progress =
          IntStream.range(0, bounds.nodeCount)
              .mapToObj(peer -> new Progress(0, false, false, NONE, 0))
              .toList();
      Leadership leadership =
          new Leadership(campaign.term(), id, log, 0, true, progress)
              .withProgress(
                  id, new Progress(0, false, false, campaign.incarnation(), log.length()));
      int index = state.leaderships().size();
      steps.accept(
          "win",
          replicateLog(
              state.endRoles(id).withLeadership(index, leadership), index, id, log.length()));
    }
  }

  private void addLeaderSteps(
      ProtocolState state, int index, BiConsumer<String, ProtocolState> steps) {
    Leadership leadership = state.leaderships().get(index);
    if (!leadership.active()) {
      return;
    }
    String log = leadership.log();
    if (log.length() < bounds.maxLogLength) {
      Leadership longer = leadership.withLog(log + leadership.term(), leadership.commitIndex());
      steps.accept(
          "append",
          replicateLog(
              state.withLeadership(index, longer), index, leadership.leader(), log.length() + 1));
    }
    for (int length = leadership.commitIndex() + 1; length <= log.length(); length++) {
      int holders = 0;
      int confirmedHolders = 0;
      int lostHolders = 0;
      for (int id = 0; id < bounds.nodeCount; id++) {
        Progress progress = leadership.progress().get(id);
        holders |= progress.matchIndex() >= length ? 1 << id : 0;
        confirmedHolders |= progress.confirmed() ? holders & 1 << id : 0;
        lostHolders |= progress.lost() ? 1 << id : 0;
      }
      String prefix = log.substring(0, length);
      if (getLastTerm(prefix) == leadership.term()
          && isQuorum(holders, confirmedHolders, lostHolders)) {
        steps.accept(
            "commit",
            state
                .withLeadership(index, leadership.withLog(log, length))
                .withCommit(prefix, leadership.term()));
      }
    }
  }

  private void addReplication(
      ProtocolState state, int index, int id, BiConsumer<String, ProtocolState> steps) {
    Leadership leadership = state.leaderships().get(index);
    if ((id == leadership.leader() && !leadership.active())
        || state.nodes().get(id).disk().term() > leadership.term()) {
      return;
    }
    // A shorter prefix has no entry of the leader's term, so the leader does not count it.
    int firstLength = leadership.log().indexOf('0' + leadership.term()) + 1;
    for (int length = firstLength; length > 0 && length <= leadership.log().length(); length++) {
      steps.accept("replicate", replicateLog(state, index, id, length));
    }
  }

  /** Node {@code id} stores and acknowledges the first {@code length} entries of a leader. */
  private static ProtocolState replicateLog(ProtocolState state, int index, int id, int length) {
    Leadership leadership = state.leaderships().get(index);
    Node node = state.nodes().get(id);
    Disk disk = node.disk();
    String prefix = leadership.log().substring(0, length);
    boolean sameTerm = disk.term() == leadership.term();
    Disk stored =
        new Disk(
            leadership.term(),
            sameTerm ? disk.votedFor() : NONE,
            disk.log().startsWith(prefix) ? disk.log() : prefix);
    ProtocolState next =
        (id == leadership.leader() ? state : state.endRoles(id))
            .withNode(
                id,
                new Node(
                    stored,
                    node.incarnation(),
                    node.confirmed(),
                    sameTerm ? node.votedIncarnation() : NONE));
    Progress old = leadership.progress().get(id);
    Progress progress =
        old.incarnation() == node.incarnation()
            ? new Progress(
                Math.max(old.matchIndex(), length),
                node.confirmed(),
                state.isLost(id),
                old.incarnation(),
                old.confirmationIndex())
            : new Progress(
                length,
                node.confirmed(),
                state.isLost(id),
                node.incarnation(),
                node.confirmed() ? 0 : leadership.log().length() + 1);
    return leadership.active()
        ? next.withLeadership(index, leadership.withProgress(id, progress))
        : next;
  }

  private void addConfirmation(
      ProtocolState state, int index, int id, BiConsumer<String, ProtocolState> steps) {
    Leadership leadership = state.leaderships().get(index);
    Node node = state.nodes().get(id);
    Progress progress = leadership.progress().get(id);
    if (node.confirmed() || node.disk().term() != leadership.term()) {
      return;
    }
    boolean confirmed =
        guards.contains(Guard.CONFIRMATION_ENTRY)
            ? progress.incarnation() == node.incarnation()
                && Math.min(leadership.commitIndex(), progress.matchIndex())
                    >= progress.confirmationIndex()
            : leadership.active()
                && node.disk().log().equals(leadership.log())
                && countOtherNodesInTerm(state, id, leadership.term()) >= majority;
    if (confirmed) {
      Disk disk = node.disk();
      if (state.isLost(id) && disk.votedFor() == NONE) {
        disk = new Disk(disk.term(), leadership.leader(), disk.log());
      }
      steps.accept(
          "confirm",
          state
              .withNode(id, new Node(disk, node.incarnation(), true, node.votedIncarnation()))
              .withFaults(state.faults().withoutLostNode(id)));
    }
  }

  /** A round of heartbeats, which is the weaker way to confirm a node. */
  private long countOtherNodesInTerm(ProtocolState state, int id, int term) {
    return IntStream.range(0, bounds.nodeCount)
        .filter(peer -> peer != id && state.nodes().get(peer).disk().term() == term)
        .count();
  }
}
