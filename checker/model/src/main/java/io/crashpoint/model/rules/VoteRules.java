package io.crashpoint.model.rules;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Promises;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.model.state.Term;
import io.crashpoint.model.state.VoteState;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: a node casts one durable vote in a term, for a candidate whose log is at least as up
 * to date as what the node must keep.
 */
public final class VoteRules {
  private static final long ALL_NODES = -1;

  private VoteRules() {}

  public static void checkDurable(Model model, NodeState node, Vote vote) {
    Vote previous = node.vote.durable == null ? node.promises.vote : node.vote.durable;
    model.recordPrecondition(Precondition.STORED_VOTE);
    if (vote.term() < previous.term()) {
      model.rejectEvent(
          node, SubCase.DURABLE_TERM_LOWERED, "stored " + vote + " after " + previous);
    } else if (node.vote.receivedTerm >= vote.term()
        && isReplacedByLeader(model, node.id, previous, vote)) {
      node.vote.replaced = previous;
    } else if (!vote.coversVote(previous)) {
      model.rejectEvent(
          node,
          vote.candidate() == NodeSet.NO_NODE ? SubCase.VOTE_CLEARED : SubCase.VOTE_REPLACED,
          "stored " + vote + " after " + previous);
    }
    node.vote.durable = vote;
    node.raiseTerm(vote.term());
    node.promises.raiseVote(vote);
  }

  /**
   * Returns whether {@code voter} holds the leader of the term in place of its {@code earlier}
   * vote. That leader still makes it refuse every other candidate; an erased vote would not. A
   * leader that only a gap can hold leaves the trace undecided.
   */
  public static boolean isReplacedByLeader(Model model, int voter, Vote earlier, Vote held) {
    if (model.isLeaderAppointed()
        || held.term() != earlier.term()
        || held.coversVote(earlier)
        || held.candidate() == NodeSet.NO_NODE
        || held.candidate() == voter) {
      return false;
    }
    Term term = model.history.terms.get(held.term());
    int leader = term == null ? NodeSet.NO_NODE : term.leader;
    if (leader == NodeSet.NO_NODE && !model.complete) {
      model.undecidedReasons.add(
          NodeSet.formatNode(voter)
              + " holds "
              + held
              + " after "
              + earlier
              + ", and the trace shows no leader of that term");
      return true;
    }
    return leader == held.candidate();
  }

  public static void addRequest(NodeState node, Vote requested) {
    node.promises.addRequestedVote(requested);
    int candidate = requested.candidate();
    node.vote.requestedTerms[candidate] =
        Math.max(node.vote.requestedTerms[candidate], requested.term());
  }

  public static void recordRequest(Model model, NodeState node, int candidate, Message message) {
    Vote requested = new Vote(message.term(), candidate);
    addRequest(node, requested);
    VoteState.Request previous = node.vote.requests[candidate];
    // A candidate whose disk was replaced may campaign in one term twice; a grant may answer either
    // request.
    if (previous != null
        && (previous.message().term() > message.term()
            || (previous.message().term() == message.term()
                && !isBehind(
                    previous.message().logTerm(),
                    previous.message().index(),
                    message.logTerm(),
                    message.index())))) {
      return;
    }
    // A vote that may have been cast earlier is repeated without a comparison of logs. It is then
    // bound only by what the node acknowledged in earlier terms.
    Promises promises = node.promises;
    if (node.vote.durable != null && !node.vote.durable.coversVote(requested)) {
      node.vote.requests[candidate] = new VoteState.Request(message, promises.requiredDurable);
    } else if (promises.acknowledgedTerm < message.term()) {
      node.vote.requests[candidate] = new VoteState.Request(message, promises.acknowledged);
    }
  }

  public static void checkGrant(Model model, NodeState node, int candidate, Message message) {
    Vote vote = new Vote(message.term(), candidate);
    VoteState.Request request = node.vote.requests[candidate];
    if (model.isLeaderAppointed() || (request != null && request.message().term() != vote.term())) {
      request = null;
    }
    boolean mustAbstain =
        mustAbstain(model, node, vote, request == null ? null : request.message());
    if (mustAbstain && !node.vote.candidatesByTerm.containsKey(vote.term())) {
      checkLostVote(model, node, vote);
    }
    castVote(model, node, vote, SubCase.GRANTED_BEFORE_DURABLE);
    AppointmentRules.recordVote(model, node, candidate, message);
    if (request == null) {
      return;
    }
    Entry requiredDurable =
        model.history.getCommonPrefix(request.requiredDurable(), node.promises.requiredDurable);
    checkCandidateLog(
        model, node, candidate, request.message(), requiredDurable, SubCase.CANDIDATE_LOG_BEHIND);
    if (mustAbstain) {
      checkLostDisk(model, node, candidate, request.message());
    }
  }

  /** A node that lost its disk may campaign. Its own vote matters only if a majority needs it. */
  static void checkOwnVote(Model model, NodeState node, long term) {
    Message request = createOwnRequest(node, term);
    Vote vote = new Vote(term, node.id);
    if (mustAbstain(model, node, vote, request)) {
      checkLostVote(model, node, vote);
      if (request != null) {
        checkLostDisk(model, node, node.id, request);
      }
    }
  }

  /** Returns a vote request that describes the log of {@code node}, or null if that is unknown. */
  public static @Nullable Message createOwnRequest(NodeState node, long term) {
    Entry tip = node.log.tip;
    return tip == null
        ? null
        : new Message(Message.Kind.VOTE_REQUEST, term, tip.index, tip.term.number, false);
  }

  public static void checkCampaign(Model model, NodeState node, Message message) {
    if (model.profile.durableVoteRequests()) {
      castVote(model, node, new Vote(message.term(), node.id), SubCase.REQUESTED_BEFORE_DURABLE);
    }
    if (model.complete) {
      recordPairedVoters(model, node, message);
    }
    if (model.isLeaderAppointed()) {
      // A coordinator's own log plays no part; the election of the leader is checked instead.
      model.history.getTerm(message.term()).addVoter(node.id, node.id);
      return;
    }

    Entry tip = node.log.tip;
    // A request that waited for a sync may describe a log that a leader has truncated since.
    boolean comparable =
        node.promises.otherHistories != null
            && node.promises.otherHistories.isEmpty()
            && message.logTerm() != 0
            && node.vote.receivedTerm < message.term();
    model.recordPrecondition(Precondition.VOTE_REQUEST, tip != null && comparable);
    if (tip != null
        && comparable
        && isBehind(tip.term.number, tip.index, message.logTerm(), message.index())) {
      model.rejectEvent(
          node,
          SubCase.LOG_OVERSTATED,
          "requested votes with "
              + Entry.formatPosition(message.index(), message.logTerm())
              + ", but its log ends at "
              + tip);
    }
    MembershipRules.checkCampaign(model, node, message.term());
  }

  /** Checks and records that {@code vote} takes effect outside the node. */
  static void castVote(Model model, NodeState node, Vote vote, SubCase notDurable) {
    model.recordPrecondition(Precondition.VOTE);

    Integer earlier = node.vote.candidatesByTerm.putIfAbsent(vote.term(), vote.candidate());

    if (earlier != null && earlier != vote.candidate()) {
      model.rejectEvent(node, SubCase.TWO_CANDIDATES, formatVotes(earlier, vote));
    }
    if (node.vote.durable != null
        && !node.vote.durable.coversVote(vote)
        && !mayHaveBeenReplaced(model, node, vote)) {
      model.rejectEvent(
          node,
          notDurable,
          "acted on " + vote + ", but its last durability notice is for " + node.vote.durable);
    }
    node.promises.raiseVote(vote);
  }

  /** A message may wait while the node stores the term's leader in place of {@code vote}. */
  private static boolean mayHaveBeenReplaced(Model model, NodeState node, Vote vote) {
    return vote.equals(node.vote.replaced)
        || (node.counters.missingEventCount > 0
            && node.vote.durable != null
            && isReplacedByLeader(model, node.id, vote, node.vote.durable));
  }

  public static String formatVotes(int earlierCandidate, Vote vote) {
    return "voted for %s and for %s in term %s"
        .formatted(
            NodeSet.formatNode(earlierCandidate),
            NodeSet.formatNode(vote.candidate()),
            vote.term());
  }

  private static void checkLostVote(Model model, NodeState node, Vote vote) {
    Integer lost = node.disk.lostVotes.get(vote.term());
    if (lost != null && lost != vote.candidate() && canLostVoteWin(model, node, vote)) {
      model.rejectEvent(node, SubCase.TWO_CANDIDATES, formatVotes(lost, vote));
    }
  }

  /**
   * A vote on a lost disk elects nobody once an entry that was created after the loss is saved: its
   * candidate lacks that entry, or its term has a leader.
   *
   * <p>Without an order, no such entry can have been saved before {@code vote} if that vote helped
   * to elect a leader whose entries the saved history holds, and whose log at the election predates
   * the loss. Every later saved entry was then created after {@code vote}.
   */
  private static boolean canLostVoteWin(Model model, NodeState node, Vote vote) {
    if (model.complete) {
      return model.history.saved.definitionOrder <= node.disk.definedCountAtLoss;
    }
    Term term = model.history.getTerm(vote.term());
    return term.leader == vote.candidate()
        && NodeSet.contains(term.electors, node.id)
        && term.savedIndex >= term.firstIndex
        && term.base != null
        && node.disk.heldBeforeLoss != null
        && term.base.isPrefixOf(node.disk.heldBeforeLoss);
  }

  /**
   * A voter set of two has no quorum without the node that lost its disk, and its other voter holds
   * every promise. A vote for a candidate with such voters is judged by its outcome.
   */
  private static boolean mustAbstain(
      Model model, NodeState node, Vote vote, @Nullable Message request) {
    if (!NodeSet.contains(model.history.pairedNodes, node.id)) {
      return true;
    }
    Entry tip = findRequestTip(model, request);
    long pairedVoters =
        tip == null && model.complete
            ? model
                .history
                .getTerm(vote.term())
                .pairedVotersByCandidate
                .getOrDefault(vote.candidate(), ALL_NODES)
            : getPairedVoters(model, tip);
    return !NodeSet.contains(pairedVoters, node.id);
  }

  /** Records the candidate's voter sets of two, for a grant whose request describes no log. */
  private static void recordPairedVoters(Model model, NodeState candidate, Message request) {
    Entry tip = findRequestTip(model, request);
    long pairedVoters = getPairedVoters(model, tip == null ? candidate.log.tip : tip);
    Term term = model.history.getTerm(request.term());
    term.pairedVotersByCandidate.merge(
        candidate.id, pairedVoters, (first, second) -> first | second);
  }

  /** Returns the last entry of the log that {@code request} describes, or null if unknown. */
  private static @Nullable Entry findRequestTip(Model model, @Nullable Message request) {
    return request == null || model.isLeaderAppointed()
        ? null
        : model.history.findDefined(request.index(), request.logTerm());
  }

  /**
   * Returns the nodes that a candidate whose log ends at {@code tip} may have in a voter set of
   * two.
   */
  private static long getPairedVoters(Model model, @Nullable Entry tip) {
    Membership newest = tip == null ? null : tip.membership;
    if (newest == null) {
      return ALL_NODES;
    }
    long fromIndex = Math.max(0, newest.entry().index - (model.isEffectiveOnAppend() ? 0 : 1));
    return newest.listConfigurationsSince(fromIndex).stream()
        .mapToLong(Quorums::getPairedVoters)
        .reduce((first, second) -> first | second)
        .orElse(ALL_NODES);
  }

  /** A replaced disk does not release a node from the saved entries that it acknowledged. */
  private static void checkLostDisk(Model model, NodeState node, int candidate, Message request) {
    if (node.disk.lostAcknowledged.index > 0) {
      Entry committed = model.history.getCommittedThrough(request.term() - 1);
      if (!model.complete) {
        // Without an order, only the node's own commit shows that an entry was saved by now.
        committed = model.history.getCommonPrefix(committed, node.disk.lostCommit);
      }
      Entry requiredDurable = model.history.getCommonPrefix(node.disk.lostAcknowledged, committed);
      checkCandidateLog(
          model, node, candidate, request, requiredDurable, SubCase.VOTED_BEFORE_CATCH_UP);
    }
  }

  private static void checkCandidateLog(
      Model model,
      NodeState node,
      int candidate,
      Message request,
      Entry requiredDurable,
      SubCase subCase) {
    boolean carriesLogTerm = request.logTerm() != 0 || request.index() == 0;
    model.recordPrecondition(
        subCase.getPrecondition(), carriesLogTerm && requiredDurable.index > 0);
    if (carriesLogTerm
        && isBehind(
            request.logTerm(),
            request.index(),
            requiredDurable.term.number,
            requiredDurable.index)) {
      model.rejectEvent(
          node,
          subCase,
          "voted in term "
              + request.term()
              + " for "
              + NodeSet.formatNode(candidate)
              + ", whose log ends at "
              + Entry.formatPosition(request.index(), request.logTerm())
              + ", but it must keep "
              + requiredDurable);
    }
  }

  private static boolean isBehind(long term, long index, long otherTerm, long otherIndex) {
    return term < otherTerm || (term == otherTerm && index < otherIndex);
  }
}
