package io.crashpoint.model.partial;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.NodeSet;

/**
 * Bounds the votes that gaps may hide. A vote that is sent after its voter has heard from the
 * term's leader did not elect that leader, so the voters' own events bound every election.
 */
final class HiddenVoteRules {
  private HiddenVoteRules() {}

  /** A vote is durable before it is sent, so {@code stored} covers those in all earlier gaps. */
  static void recordStoredVote(NodeState node, Vote stored) {
    if (node.gap.hiddenVoteBound == null) {
      node.gap.hiddenVoteBound = stored;
    }
  }

  /** Runs at an event of {@code node} that does not precede the election of {@code termNumber}. */
  static void recordElectionEnd(Model model, NodeState node, long termNumber) {
    Vote bound = node.gap.hiddenVoteBound;
    if (model.complete || node.disk.everReplaced || bound == null || bound.term() > termNumber) {
      return;
    }
    Term term = model.history.getTerm(termNumber);
    Integer candidate = node.vote.candidatesByTerm.get(termNumber);
    if (candidate != null) {
      term.candidatesByVoter.putIfAbsent(node.id, candidate);
    } else if (bound.term() < termNumber || bound.candidate() == NodeSet.NO_NODE) {
      term.candidatesByVoter.putIfAbsent(node.id, NodeSet.NO_NODE);
    }
    if (node.counters.missingEventCount == 0 && node.counters.lostTailCount == 0) {
      term.gapFreeNodes |= NodeSet.createSingleton(node.id);
    }
  }
}
