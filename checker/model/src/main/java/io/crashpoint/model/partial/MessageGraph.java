package io.crashpoint.model.partial;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The happens-before order that the recorded messages give to the events of different nodes. */
final class MessageGraph {
  /** A {@code value} at the event of {@code node} that follows so many sends and receipts. */
  record Vertex<T>(int node, int sendCount, int receiptCount, T value) {}

  /** Takes the events of each node in their order. */
  static final class Builder {
    private final List<NodeRecords> nodes =
        Stream.generate(NodeRecords::new).limit(NodeSet.MAX_NODE_COUNT).toList();

    void addEvent(int node, Event event) {
      NodeRecords records = nodes.get(node);
      if (event instanceof Event.MessageSent sent && sent.receiver() != NodeSet.NO_NODE) {
        records.sentIds.add(sent.messageId());
        records.receivers.add(sent.receiver());
        records.sendCount++;
      } else if (event instanceof Event.MessageReceived received) {
        records.receivedIds.add(received.messageId());
        records.sendCountsByReceipt.add(records.sendCount);
        records.receiptCount++;
      }
    }

    /** Returns a vertex after the last added event of {@code node}. */
    <T> Vertex<T> createVertex(int node, T value) {
      return new Vertex<>(node, nodes.get(node).sendCount, nodes.get(node).receiptCount, value);
    }

    MessageGraph buildGraph() {
      return new MessageGraph(nodes.stream().map(NodeMessages::new).toList());
    }
  }

  private static final class NodeRecords {
    final LongStream.Builder sentIds = LongStream.builder();
    final IntStream.Builder receivers = IntStream.builder();
    final LongStream.Builder receivedIds = LongStream.builder();
    final IntStream.Builder sendCountsByReceipt = IntStream.builder();
    int sendCount;
    int receiptCount;
  }

  /** Uses primitive arrays, because a trace may hold tens of millions of messages. */
  private static final class NodeMessages {
    final long[] sentIds;
    final int[] receivers;
    final int[] sendCountsByReceipt;
    final long[] sortedReceivedIds;

    /** For each of {@link #sortedReceivedIds}, the index of its first receipt. */
    final int[] receiptIndexes;

    private final BitSet matchedIds = new BitSet();

    NodeMessages(NodeRecords records) {
      sentIds = records.sentIds.build().toArray();
      receivers = records.receivers.build().toArray();
      sendCountsByReceipt = records.sendCountsByReceipt.build().toArray();
      long[] receivedIds = records.receivedIds.build().toArray();
      sortedReceivedIds = receivedIds.clone();
      Arrays.sort(sortedReceivedIds);
      receiptIndexes = new int[receivedIds.length];
      for (int index = receivedIds.length - 1; index >= 0; index--) {
        receiptIndexes[Arrays.binarySearch(sortedReceivedIds, receivedIds[index])] = index;
      }
    }

    /** Records a send to this node. An id that was sent twice orders nothing. */
    void matchSend(long messageId) {
      int rank = Arrays.binarySearch(sortedReceivedIds, messageId);
      if (rank >= 0) {
        receiptIndexes[rank] = matchedIds.get(rank) ? NO_RECEIPT : receiptIndexes[rank];
        matchedIds.set(rank);
      }
    }

    int findReceipt(long messageId) {
      int rank = Arrays.binarySearch(sortedReceivedIds, messageId);
      return rank < 0 ? NO_RECEIPT : receiptIndexes[rank];
    }
  }

  private static final int NO_RECEIPT = -1;

  private final List<NodeMessages> nodes;

  private MessageGraph(List<NodeMessages> nodes) {
    this.nodes = nodes;
    for (NodeMessages sender : nodes) {
      for (int index = 0; index < sender.sentIds.length; index++) {
        nodes.get(sender.receivers[index]).matchSend(sender.sentIds[index]);
      }
    }
  }

  /**
   * Gives {@code visitor} each of the {@code targets} that a chain of messages reaches from one of
   * the {@code sources}, with the source of the highest {@code key} that does. Follows each message
   * at most once.
   */
  <S, T> void visitReachable(
      List<Vertex<S>> sources,
      ToLongFunction<S> key,
      List<Vertex<T>> targets,
      BiConsumer<S, T> visitor) {
    Comparator<Vertex<T>> receiptOrder = Comparator.comparingInt(Vertex::receiptCount);
    List<PriorityQueue<Vertex<T>>> unreachedTargets =
        nodes.stream().map(node -> new PriorityQueue<>(receiptOrder.reversed())).toList();
    targets.forEach(target -> unreachedTargets.get(target.node()).add(target));
    int[] unvisitedSendCounts = nodes.stream().mapToInt(node -> node.sentIds.length).toArray();
    Comparator<Vertex<S>> keyOrder =
        Comparator.comparingLong(source -> key.applyAsLong(source.value()));
    int[] firstReachedSends = unvisitedSendCounts.clone();
    BitSet pendingNodes = new BitSet();
    for (Vertex<S> source : sources.stream().sorted(keyOrder.reversed()).toList()) {
      firstReachedSends[source.node()] = source.sendCount();
      for (int node = source.node(); node >= 0; node = pendingNodes.nextSetBit(0)) {
        pendingNodes.clear(node);
        NodeMessages sender = nodes.get(node);
        while (unvisitedSendCounts[node] > firstReachedSends[node]) {
          int sendIndex = --unvisitedSendCounts[node];
          int receiver = sender.receivers[sendIndex];
          int receiptIndex = nodes.get(receiver).findReceipt(sender.sentIds[sendIndex]);
          if (receiptIndex == NO_RECEIPT) {
            continue;
          }
          pendingNodes.set(receiver);
          firstReachedSends[receiver] =
              Math.min(
                  firstReachedSends[receiver],
                  nodes.get(receiver).sendCountsByReceipt[receiptIndex]);
          Queue<Vertex<T>> unreached = unreachedTargets.get(receiver);
          while (!unreached.isEmpty() && unreached.element().receiptCount() > receiptIndex) {
            visitor.accept(source.value(), unreached.remove().value());
          }
        }
      }
    }
  }
}
