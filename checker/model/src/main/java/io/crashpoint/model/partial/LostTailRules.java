package io.crashpoint.model.partial;

import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.SubCase;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a promise that a recovery broke when a gap took the promise out of the node's trace. The
 * peer that received the acknowledgement or vote recorded it too. If a chain of messages from that
 * receipt reached the node before a recovery, or after it and before any promise, then that
 * recovery had to keep it. After a lost disk, a chain must also lead from the start on the new disk
 * to the campaign or entry that the promise answers.
 */
final class LostTailRules {
  /** A saved entry or a vote that {@code peer} was promised, after its event {@code origin}. */
  private record Promise<T>(int peer, T value, @Nullable Vertex<Long> origin) {}

  /** The recoveries of one node, and its promises at their receipts. */
  private static final class NodeEvidence {
    final Map<Integer, Restart> restartsByIncarnation = new HashMap<>();
    final TreeMap<Integer, Vertex<Integer>> startsByIncarnation = new TreeMap<>();
    final Map<Integer, List<Vertex<Restart.Recovery>>> recoveriesByDisk = new TreeMap<>();
    final Map<Integer, List<Vertex<Restart.Recovery>>> recoveriesByDiskIfRetained = new TreeMap<>();
    final List<Vertex<Promise<Entry>>> entries = new ArrayList<>();
    final List<Vertex<Promise<Vote>>> votes = new ArrayList<>();
    final long[] promisedIndexesByPeer = new long[NodeSet.MAX_NODE_COUNT];
  }

  private final Model model;
  private final MessageGraph.Builder builder;
  private final Map<Integer, NodeEvidence> evidenceByNode = new TreeMap<>();
  private final List<RequestOrigins> origins;
  private final boolean originsNeeded;

  LostTailRules(Model model, MessageGraph.Builder builder) {
    this.model = model;
    this.builder = builder;
    origins =
        IntStream.range(0, NodeSet.MAX_NODE_COUNT)
            .mapToObj(node -> new RequestOrigins(model, builder, node))
            .toList();
    originsNeeded = model.restarts.stream().anyMatch(restart -> restart.diskIncarnation > 1);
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
    if (originsNeeded) {
      origins.get(node).recordEvent(incarnation, sequence, event);
    }
    if (event instanceof Event.MessageReceived received) {
      recordPromise(node, received.sender(), received.message());
    }
    NodeEvidence evidence = evidenceByNode.get(node);
    if (evidence != null) {
      evidence.startsByIncarnation.computeIfAbsent(
          incarnation, number -> builder.createVertex(node, number));
      Restart restart = evidence.restartsByIncarnation.get(incarnation);
      if (restart != null && restart.lastSequence == sequence) {
        evidence
            .recoveriesByDisk
            .computeIfAbsent(restart.diskIncarnation, disk -> new ArrayList<>())
            .add(builder.createVertex(node, Objects.requireNonNull(restart.recovery)));
        if (restart.diskIncarnationIfRetained != restart.diskIncarnation) {
          evidence
              .recoveriesByDiskIfRetained
              .computeIfAbsent(restart.diskIncarnationIfRetained, disk -> new ArrayList<>())
              .add(builder.createVertex(node, restart.recovery));
        }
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
      evidence.votes.add(createPromise(peer, message, vote));
    }
    Entry requiredDurable = findPromisedEntry(peer, message);
    if (requiredDurable != null && requiredDurable.index > evidence.promisedIndexesByPeer[peer]) {
      evidence.promisedIndexesByPeer[peer] = requiredDurable.index;
      evidence.entries.add(createPromise(peer, message, requiredDurable));
    }
  }

  private <T> Vertex<Promise<T>> createPromise(int peer, Message message, T value) {
    return builder.createVertex(
        peer, new Promise<>(peer, value, origins.get(peer).findOrigin(message)));
  }

  void checkRecoveries(MessageGraph graph, Consumer<Violation> violations) {
    for (NodeEvidence evidence : evidenceByNode.values()) {
      checkRecoveries(graph, evidence, evidence.recoveriesByDisk, violations);
      checkRecoveries(graph, evidence, evidence.recoveriesByDiskIfRetained, this::addUndecided);
    }
  }

  /** A disk of unknown origin may have been replaced or rolled back, which excuses the loss. */
  private void addUndecided(Violation violation) {
    String prefix =
        "%s at incarnation %s, sequence %s: "
            .formatted(violation.rule().getId(), violation.incarnation(), violation.sequence());
    String nodePrefix = prefix + NodeSet.formatNode(violation.node()) + " ";
    // The node's own events may have shown the same loss.
    if (model.undecidedReasons.stream().noneMatch(reason -> reason.startsWith(nodePrefix))) {
      model.undecidedReasons.add(prefix + violation.message() + ", and the disk_origin is unknown");
    }
  }

  private void checkRecoveries(
      MessageGraph graph,
      NodeEvidence evidence,
      Map<Integer, List<Vertex<Restart.Recovery>>> recoveriesByDisk,
      Consumer<Violation> violations) {
    recoveriesByDisk.forEach(
        (disk, recoveries) -> {
          Vertex<Integer> start =
              Objects.requireNonNull(evidence.startsByIncarnation.ceilingEntry(disk)).getValue();
          graph.visitReachable(
              listPromisesSince(graph, start, evidence.entries),
              promise -> promise.value().index,
              recoveries,
              (promise, recovery) ->
                  checkEntries(promise.peer(), promise.value(), recovery, violations));
          graph.visitReachable(
              listPromisesSince(graph, start, evidence.votes),
              promise -> promise.value().term(),
              recoveries,
              (promise, recovery) ->
                  checkVote(promise.peer(), promise.value(), recovery, violations));
        });
  }

  /** Returns the {@code promises} that no incarnation before {@code start} can have sent. */
  private static <T> List<Vertex<Promise<T>>> listPromisesSince(
      MessageGraph graph, Vertex<Integer> start, List<Vertex<Promise<T>>> promises) {
    if (start.value() == 1) {
      return promises;
    }
    List<Vertex<Vertex<Promise<T>>>> requests = new ArrayList<>();
    for (Vertex<Promise<T>> promise : promises) {
      Vertex<Long> origin = promise.value().origin();
      if (origin != null) {
        requests.add(
            new Vertex<>(origin.node(), origin.sendCount(), origin.receiptCount(), promise));
      }
    }
    List<Vertex<Promise<T>>> laterPromises = new ArrayList<>();
    graph.visitReachable(
        List.of(start),
        Integer::longValue,
        requests,
        (incarnation, promise) -> laterPromises.add(promise));
    return laterPromises;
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
                  recovered.term() < promised.term() ? SubCase.TERM_LOST : SubCase.VOTE_LOST,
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
      int leader,
      Entry requiredDurable,
      Restart.Recovery recovery,
      Consumer<Violation> violations) {
    if (requiredDurable.isMissingFrom(recovery.tip())) {
      RecoveryObligation obligation = recovery.obligation();
      violations.accept(
          new Defect(
                  SubCase.ACKNOWLEDGED_ENTRIES_MISSING,
                  "recovered a history through "
                      + recovery.tip()
                      + ", but "
                      + NodeSet.formatNode(leader)
                      + " had received its acknowledgement of "
                      + requiredDurable)
              .createViolation(
                  obligation,
                  Comparison.createIncorrect(
                      RecoveryRules.formatExpectedData(requiredDurable),
                      RecoveryRules.formatData(recovery.state())),
                  RecoveryRules.compareVoters(
                      model, obligation, recovery.state(), requiredDurable, recovery.tip())));
    }
  }
}
