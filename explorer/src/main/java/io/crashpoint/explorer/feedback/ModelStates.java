package io.crashpoint.explorer.feedback;

import io.crashpoint.explorer.probe.CrashContext;
import io.crashpoint.model.NodeView;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Describes the infrequent events of a run in the model's terms: what a node did just before, and
 * how it relates to its peers. No description holds a raw index, term or node.
 */
final class ModelStates {
  private static final int KIND_BIT_COUNT = 8;
  private static final int FIRST_MESSAGE_KIND = 64;

  private final LongConsumer features;

  /** For each node, the kinds of its latest events, the newest in the lowest bits. */
  private final long[] histories = new long[NodeSet.MAX_NODE_COUNT];

  /** The {@link NodeSet} of the nodes that have captured a snapshot and not saved it. */
  private long snapshottingNodes;

  ModelStates(LongConsumer features) {
    this.features = features;
  }

  void addEvent(TraceValidator validator, int node, Event event) {
    if (event instanceof Event.MessageReceived received) {
      addMessage(validator, node, received.message());
      return;
    }
    int kind = classifyEvent(event);
    if (kind == 0) {
      return;
    }
    if (event instanceof Event.SnapshotCaptured) {
      snapshottingNodes |= NodeSet.createSingleton(node);
    } else if (event instanceof Event.SnapshotSaved || event instanceof Event.Started) {
      snapshottingNodes &= ~NodeSet.createSingleton(node);
    }
    if ((histories[node] & ((1 << KIND_BIT_COUNT) - 1)) != kind) {
      histories[node] = histories[node] << KIND_BIT_COUNT | kind;
    }
    NodeView view = validator.getNodeView(node);
    long state = describeState(view, node);
    features.accept(Digests.combine(1, histories[node] & ((1L << 4 * KIND_BIT_COUNT) - 1)));
    features.accept(Digests.combine(2, state << KIND_BIT_COUNT | kind));
    features.accept(
        Digests.combine(
            3,
            CrashContext.describePeers(validator, node) << 2 * KIND_BIT_COUNT
                | (histories[node] & ((1L << 2 * KIND_BIT_COUNT) - 1))));
  }

  private void addMessage(TraceValidator validator, int node, Message message) {
    switch (message.kind()) {
      case VOTE_REQUEST, VOTE_RESPONSE, SNAPSHOT_CHUNK -> {
        NodeView view = validator.getNodeView(node);
        long relations =
            (Long.compare(message.term(), view.term()) + 1) * 3L
                + Long.compare(message.index(), view.lastIndex())
                + 1;
        features.accept(
            Digests.combine(
                FIRST_MESSAGE_KIND + message.kind().ordinal(),
                CrashContext.selectDurabilityBits(describeState(view, node)) << 4 | relations));
      }
      default -> {}
    }
  }

  private long describeState(NodeView view, int node) {
    return CrashContext.describeNode(view, node) << 1
        | (NodeSet.contains(snapshottingNodes, node) ? 1 : 0);
  }

  /** Returns a positive number for each kind of infrequent event, and 0 for any other. */
  private static int classifyEvent(Event event) {
    if (event instanceof Event.Started started) {
      return 16 + started.diskOrigin().ordinal();
    }
    if (event instanceof Event.Crashed crashed) {
      return crashed.powerLoss() ? 14 : 15;
    }
    return KINDS.getOrDefault(event.getClass(), 0);
  }

  private static final Map<Class<?>, Integer> KINDS =
      Map.of(
          Event.Failed.class, 1,
          Event.LogTruncated.class, 2,
          Event.VoteDurable.class, 3,
          Event.BecameLeader.class, 4,
          Event.SteppedDown.class, 5,
          Event.ConfigurationChanged.class, 6,
          Event.SnapshotCaptured.class, 7,
          Event.SnapshotSaved.class, 8,
          Event.InstallStarted.class, 9,
          Event.InstallFinished.class, 10);
}
