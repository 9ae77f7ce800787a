package io.crashpoint.model.validation;

import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.restore.RestoreRules;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Promises;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Validates a trace with steps. While they are contiguous no event is missing, so a restart without
 * a recorded crash follows a crash. A trace that lacks events is validated without an order. Its
 * steps then only compare reads with earlier replies, and decide the part before the first skipped
 * step.
 */
public final class OrderedValidator implements EventSink {
  private final TraceManifest manifest;
  private TraceValidator validator;
  private final TraceValidator firstValidator;
  private final Set<Long> sentMessageIds = new HashSet<>();

  /**
   * The first violation, if it is at a recovery and an unrecorded end of an earlier incarnation may
   * explain it.
   */
  private @Nullable Violation violationAfterImpliedCrash;

  private long nodesWithImpliedCrash;

  /** Whether the unrecorded end of an incarnation may hold a leader's commit. */
  private boolean tailMayCommit;

  /**
   * Whether a leader may have lacked what the node of {@link #violationAfterImpliedCrash} had
   * acknowledged.
   */
  private boolean tailMayTruncate;

  private long nodesWithMissingSend;
  private boolean positionSkipped;
  private boolean restoreImplied;
  private @Nullable Violation violationBeforeGap;

  public OrderedValidator(TraceManifest manifest) {
    this.manifest = manifest;
    validator = new TraceValidator(manifest.profile(), manifest.initialConfiguration(), true);
    firstValidator = validator;
  }

  @Override
  public void accept(int node, int incarnation, long sequence, Event event) {
    NodeState state = validator.getNode(node);
    if (incarnation == state.incarnation) {
      positionSkipped |= sequence != state.sequence + 1;
    } else {
      positionSkipped |= incarnation != state.incarnation + 1 || sequence != 0;
      if (state.phase != NodeState.Phase.DOWN) {
        nodesWithImpliedCrash |= NodeSet.createSingleton(node);
        tailMayCommit |= mayLeadWithoutSending(state);
        state.endIncarnation();
      }
    }
    if (event instanceof Event.MessageSent sent) {
      sentMessageIds.add(sent.messageId());
    } else if (event instanceof Event.MessageReceived received
        && !sentMessageIds.contains(received.messageId())) {
      nodesWithMissingSend |= NodeSet.createSingleton(received.sender());
    }
    restoreImplied |= RestoreRules.impliesRestore(event);
    boolean validBeforeEvent = !positionSkipped && validator.getFirstViolation() == null;
    Promises promises = state.promises;
    validator.accept(node, incarnation, sequence, event);
    validator = validator.getNewestValidator();
    Violation violation = validator.getFirstViolation();
    if (validBeforeEvent
        && violation != null
        && event instanceof Event.Recovered
        && NodeSet.contains(nodesWithImpliedCrash, node)) {
      violationAfterImpliedCrash = violation;
      tailMayTruncate =
          validator.getHistory().terms.tailMap(promises.acknowledgedTerm).values().stream()
              .anyMatch(term -> !term.isInLeaderLog(promises.acknowledged));
    }
  }

  private boolean mayLeadWithoutSending(NodeState node) {
    return node.leadership != null
        || node.promises.vote.candidate() == node.id
        || !manifest.profile().durableVoteRequests()
        || manifest.profile().leaderElection() == ProtocolProfile.LeaderElection.BY_COORDINATOR
        || validator.getHistory().hasVoterSet(NodeSet.createSingleton(node.id));
  }

  /** Returns whether unrecorded events that no peer received can explain {@code violation}. */
  private boolean mayTailExplain(Violation violation) {
    if (validator.getClaimLevel() != ClaimLevel.LOG) {
      return true;
    }
    return switch (violation.cause()) {
      case "commit-not-saved", "snapshot-not-saved", "state-ahead-of-history" -> tailMayCommit;
      case "acknowledged-entries-missing" -> tailMayTruncate;
      default -> true;
    };
  }

  /** Records that steps are missing before the next event. */
  public void skipSteps() {
    if (!mayLackEvents()) {
      violationBeforeGap = validator.getFirstViolation();
    }
    positionSkipped = true;
  }

  /** {@code source} supplies the events again, if one pass cannot decide them. */
  public ValidationResult finishTrace(UnorderedValidator.TraceSource source) throws IOException {
    ValidationResult ordered = firstValidator.finishTrace();
    if (!mayLackEvents() && (validator.isComplete() || ordered.verdict() == Verdict.VIOLATION)) {
      return ordered;
    }
    ValidationResult unordered =
        validateUnordered(source, hasUncountedTail() ? null : violationAfterImpliedCrash);
    // A restore in a gap makes a read of an older state legal.
    List<Violation> proven =
        ordered.violations().stream()
            .filter(
                violation ->
                    violation.equals(violationBeforeGap)
                        || (!restoreImplied
                            && violation
                                .cause()
                                .equals(SubCase.COMPLETED_OPERATION_MISSING.getId())))
            .toList();
    return proven.isEmpty() || unordered.verdict() == Verdict.VIOLATION
        ? unordered
        : new ValidationResult(
            Verdict.VIOLATION, proven, unordered.coverage(), unordered.undecidedReasons());
  }

  /** Finishes a trace whose order ended at a record without a step, or with a repeated one. */
  public ValidationResult finishWithoutOrder(UnorderedValidator.TraceSource source)
      throws IOException {
    skipSteps();
    return validateUnordered(
        source, violationBeforeGap == null ? violationAfterImpliedCrash : violationBeforeGap);
  }

  /**
   * {@code unconfirmed} is a violation that holds only if the steps are exact; it prevents a pass.
   */
  private ValidationResult validateUnordered(
      UnorderedValidator.TraceSource source, @Nullable Violation unconfirmed) throws IOException {
    ValidationResult result = UnorderedValidator.validateTrace(manifest, source);
    if (unconfirmed == null || result.verdict() == Verdict.VIOLATION) {
      return result;
    }
    return UnorderedValidator.addUnconfirmed(
        result, unconfirmed, "the steps omit or misorder events");
  }

  /** Returns whether steps are missing, or seem to count only the recorded events. */
  public boolean mayLackEvents() {
    return positionSkipped
        || hasUncountedTail()
        || (violationAfterImpliedCrash != null && mayTailExplain(violationAfterImpliedCrash));
  }

  /** Returns whether a peer received a message from the unrecorded end of an incarnation. */
  private boolean hasUncountedTail() {
    return (nodesWithImpliedCrash & nodesWithMissingSend) != 0;
  }
}
