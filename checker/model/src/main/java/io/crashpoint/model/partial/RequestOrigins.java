package io.crashpoint.model.partial;

import io.crashpoint.model.partial.MessageGraph.Vertex;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The events at which one node began a campaign or created an entry. No peer can have granted that
 * vote or acknowledged that entry before them.
 */
final class RequestOrigins {
  private static final long UNKNOWN_TERM = Long.MAX_VALUE;

  private final Model model;
  private final MessageGraph.Builder builder;
  private final int node;
  private final Map<Long, Vertex<Long>> campaignsByTerm = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Vertex<Long>>> creationsByTerm = new HashMap<>();
  private long durableTerm = UNKNOWN_TERM;
  private int lastIncarnation;
  private long nextSequence;

  RequestOrigins(Model model, MessageGraph.Builder builder, int node) {
    this.model = model;
    this.builder = builder;
    this.node = node;
  }

  /** Takes each event of the node. */
  void recordEvent(int incarnation, long sequence, Event event) {
    if (incarnation != lastIncarnation || sequence != nextSequence) {
      durableTerm = UNKNOWN_TERM;
    }
    lastIncarnation = incarnation;
    nextSequence = sequence + 1;
    if (event instanceof Event.Recovered recovered) {
      durableTerm = recovered.state().term();
    } else if (event instanceof Event.VoteDurable vote) {
      if (vote.term() > durableTerm && isCampaignDurable()) {
        campaignsByTerm.putIfAbsent(vote.term(), builder.createVertex(node, vote.term()));
      }
      durableTerm = vote.term();
    } else if (event instanceof Event.EntryAppended appended) {
      Term term = model.history.getTerm(appended.entry().term());
      if (term.leader == node
          && term.leaderIncarnation == incarnation
          && sequence <= term.lastLeaderSequence) {
        Long index = appended.entry().index();
        creationsByTerm
            .computeIfAbsent(term.number, number -> new TreeMap<>())
            .putIfAbsent(index, builder.createVertex(node, index));
      }
    }
  }

  /** Returns whether the node cannot have requested votes in a term above its durable one. */
  private boolean isCampaignDurable() {
    return model.profile.durableVoteRequests()
        && !model.isLeaderAppointed()
        && !NodeSet.contains(model.history.replacedNodes, node);
  }

  /** Returns an event that precedes the sending of {@code promise} to the node, if one is known. */
  @Nullable Vertex<Long> findOrigin(Message promise) {
    if (promise.kind() == Message.Kind.VOTE_REQUEST) {
      return null;
    } else if (promise.kind() == Message.Kind.VOTE_RESPONSE) {
      return campaignsByTerm.get(promise.term());
    }
    // A fetch may name an entry of an earlier term, which this leader did not create.
    NavigableMap<Long, Vertex<Long>> creations =
        creationsByTerm.get(promise.logTerm() == 0 ? promise.term() : promise.logTerm());
    Map.Entry<Long, Vertex<Long>> creation =
        creations == null ? null : creations.floorEntry(promise.index());
    return creation == null ? null : creation.getValue();
  }
}
