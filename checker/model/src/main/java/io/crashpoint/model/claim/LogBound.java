package io.crashpoint.model.claim;

import io.crashpoint.trace.Message;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on what a node that does not report its log can have appended, and so can have
 * taken for durable. A proposal is a client's command or a membership request, numbered from 1.
 *
 * @param index the highest index that it recovered, received, sent or can have learned as saved
 * @param term the highest term whose first entry it can hold although no decoded message shows it
 * @param lastAppend the furthest append request of the highest term that it received
 * @param proposalCount the proposals before its last input
 * @param undecodedProposalCount the proposals before its last input that can have added entries
 *     which no decoded message shows; -1 without such an input
 */
public record LogBound(
    long index,
    long term,
    @Nullable Message lastAppend,
    long proposalCount,
    long undecodedProposalCount) {
  public static final LogBound NONE = new LogBound(0, 0, null, 0, -1);

  /** Returns the bound that includes this one and {@code later}. */
  public LogBound addBound(LogBound later) {
    Message append = later.lastAppend;
    if (append == null
        || (lastAppend != null
            && (append.term() == lastAppend.term()
                ? append.index() < lastAppend.index()
                : append.term() < lastAppend.term()))) {
      append = lastAppend;
    }
    return new LogBound(
        Math.max(index, later.index),
        Math.max(term, later.term),
        append,
        Math.max(proposalCount, later.proposalCount),
        Math.max(undecodedProposalCount, later.undecodedProposalCount));
  }
}
