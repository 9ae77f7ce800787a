package io.crashpoint.model.partial;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.partial.MessageGraph.Vertex;
import io.crashpoint.model.rules.AcknowledgementRules;
import io.crashpoint.model.rules.RecoveryRules;
import io.crashpoint.model.rules.VoteRules;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.state.Restart;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a promise that a recovery broke when a gap took the promise out of the node's trace. The
 * peer that received the acknowledgement or vote recorded it too. If a chain of messages from that
 * receipt reached the node before a recovery, or after it and before any promise, then that
 * recovery owed it.
 */
final class LostTailRules {
  /** A saved entry or a vote that {@code peer} was promised. */
  private record Promise<T>(int peer, T value) {}

  /** The recoveries of one node, and its promises at their receipts. */
  private static final class NodeEvidence {
    final Map<Integer, Restart> restartsByIncarnation = new HashMap<>();
    final List<Vertex<Restart.Recovery>> recoveries = new ArrayList<>();
    final List<Vertex<Promise<Entry>>> entries = new ArrayList<>();
    final List<Vertex<Promise<Vote>>> votes = new ArrayList<>();
    final long[] promisedIndexesByPeer = new long[NodeSet.MAX_NODE_COUNT];
  }

  private final Model model;
  private final MessageGraph.Builder builder;
  private final Map<Integer, NodeEvidence> evidenceByNode = new TreeMap<>();

  LostTailRules(Model model, MessageGraph.Builder builder) {
    this.model = model;
    this.builder = builder;
    for (Restart restart : model.restarts) {
      RecoveryObligation obligation = Objects.requireNonNull(restart.recovery).obligation();
      evidenceByNode
          .computeIfAbsent(obligation.node, node -> new NodeEvidence())
          .restartsByIncarnation
          .put(obligation.incarnation, restart);
    }
  }

  static void recordRecovery(Model model, NodeState node, RecoveredState state, Entry tip) {
    Restart restart = node.gap.restart;
    if (restart != null && node.incarnation > 1) {
      restart.recovery = new Restart.Recovery(new RecoveryObligation(model, node), state, tip);
      restart.lastSequence = node.sequence;
      model.restarts.add(restart);
    }
  }

  static void recordReceived(NodeState node) {
    if (node.gap.restart != null) {
      node.gap.restart.lastSequence = node.sequence;
    }
  }

  static void recordSent(Model model, NodeState node, Event.MessageSent sent) {
    if (AcknowledgementRules.isAcknowledgement(sent.message())
        || findPromisedVote(model, node.id, sent.receiver(), sent.message()) != null) {
      node.gap.restart = null;
    }
  }

  /** Takes each event of a read that follows the model's. */
  void recordEvent(int node, int incarnation, long sequence, Event event) {
    if (event instanceof Event.MessageReceived received) {
      recordPromise(node, received.sender(), received.message());
    }
    NodeEvidence evidence = evidenceByNode.get(node);
    if (evidence != null) {
      Restart restart = evidence.restartsByIncarnation.get(incarnation);
      if (restart != null && restart.lastSequence == sequence) {
        evidence.recoveries.add(
            builder.createVertex(node, Objects.requireNonNull(restart.recovery)));
      }
    }
  }

  private void recordPromise(int peer, int sender, Message message) {
    NodeEvidence evidence = evidenceByNode.get(sender);
    if (evidence == null) {
      return;
    }
    Vote vote = findPromisedVote(model, sender, peer, message);
    if (vote != null) {
      evidence.votes.add(builder.createVertex(peer, new Promise<>(peer, vote)));
    }
    Entry owed = findPromisedEntry(peer, message);
    if (owed != null && owed.index > evidence.promisedIndexesByPeer[peer]) {
      evidence.promisedIndexesByPeer[peer] = owed.index;
      evidence.entries.add(builder.createVertex(peer, new Promise<>(peer, owed)));
    }
  }

  void checkRecoveries(MessageGraph graph, Consumer<Violation> violations) {
    for (NodeEvidence evidence : evidenceByNode.values()) {
      graph.visitReachable(
          evidence.entries,
          promise -> promise.value().index,
          evidence.recoveries,
          (promise, recovery) ->
              checkEntries(promise.peer(), promise.value(), recovery, violations));
      graph.visitReachable(
          evidence.votes,
          promise -> promise.value().term(),
          evidence.recoveries,
          (promise, recovery) -> checkVote(promise.peer(), promise.value(), recovery, violations));
    }
  }

  /** Returns the last entry that {@code message} acknowledges and no later leader can remove. */
  private @Nullable Entry findPromisedEntry(int receiver, Message message) {
    History history = model.history;
    if (!AcknowledgementRules.isAcknowledgement(message)
        || history.getTerm(message.term()).leader != receiver) {
      return null;
    }
    Entry entry =
        AcknowledgementRules.findAcknowledged(model, history.getTerm(message.term()), message);
    return entry == null
        ? null
        : history.getCommonPrefix(entry, history.getCommittedThrough(message.term()));
  }

  /** Returns the vote that must be durable before {@code sender} sends {@code message}, if any. */
  static @Nullable Vote findPromisedVote(Model model, int sender, int receiver, Message message) {
    if (message.kind() == Message.Kind.VOTE_RESPONSE && message.success()) {
      return new Vote(message.term(), receiver);
    }
    return message.kind() == Message.Kind.VOTE_REQUEST && model.profile.durableVoteRequests()
        ? new Vote(message.term(), sender)
        : null;
  }

  private void checkVote(
      int peer, Vote promised, Restart.Recovery recovery, Consumer<Violation> violations) {
    Vote recovered = new Vote(recovery.state().term(), recovery.state().votedFor());
    RecoveryObligation obligation = recovery.obligation();
    if (!recovered.coversVote(promised)
        && !VoteRules.isReplacedByLeader(model, obligation.node, promised, recovered)) {
      violations.accept(
          new Defect(
                  Rule.WRONG_RECOVERED_VOTE,
                  recovered.term() < promised.term() ? "term-lost" : "vote-lost",
                  "recovered "
                      + recovered
                      + ", but "
                      + NodeSet.formatNode(peer)
                      + " had received its promise of "
                      + promised)
              .createViolation(obligation, Comparison.UNKNOWN, Comparison.UNKNOWN));
    }
  }

  private void checkEntries(
      int leader, Entry owed, Restart.Recovery recovery, Consumer<Violation> violations) {
    if (owed.isMissingFrom(recovery.tip())) {
      RecoveryObligation obligation = recovery.obligation();
      violations.accept(
          new Defect(
                  Rule.DURABLE_ENTRY_LOST,
                  "acknowledged-entries-missing",
                  "recovered a history through "
                      + recovery.tip()
                      + ", but "
                      + NodeSet.formatNode(leader)
                      + " had received its acknowledgement of "
                      + owed)
              .createViolation(
                  obligation,
                  Comparison.createIncorrect(
                      RecoveryRules.formatExpectedData(owed),
                      RecoveryRules.formatData(recovery.state())),
                  RecoveryRules.compareVoters(
                      model, obligation, recovery.state(), owed, recovery.tip())));
    }
  }
}
