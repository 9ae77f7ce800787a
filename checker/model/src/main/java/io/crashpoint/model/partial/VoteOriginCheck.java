package io.crashpoint.model.partial;

import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.UnverifiedVote;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.rules.RecoveryRules;
import io.crashpoint.model.rules.VoteRules;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node can have learned of the vote that it recovered, when its events show no
 * request for it. A gap of the node must then hold the request, or a chain of messages must have
 * told it that the candidate leads. A gap that causally precedes the campaign can do neither. This
 * check reads the trace again and keeps every message id, so it runs only for such a vote.
 */
public final class VoteOriginCheck implements EventSink {

  private sealed interface Step {}

  private record Gap() implements Step {}

  private record Sending() implements Step {}

  private record Receipt(Event.MessageReceived event) implements Step {}

  /** The gaps and message events of each node. An index in such a list is a position. */
  private final List<List<Step>> stepsByNode =
      Stream.<List<Step>>generate(ArrayList::new).limit(NodeSet.MAX_NODE_COUNT).toList();

  private final Map<Long, Integer> sendPositionsByMessageId = new HashMap<>();
  private final int[] incarnations = new int[NodeSet.MAX_NODE_COUNT];
  private final long[] nextSequences = new long[NodeSet.MAX_NODE_COUNT];
  private final boolean[] crashed = new boolean[NodeSet.MAX_NODE_COUNT];
  private final UnverifiedVote unverified;
  private int recoveryPosition;

  /**
   * The candidate's first position that may be its request; {@link Integer#MAX_VALUE} after the end
   * of its file. It starts at 0, because the campaign may precede the recording.
   */
  private int campaignPosition;

  private boolean campaignObserved;

  /** A campaign needs a durable term and a request; this many of the two may have happened. */
  private long campaignEventCount;

  private boolean diskMayBeReplaced;

  /** The candidate's last append, if no gap follows it. */
  private @Nullable LogEntry lastAppended;

  public VoteOriginCheck(UnverifiedVote unverified) {
    this.unverified = unverified;
  }

  @Override
  public void accept(int node, int incarnation, long sequence, Event event) {
    List<Step> steps = stepsByNode.get(node);
    long missingCount = sequence - nextSequences[node];
    if (incarnation != incarnations[node]) {
      boolean tailObserved = incarnation == 1 || crashed[node];
      missingCount =
          tailObserved && incarnation == incarnations[node] + 1 ? sequence : Integer.MAX_VALUE;
    }
    if (node == unverified.vote().candidate()) {
      diskMayBeReplaced |=
          incarnation != incarnations[node]
              && incarnation > 1
              && (incarnation > incarnations[node] + 1
                  || !event.equals(new Event.Started(Event.DiskOrigin.RETAINED)));
      boundCampaign(steps.size(), missingCount, event);
    }
    if (missingCount > 0) {
      steps.add(new Gap());
    }
    if (event instanceof Event.MessageSent sent) {
      sendPositionsByMessageId.put(sent.messageId(), steps.size());
      steps.add(new Sending());
    } else if (event instanceof Event.MessageReceived received) {
      steps.add(new Receipt(received));
    }
    Violation violation = unverified.violation();
    if (node == violation.node()
        && incarnation == violation.incarnation()
        && sequence == violation.sequence()) {
      recoveryPosition = steps.size();
    }
    incarnations[node] = incarnation;
    nextSequences[node] = sequence + 1;
    crashed[node] = event instanceof Event.Crashed;
  }

  /** Moves the earliest possible campaign past each event that shows that none has happened. */
  private void boundCampaign(int position, long missingCount, Event event) {
    long term = unverified.vote().term();
    if (missingCount > 0) {
      lastAppended = null;
      campaignEventCount += Math.min(2, missingCount);
      if (campaignEventCount >= 2) {
        campaignPosition = Math.min(campaignPosition, position);
      }
    }
    boolean precedesCampaign = false;
    Vote storedVote = findStoredVote(event);
    if (storedVote != null) {
      // A candidate that has lost may store the term's leader as its vote.
      precedesCampaign =
          storedVote.term() < term || storedVote.equals(new Vote(term, NodeSet.NO_NODE));
      campaignObserved |= storedVote.equals(unverified.vote());
      campaignEventCount++;
    } else if (event instanceof Event.EntryAppended appended) {
      lastAppended = appended.entry();
    } else if (event instanceof Event.MessageSent sent) {
      Message message = sent.message();
      campaignObserved |= message.kind() == Message.Kind.VOTE_REQUEST && message.term() == term;
      // It replicates an entry that it appended after the last gap, so it still led then.
      precedesCampaign =
          message.kind() == Message.Kind.APPEND_REQUEST
              && message.term() < term
              && lastAppended != null
              && message.term() == lastAppended.term()
              && message.index() >= lastAppended.index();
    }
    if (campaignObserved) {
      campaignPosition = Math.min(campaignPosition, position);
    } else if (precedesCampaign && !diskMayBeReplaced) {
      campaignEventCount = 0;
      campaignPosition = Integer.MAX_VALUE;
    }
  }

  private static @Nullable Vote findStoredVote(Event event) {
    if (event instanceof Event.Recovered recovered) {
      return new Vote(recovered.state().term(), recovered.state().votedFor());
    }
    return event instanceof Event.VoteDurable vote ? new Vote(vote.term(), vote.votedFor()) : null;
  }

  /**
   * Returns whether a message that follows the campaign can have reached the node before its
   * recovery ended.
   */
  public boolean hasChain() {
    int candidate = unverified.vote().candidate();
    int[] precedingCounts = countPrecedingSteps(candidate);
    int[] informedPositions = new int[stepsByNode.size()];
    Arrays.fill(informedPositions, Integer.MAX_VALUE);
    informedPositions[candidate] = campaignPosition;
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int node = 0; node < stepsByNode.size(); node++) {
        List<Step> steps = stepsByNode.get(node);
        int end = Math.min(steps.size(), informedPositions[node]);
        for (int position = precedingCounts[node]; position < end; position++) {
          if (node != candidate && mayInform(steps.get(position), informedPositions)) {
            informedPositions[node] = position;
            changed = true;
            break;
          }
        }
      }
    }
    return informedPositions[unverified.violation().node()] < recoveryPosition;
  }

  private boolean mayInform(Step step, int[] informedPositions) {
    if (step instanceof Receipt receipt) {
      Event.MessageReceived event = receipt.event();
      Integer sendPosition = sendPositionsByMessageId.get(event.messageId());
      return unverified.mayLead()
          && event.message().term() >= unverified.vote().term()
          && (sendPosition == null || sendPosition >= informedPositions[event.sender()]);
    }
    return step instanceof Gap;
  }

  /** Returns for each node how many of its steps causally precede the earliest campaign. */
  private int[] countPrecedingSteps(int candidate) {
    int[] counts = new int[stepsByNode.size()];
    int[] visitedCounts = new int[stepsByNode.size()];
    counts[candidate] = Math.min(campaignPosition, stepsByNode.get(candidate).size());
    while (!Arrays.equals(counts, visitedCounts)) {
      for (int node = 0; node < counts.length; node++) {
        while (visitedCounts[node] < counts[node]) {
          if (stepsByNode.get(node).get(visitedCounts[node]++) instanceof Receipt receipt) {
            int sender = receipt.event().sender();
            int position = sendPositionsByMessageId.getOrDefault(receipt.event().messageId(), 0);
            counts[sender] =
                Math.max(counts[sender], Math.min(position, stepsByNode.get(sender).size()));
          }
        }
      }
    }
    return counts;
  }

  /** Keeps a recovered vote for this check unless an event shows its origin. */
  static void recordRecovered(Model model, NodeState node, Vote vote) {
    if (model.complete || vote.candidate() == NodeSet.NO_NODE) {
      return;
    } else if (node.incarnation == 1) {
      // The request may precede the recording.
      VoteRules.addRequest(node, vote);
    }
    Term term = model.history.getTerm(vote.term());
    if (model.profile.durableVoteRequests()
        && !node.disk.everReplaced
        && !vote.equals(node.promises.vote)
        && vote.candidate() != node.id
        && vote.candidate() != term.leader
        && vote.term() > node.vote.requestedTerms[vote.candidate()]) {
      Violation violation =
          RecoveryRules.createUnrequestedVote(vote)
              .createViolation(node, Comparison.UNKNOWN, Comparison.UNKNOWN);
      model.unverifiedVotes.add(
          new UnverifiedVote(vote, term.leader == NodeSet.NO_NODE, violation));
    }
  }
}
