package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: a term has one leader, elected by a majority of every voter set in force, whose log
 * holds every entry saved in an earlier term. Only that leader creates entries of the term.
 */
public final class ElectionRules {
  private ElectionRules() {}

  public static void recordGrant(Model model, NodeState node, int voter, long term) {
    if (model.isLeaderAppointed()) {
      model.history.getTerm(term).addVoter(node.id, voter);
    }
    if (term > node.vote.grantTerm) {
      node.vote.grantTerm = term;
      node.vote.grants = 0;
    }
    if (term == node.vote.grantTerm) {
      node.vote.grants |= NodeSet.createSingleton(voter);
    }
  }

  public static void checkElection(Model model, NodeState node, long termNumber) {
    Term term = model.history.getTerm(termNumber);
    if (node.leadership == term) {
      return;
    }
    if (termNumber < node.term) {
      model.rejectEvent(
          node,
          SubCase.LEADS_EARLIER_TERM,
          "became leader of term " + termNumber + " after entering term " + node.term);
    }
    recordLeader(model, node, term);
    if (model.isLeaderAppointed()) {
      checkAppointment(model, node, term);
    } else {
      checkVotes(model, node, term);
    }
    if (term.base == null
        && node.log.tip != null
        && node.log.tip.term.number < termNumber
        && node.log.tip.index < term.firstIndex) {
      term.base = node.log.tip;
    }
    node.raiseTerm(termNumber);
    node.leadership = term;
    term.clearFinalIndexes();
    node.gap.recordElection(term);
    Arrays.fill(node.matchIndexes, 0);
    Entry committed = model.history.getCommittedThrough(termNumber - 1);
    model.recordPrecondition(
        Precondition.ELECTION_AFTER_COMMIT, term.base != null && committed.index > 0);
    Defect defect = findMissingEntry(term, committed);
    if (defect != null) {
      model.rejectEvent(node, defect, Comparison.UNKNOWN, Comparison.UNKNOWN);
    }
  }

  private static void checkVotes(Model model, NodeState node, Term term) {
    VoteRules.castVote(model, node, new Vote(term.number, node.id), SubCase.LED_BEFORE_DURABLE);
    long votes =
        NodeSet.createSingleton(node.id)
            | (node.vote.grantTerm == term.number ? node.vote.grants : 0);
    term.electors |= votes;
    Predicate<Configuration> hasQuorum = candidate -> mayHaveMajority(node, term, candidate, votes);
    Configuration configuration = findElectionConfiguration(model, node, hasQuorum);
    if (configuration != null && !hasQuorum.test(configuration)) {
      model.rejectEvent(
          node,
          SubCase.TOO_FEW_VOTES,
          "became leader of term "
              + term.number
              + " with the votes of "
              + NodeSet.formatNodes(votes)
              + ", but its voters are "
              + configuration);
    }
    long otherVotes = votes & ~NodeSet.createSingleton(node.id);
    if (configuration != null && !mayHaveMajority(node, term, configuration, otherVotes)) {
      VoteRules.checkOwnVote(model, node, term.number);
    }
    term.ownVoteMayCount = configuration == null || !Quorums.isMajority(configuration, otherVotes);
  }

  private static @Nullable Configuration findElectionConfiguration(
      Model model, NodeState node, Predicate<Configuration> hasQuorum) {
    Configuration configuration = MembershipRules.findQuorumConfiguration(model, node, hasQuorum);
    model.recordPrecondition(Precondition.ELECTION_QUORUM, configuration != null);
    return configuration == null
        ? HiddenEntryRules.findViolatedConfiguration(
            model, node, Rule.LEADER_WITHOUT_QUORUM, hasQuorum)
        : configuration;
  }

  /** Returns whether {@code votes}, with those of peers that gaps may hide, can be a majority. */
  private static boolean mayHaveMajority(
      NodeState node, Term term, Configuration configuration, long votes) {
    long hiddenCount = node.gap.countHiddenGrants(term.number);
    long possibleVoters = term.getPossibleVoters(node.id) & ~NodeSet.createSingleton(node.id);
    return Quorums.countMissingVoters(configuration, votes) <= hiddenCount
        && Quorums.isMajority(configuration, votes | possibleVoters);
  }

  /** Returns whether any coordinator can have held the votes of a majority at the election. */
  private static boolean hasCoordinatorQuorum(Model model, Term term, Configuration configuration) {
    for (int coordinator = 0; coordinator < NodeSet.MAX_NODE_COUNT; coordinator++) {
      long voters = term.votersByCoordinator.getOrDefault(coordinator, 0L);
      if (!model.complete && !NodeSet.contains(term.gapFreeNodes, coordinator)) {
        voters |= term.getPossibleVoters(coordinator);
      }
      if (Quorums.isMajority(configuration, voters)) {
        return true;
      }
    }
    return false;
  }

  private static void checkAppointment(Model model, NodeState node, Term term) {
    Predicate<Configuration> hasQuorum = candidate -> hasCoordinatorQuorum(model, term, candidate);
    Configuration configuration = findElectionConfiguration(model, node, hasQuorum);
    if (configuration == null) {
      return;
    }
    AppointmentRules.checkLeaderLog(model, node, term, List.of(configuration));
    if (!hasQuorum.test(configuration)) {
      model.rejectEvent(
          node,
          SubCase.TOO_FEW_VOTES,
          "became leader of term %s, in which no coordinator holds a majority of its voters %s"
              .formatted(term.number, configuration));
    }
  }

  /** An adapter may report a leader's first entry before the election that it follows from. */
  static void checkEntryCreation(Model model, NodeState node, LogEntry content) {
    Term term = model.history.getTerm(content.term());
    if (term.leader == NodeSet.NO_NODE
        && new Vote(term.number, node.id).equals(node.vote.durable)) {
      checkElection(model, node, term.number);
    } else if (node.leadership != term) {
      model.rejectEvent(
          node,
          SubCase.ENTRY_NOT_FROM_LEADER,
          "appended "
              + Entry.formatPosition(content.index(), content.term())
              + ", which no leader created");
    }
  }

  /**
   * In an incomplete trace, a candidate that has received no message of a leader of {@code
   * termNumber} can append an entry of that term only as its creator. No node appends an entry past
   * the end of a finished leadership.
   */
  static void checkImpliedElection(Model model, NodeState node, LogEntry content) {
    Term term = model.history.getTerm(content.term());
    boolean created = node.vote.receivedTerm < term.number;
    if (created && new Vote(term.number, node.id).equals(node.vote.durable)) {
      checkElection(model, node, term.number);
    } else if (!model.ordered && content.index() > term.finalLastIndex) {
      checkEntryCreation(model, node, content);
    } else if (created
        && term.leader == NodeSet.NO_NODE
        && content.index() > model.history.getFormattedIndex()) {
      model.addUndecided(
          node,
          Rule.LOG_MISMATCH,
          "appended %s without a message of that term, whose leader the trace does not show"
              .formatted(Entry.formatPosition(content.index(), term.number)));
    }
  }

  public static void checkLeaderMessage(Model model, NodeState node, Message message) {
    model.recordPrecondition(Precondition.REPLICATION);

    if (node.leadership != null && node.leadership.number == message.term()) {
      return;
    }
    Term term = model.history.getTerm(message.term());
    if (model.complete && term.leader == NodeSet.NO_NODE) {
      model.rejectEvent(
          node,
          SubCase.REPLICATED_WITHOUT_ELECTION,
          "replicated in term " + term.number + ", which has no leader");
    }
    recordLeader(model, node, term);
    if (!model.complete
        && !node.gap.mayHideElection(term.number)
        && node.sequence <= term.leaderSequence) {
      checkElection(model, node, term.number);
    }
  }

  public static void recordLeader(Model model, NodeState node, Term term) {
    model.recordPrecondition(Precondition.ELECTION);

    if (term.leader == NodeSet.NO_NODE) {
      term.leader = node.id;
      term.leaderIncarnation = node.incarnation;
      term.leaderSequence = node.sequence;
    } else if (term.leader != node.id) {
      model.rejectEvent(
          node,
          SubCase.TWO_NODES,
          "leads term "
              + term.number
              + ", which "
              + NodeSet.formatNode(term.leader)
              + " also leads");
    } else if (term.leaderIncarnation != node.incarnation) {
      model.rejectEvent(
          node, SubCase.TWO_INCARNATIONS, "leads term " + term.number + " again after a restart");
    }
  }

  /**
   * Checks the leaders that were seen before a commit of an earlier term; returns the first
   * violation.
   */
  public static @Nullable Violation checkAllLeaders(History history) {
    Entry committed = history.root;
    for (Term term : history.terms.values()) {
      Defect defect = term.leader == NodeSet.NO_NODE ? null : findMissingEntry(term, committed);
      if (defect != null) {
        return defect.createViolation(
            term.leader,
            term.leaderIncarnation,
            term.leaderSequence,
            Comparison.UNKNOWN,
            Comparison.UNKNOWN);
      }
      committed = Objects.requireNonNullElse(term.committed, committed);
    }
    return null;
  }

  private static @Nullable Defect findMissingEntry(Term term, Entry committed) {
    return term.base == null || !committed.isMissingFrom(term.base)
        ? null
        : new Defect(
            SubCase.LEADER_LACKS_SAVED_ENTRY,
            "leads term "
                + term.number
                + " with a log that ends at "
                + term.base
                + " and lacks the saved entry at "
                + committed);
  }
}
