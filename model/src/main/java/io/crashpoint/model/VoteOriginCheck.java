package io.crashpoint.model;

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
 * Decides whether a node can have learned of the vote that it recovered, when no event shows that
 * candidate's campaign. The campaign then lies in a gap or after the end of the candidate's file,
 * and a chain of messages must lead from there to the node. A gap that causally precedes the
 * campaign cannot be part of the chain. This check reads the trace again and keeps every message
 * id, so it runs only for such a vote.
 */
final class VoteOriginCheck implements EventSink {
  /** A recovered vote, and the violation that holds if no chain exists. */
  record Suspect(Vote vote, Violation violation) {}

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
  private final Suspect suspect;
  private int recoveryPosition;

  /** The candidate's first position that may be its request, if one precedes its file's end. */
  private int campaignPosition = Integer.MAX_VALUE;

  /** A campaign needs a durable term and a request; this many of the two may have happened. */
  private long campaignEventCount;

  private boolean diskMayBeReplaced;

  /** The candidate's last append, if no gap follows it. */
  private @Nullable LogEntry lastAppended;

  VoteOriginCheck(Suspect suspect) {
    this.suspect = suspect;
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
    if (node == suspect.vote().candidate()) {
      diskMayBeReplaced |=
          incarnation != incarnations[node]
              && incarnation > 1
              && (incarnation > incarnations[node] + 1
                  || !event.equals(new Event.Started(Event.DiskOrigin.RETAINED)));
      boundCampaign(steps.size(), missingCount, event);
      if (incarnation == 1
          && event instanceof Event.Recovered recovered
          && recovered.state().term() >= suspect.vote().term()) {
        // The campaign may precede the recording.
        campaignPosition = 0;
      }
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
    Violation violation = suspect.violation();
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
    long term = suspect.vote().term();
    if (missingCount > 0) {
      lastAppended = null;
      campaignEventCount += Math.min(2, missingCount);
      if (campaignEventCount >= 2) {
        campaignPosition = Math.min(campaignPosition, position);
      }
    }
    boolean precedesCampaign = false;
    if (event instanceof Event.VoteDurable vote) {
      precedesCampaign = !new Vote(vote.term(), vote.votedFor()).covers(suspect.vote());
      campaignEventCount++;
    } else if (event instanceof Event.Recovered recovered) {
      precedesCampaign =
          !new Vote(recovered.state().term(), recovered.state().votedFor()).covers(suspect.vote());
      campaignEventCount++;
    } else if (event instanceof Event.EntryAppended appended) {
      lastAppended = appended.entry();
    } else if (event instanceof Event.MessageSent sent) {
      // It replicates an entry that it appended after the last gap, so it still led then.
      Message message = sent.message();
      precedesCampaign =
          message.kind() == Message.Kind.APPEND_REQUEST
              && message.term() < term
              && lastAppended != null
              && message.term() == lastAppended.term()
              && message.index() >= lastAppended.index();
    }
    if (precedesCampaign && !diskMayBeReplaced) {
      campaignEventCount = 0;
      campaignPosition = Integer.MAX_VALUE;
    }
  }

  /** Returns whether news of the campaign can have reached the node before its recovery ended. */
  boolean hasChain() {
    int candidate = suspect.vote().candidate();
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
    return informedPositions[suspect.violation().node()] < recoveryPosition;
  }

  private boolean mayInform(Step step, int[] informedPositions) {
    if (step instanceof Receipt receipt) {
      Event.MessageReceived event = receipt.event();
      Integer sendPosition = sendPositionsByMessageId.get(event.messageId());
      return event.message().term() >= suspect.vote().term()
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
}
