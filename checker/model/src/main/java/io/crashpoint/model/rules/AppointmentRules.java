package io.crashpoint.model.rules;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;

/**
 * Invariant: where a coordinator chooses the leader by the logs that the votes describe, every
 * majority has a voter whose log is not ahead of the leader's. Any other majority may have saved an
 * entry that the leader lacks.
 */
public final class AppointmentRules {
  private static final Comparator<Message> LOG_ORDER =
      Comparator.comparingLong(Message::logTerm).thenComparingLong(Message::index);

  private AppointmentRules() {}

  /** Records the vote {@code message} that {@code node} sent to {@code coordinator}. */
  public static void recordVote(Model model, NodeState node, int coordinator, Message message) {
    if (model.isLeaderAppointed()) {
      Term term = model.history.getTerm(message.term());
      term.coordinators |= NodeSet.createSingleton(coordinator);
      term.votesByVoter.putIfAbsent(node.id, message);
    }
  }

  /**
   * Checks the log of {@code leader}, which may have been chosen under any of {@code
   * configurations}. A coordinator sends no vote to itself, so its log counts as not ahead.
   */
  public static void checkLeaderLog(
      Model model, NodeState leader, Term term, Collection<Configuration> configurations) {
    Message leaderVote = term.votesByVoter.get(leader.id);
    if (leaderVote == null
        || (!model.complete && !leader.vote.candidatesByTerm.containsKey(term.number))) {
      return;
    }
    model.recordPrecondition(Precondition.APPOINTMENT);
    long supporters = term.coordinators;
    long votersAhead = 0;
    for (Map.Entry<Integer, Message> vote : term.votesByVoter.entrySet()) {
      if (LOG_ORDER.compare(vote.getValue(), leaderVote) > 0) {
        votersAhead |= NodeSet.createSingleton(vote.getKey());
      } else {
        supporters |= NodeSet.createSingleton(vote.getKey());
      }
    }
    // In an incomplete trace, a gap may hide the vote of any other node.
    long knownVoters = model.complete ? -1 : votersAhead;
    for (int voter : term.candidatesByVoter.keySet()) {
      knownVoters |= NodeSet.createSingleton(voter);
    }
    long otherNodes = knownVoters & ~supporters;
    if (votersAhead != 0
        && configurations.stream()
            .allMatch(configuration -> Quorums.isMajority(configuration, otherNodes))) {
      model.rejectEvent(
          leader,
          SubCase.APPOINTED_LOG_BEHIND,
          "was appointed leader of term %s with a log that ends at %s, although %s voted with a newer log"
              .formatted(
                  term.number,
                  Entry.formatPosition(leaderVote.index(), leaderVote.logTerm()),
                  NodeSet.formatNodes(votersAhead)));
    }
  }
}
