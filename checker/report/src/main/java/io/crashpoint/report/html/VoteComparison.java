package io.crashpoint.report.html;

import io.crashpoint.model.Answer;
import io.crashpoint.model.NodeView;
import io.crashpoint.model.Rule;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.report.evidence.FaultEvidence;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import org.jspecify.annotations.Nullable;

/** The violating node's term and vote before its last crash, and after the recovery. */
public record VoteComparison(Answer answer, String before, String recovered) {
  /** Returns null if the node recovered from no crash. */
  public static @Nullable VoteComparison compareVotes(Evidence evidence) {
    VoteComparison last = null;
    for (FaultEvidence fault : evidence.faults()) {
      NodeView view = fault.viewBefore();
      RecoveredState state = fault.recovered();
      if (fault.isCrash()
          && fault.fault().node() == evidence.getViolation().node()
          && view != null
          && state != null) {
        String before = formatVote(view.term(), view.votedFor());
        String recovered = formatVote(state.term(), state.votedFor());
        // A vote that was not yet durable may be lost, which only the rule can tell.
        Answer answer = before.equals(recovered) ? Answer.CORRECT : Answer.UNKNOWN;
        boolean violated = evidence.getViolation().rule() == Rule.WRONG_RECOVERED_VOTE;
        last =
            new VoteComparison(
                violated ? Answer.INCORRECT : answer, before + ", before the crash", recovered);
      }
    }
    return last;
  }

  public static String formatVote(long term, int votedFor) {
    return "term "
        + term
        + (votedFor == NodeSet.NO_NODE
            ? ", no vote"
            : ", vote for " + NodeSet.formatNode(votedFor));
  }
}
