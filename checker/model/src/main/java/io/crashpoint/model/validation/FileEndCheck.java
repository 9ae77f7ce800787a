package io.crashpoint.model.validation;

import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Bounds what leaders did after the ends of their files. Such an event affects a recorded one only
 * through a message, whose receipt is either recorded or in a gap. This check reads the trace twice
 * and keeps message ids, so it runs only if an event relies on an unrecorded commit or append.
 */
final class FileEndCheck {
  private FileEndCheck() {}

  /** Adds the bounds to the history of a finished {@code pass}; returns false if it needs none. */
  static boolean limitLeaders(TraceValidator pass, UnorderedValidator.TraceSource source)
      throws IOException {
    List<NodeState> nodes =
        IntStream.range(0, NodeSet.MAX_NODE_COUNT).mapToObj(pass::getNode).toList();
    long gapTerm = nodes.stream().mapToLong(node -> node.gap.hiddenLeaderTerm).reduce(0, Math::max);
    if (gapTerm == Long.MAX_VALUE
        || (!pass.isHiddenCommitAssumed()
            && nodes.stream().noneMatch(FileEndCheck::hasUnrecordedAppend))) {
      return false;
    }
    long sendTerm = findUnrecordedSendTerm(source);
    pass.getHistory().hiddenLeaderTerm = Math.max(gapTerm, sendTerm);
    for (NodeState node : nodes) {
      Term term = node.leadership;
      // A gap that expired in this term precedes a recorded event of its leader.
      if (term != null && term.number >= gapTerm && term.number > sendTerm) {
        node.endLeadership();
        term.retainFinalIndexes();
      }
    }
    return true;
  }

  private static boolean hasUnrecordedAppend(NodeState node) {
    return node.leadership != null
        && node.log.tip != null
        && node.leadership.findEntry(node.log.tip.index + 1) != null;
  }

  /** Returns the highest term that a received message without a recorded send may have. */
  private static long findUnrecordedSendTerm(UnorderedValidator.TraceSource source)
      throws IOException {
    LongStream.Builder builder = LongStream.builder();
    source.readEvents(
        (node, incarnation, sequence, event) -> {
          if (event instanceof Event.MessageSent sent) {
            builder.add(sent.messageId());
          }
        });
    long[] sentIds = builder.build().sorted().toArray();
    var terms = new LongSummaryStatistics();
    source.readEvents(
        (node, incarnation, sequence, event) -> {
          if (event instanceof Event.MessageReceived received
              && Arrays.binarySearch(sentIds, received.messageId()) < 0) {
            long term = received.message().term();
            terms.accept(term == 0 ? Long.MAX_VALUE : term);
          }
        });
    return terms.getMax();
  }
}
