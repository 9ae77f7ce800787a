package io.crashpoint.model.partial;

import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.AnsweredRead;
import io.crashpoint.model.partial.MessageGraph.Vertex;
import io.crashpoint.model.rules.ClientRules;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds a stale read across nodes that have no common order. A reply precedes every read whose call
 * a chain of messages reaches from it.
 */
final class CausalReadRules {
  private record Call(int node, int incarnation, long callId) {}

  private final MessageGraph.Builder builder;
  private final long[] revealedIndexes = new long[NodeSet.MAX_NODE_COUNT];
  private final Map<Call, Vertex<Call>> pendingCalls = new HashMap<>();

  /** The replies that raised a node's revealed index, each with that index. */
  private final List<Vertex<Long>> replies = new ArrayList<>();

  /** The answered reads that may be the first stale one of their node, each at its call. */
  private final List<Vertex<AnsweredRead>> reads = new ArrayList<>();

  /** By node, its last element of {@link #reads}. */
  private final Map<Integer, Vertex<AnsweredRead>> lastReads = new HashMap<>();

  CausalReadRules(MessageGraph.Builder builder) {
    this.builder = builder;
  }

  void recordEvent(int node, int incarnation, long sequence, Event event) {
    if (event instanceof Event.ClientCalled called && called.commandHash() == 0) {
      var call = new Call(node, incarnation, called.callId());
      pendingCalls.put(call, builder.createVertex(node, call));
    } else if (event instanceof Event.ClientFailed failed) {
      pendingCalls.remove(new Call(node, incarnation, failed.callId()));
    } else if (event instanceof Event.WriteAcknowledged write) {
      recordReply(node, write.index());
    } else if (event instanceof Event.ReadAnswered answered) {
      recordReply(node, answered.state().lastCommandIndex());
      Vertex<Call> call = pendingCalls.remove(new Call(node, incarnation, answered.callId()));
      if (call != null) {
        var read = new AnsweredRead(node, incarnation, sequence, answered.state());
        recordRead(new Vertex<>(node, call.sendCount(), call.receiptCount(), read));
      }
    }
  }

  /** Omits {@code read} if it can be stale only if the node's previous one is. */
  private void recordRead(Vertex<AnsweredRead> read) {
    Vertex<AnsweredRead> last = lastReads.get(read.node());
    if (last == null
        || read.receiptCount() > last.receiptCount()
        || read.value().state().lastCommandIndex() < last.value().state().lastCommandIndex()) {
      reads.add(read);
      lastReads.put(read.node(), read);
    }
  }

  private void recordReply(int node, long index) {
    if (index > revealedIndexes[node]) {
      revealedIndexes[node] = index;
      replies.add(builder.createVertex(node, index));
    }
  }

  void checkReads(MessageGraph graph, Consumer<Violation> violations) {
    graph.visitReachable(
        replies,
        Long::longValue,
        reads,
        (revealedIndex, read) -> {
          if (read.state().lastCommandIndex() < revealedIndex) {
            violations.accept(ClientRules.createStaleRead(read, revealedIndex));
          }
        });
  }
}
