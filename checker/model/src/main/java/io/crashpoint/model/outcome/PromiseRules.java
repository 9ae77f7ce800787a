package io.crashpoint.model.outcome;

import io.crashpoint.model.claim.Acknowledgement;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.rules.AcknowledgementRules;
import io.crashpoint.model.rules.AppointmentRules;
import io.crashpoint.model.rules.ElectionRules;
import io.crashpoint.model.rules.LifecycleRules;
import io.crashpoint.model.rules.VoteRules;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Invariant: a node votes for one candidate in a term, and only after its recovery. Each vote and
 * acknowledgement that it sends is recorded as a promise, which {@link ReadBackRules} checks.
 */
final class PromiseRules {
  private final Model model;
  private final AppliedHistory history;

  /** For each term, the highest index that a message of that term acknowledged. */
  private final Map<Long, Long> acknowledgedIndexesByTerm = new HashMap<>();

  /** For each term and candidate, the lowest {@link #getConfigurationIndex} at a request. */
  private final Map<Vote, Long> configurationIndexesByCampaign = new HashMap<>();

  /** The nodes since whose disk loss no further entry was acknowledged, so none can be saved. */
  private long nodesBoundByLostVotes;

  /** The saved index at the first of those losses; an entry that is created later lies above it. */
  private long savedIndexAtLoss;

  PromiseRules(Model model, AppliedHistory history) {
    this.model = model;
    this.history = history;
  }

  void recordDiskLoss(NodeState node) {
    if (nodesBoundByLostVotes == 0) {
      savedIndexAtLoss = history.getSavedIndex();
    }
    nodesBoundByLostVotes |= NodeSet.createSingleton(node.id);
  }

  void checkSent(NodeState node, int receiver, Message message) {
    if (AcknowledgementRules.isAcknowledgement(message)
        && message.index() > acknowledgedIndexesByTerm.getOrDefault(message.term(), 0L)) {
      acknowledgedIndexesByTerm.put(message.term(), message.index());
      if (message.index() > savedIndexAtLoss) {
        nodesBoundByLostVotes = 0;
      }
    }
    switch (message.kind()) {
      case VOTE_REQUEST -> {
        LifecycleRules.requireRecovered(model, node, SubCase.CAMPAIGNED_IN_RECOVERY);
        Vote ownVote = new Vote(message.term(), node.id);
        configurationIndexesByCampaign.merge(ownVote, getConfigurationIndex(node), Math::min);
        if (model.profile.durableVoteRequests()) {
          castVote(node, ownVote);
        }
      }
      case VOTE_RESPONSE -> {
        if (message.success()) {
          LifecycleRules.requireRecovered(model, node, SubCase.VOTED_IN_RECOVERY);
          castVote(node, new Vote(message.term(), receiver));
          AppointmentRules.recordVote(model, node, receiver, message);
        }
      }
      // A library may notify of its leadership only after followers have applied its entries.
      case APPEND_REQUEST, HEARTBEAT -> history.raiseTerm(message.term());
      case APPEND_RESPONSE, SNAPSHOT_RESPONSE -> {
        if (message.success() && message.index() > 0) {
          LifecycleRules.requireRecovered(model, node, SubCase.ACKNOWLEDGED_IN_RECOVERY);
          recordAcknowledgement(node, receiver, message);
        }
      }
      default -> {}
    }
  }

  /** A later leader may replace every acknowledged entry that was not saved before its term. */
  void recordReceived(NodeState node, int sender, Message message) {
    if (message.kind() == Message.Kind.SNAPSHOT_CHUNK) {
      node.apply.installing = true;
      node.apply.installIndex = Math.max(node.apply.installIndex, message.index());
    }
    switch (message.kind()) {
      case PRE_VOTE_REQUEST, PRE_VOTE_RESPONSE, VOTE_REQUEST -> {}
      case VOTE_RESPONSE -> {
        if (message.success()) {
          ElectionRules.recordGrant(model, node, sender, message.term());
        }
      }
      default -> {
        node.vote.leaderMessageTerm = Math.max(node.vote.leaderMessageTerm, message.term());
        releaseUnsaved(node);
      }
    }
  }

  private void castVote(NodeState node, Vote vote) {
    model.recordPrecondition(Precondition.VOTE);

    Integer earlier = node.vote.candidatesByTerm.putIfAbsent(vote.term(), vote.candidate());
    if (earlier == null && vote.candidate() != node.id && mustAbstain(node, vote)) {
      earlier = node.disk.lostVotes.get(vote.term());
    }
    if (earlier != null && earlier != vote.candidate()) {
      model.rejectEvent(node, SubCase.TWO_CANDIDATES, VoteRules.formatVotes(earlier, vote));
    }
    node.raiseTerm(vote.term());
    node.promises.raiseVote(vote);
  }

  /** In a candidate's voter set of two, votes after a lost disk are judged by their outcome. */
  private boolean mustAbstain(NodeState node, Vote vote) {
    return NodeSet.contains(nodesBoundByLostVotes, node.id)
        && listCandidateConfigurations(vote)
            .noneMatch(voters -> NodeSet.contains(Quorums.getPairedVoters(voters), node.id));
  }

  private Stream<Configuration> listCandidateConfigurations(Vote vote) {
    long index = configurationIndexesByCampaign.getOrDefault(vote, 0L);
    return history.getConfigurationsSince(index).values().stream();
  }

  /** Returns a saved index whose configuration is the oldest that {@code node} can have. */
  private long getConfigurationIndex(NodeState node) {
    long appliedIndex = Math.max(node.apply.index, node.apply.progressIndex);
    long acknowledgedIndex =
        model.isEffectiveOnAppend() ? getSavedPart(history, node.promises.acknowledgement) : 0;
    return Math.max(node.apply.configurationIndex, Math.max(appliedIndex, acknowledgedIndex));
  }

  /**
   * Rejects a leader of {@code term} that voted for a peer on a lost disk and needs its own vote.
   * An acknowledged entry that no node has applied may hold voters with which it does not.
   */
  void checkOwnVote(NodeState node, long term) {
    Vote vote = new Vote(term, node.id);
    Integer lost = node.disk.lostVotes.get(term);
    long otherVotes = node.vote.grants & ~NodeSet.createSingleton(node.id);
    if (lost != null
        && !model.isLeaderAppointed()
        && node.vote.grantTerm == term
        && mustAbstain(node, vote)
        && acknowledgedIndexesByTerm.values().stream()
            .allMatch(index -> index <= history.getSavedIndex())
        && listCandidateConfigurations(vote)
            .noneMatch(voters -> Quorums.isMajority(voters, otherVotes))) {
      model.rejectEvent(node, SubCase.TWO_CANDIDATES, VoteRules.formatVotes(lost, vote));
    }
  }

  private void recordAcknowledgement(NodeState node, int receiver, Message message) {
    long term = message.term();
    // Only the leader of the message's term can count it.
    if (model.history.getTerm(term).leader != receiver) {
      return;
    }
    node.raiseTerm(term);
    node.promises.raiseVote(new Vote(term, NodeSet.NO_NODE));
    Acknowledgement previous = node.promises.acknowledgement;
    node.promises.possiblyCountedIndex =
        term > previous.term() ? 0 : node.promises.possiblyCountedIndex;
    long savedIndex =
        Math.max(previous.savedIndex(), Math.min(message.index(), history.getSavedIndex(term)));
    long index =
        term < previous.term() ? previous.index() : Math.max(previous.index(), message.index());
    node.promises.acknowledgement =
        new Acknowledgement(
            Math.max(term, previous.term()), Math.max(index, savedIndex), savedIndex);
    releaseUnsaved(node);
  }

  private void releaseUnsaved(NodeState node) {
    Acknowledgement previous = node.promises.acknowledgement;
    if (node.vote.leaderMessageTerm > previous.term() && previous.index() > previous.savedIndex()) {
      long savedIndex = getSavedPart(history, previous);
      node.promises.possiblyCountedIndex =
          Math.max(node.promises.possiblyCountedIndex, previous.index());
      node.promises.acknowledgement = new Acknowledgement(previous.term(), savedIndex, savedIndex);
    }
  }

  /** Returns the index through which the entries of {@code acknowledgement} are saved ones. */
  static long getSavedPart(AppliedHistory history, Acknowledgement acknowledgement) {
    return Math.max(
        acknowledgement.savedIndex(),
        Math.min(acknowledgement.index(), history.getSavedIndex(acknowledgement.term())));
  }
}
