package io.crashpoint.model.validation;

import io.crashpoint.model.Rule;
import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.UnverifiedCommit;
import io.crashpoint.model.claim.UnverifiedVote;
import io.crashpoint.model.partial.CausalOrderCheck;
import io.crashpoint.model.partial.CommitOriginCheck;
import io.crashpoint.model.partial.SendRestorer;
import io.crashpoint.model.partial.VoteOriginCheck;
import io.crashpoint.model.restore.RestoreRules;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/**
 * Validates a trace that has no order across nodes and may have gaps. Every rule reads one node's
 * own sequence and facts that hold whenever they were observed, such as an entry's content, so the
 * nodes need no merge. The first pass collects those facts; the second checks each event against
 * all of them, and is repeated if it finds more saved entries or missing votes. Between the two,
 * one more read may restore missing sends. A last read orders replies and promises by chains of
 * messages.
 */
public final class UnorderedValidator {
  /** A trace that can be read more than once. */
  @FunctionalInterface
  public interface TraceSource {
    void readEvents(EventSink sink) throws IOException;
  }

  /** Each unverified vote or commit costs another pass; those past this count stay undecided. */
  private static final int MAX_EXTRA_PASS_COUNT = 20;

  private UnorderedValidator() {}

  /** Ends the first pass. Without an order, no event can be assigned to a cluster. */
  private static final class RestoreFoundException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public static ValidationResult validateTrace(TraceManifest manifest, TraceSource source)
      throws IOException {
    try {
      ValidationResult result = validateCluster(manifest, source);
      return result.verdict() == Verdict.INCONCLUSIVE
          ? OwnTraceCheck.refineVerdict(result, manifest, source)
          : result;
    } catch (RestoreFoundException exception) {
      return new ValidationResult(
          Verdict.INCONCLUSIVE,
          List.of(),
          List.of(),
          List.of("a trace with a restore needs every event of every node in one order"));
    }
  }

  static ValidationResult validateCluster(TraceManifest manifest, TraceSource source)
      throws IOException {
    History history = new History(manifest.initialConfiguration());
    var restorer = new SendRestorer();
    TraceValidator firstPass = collectFacts(manifest, history, source, restorer::recordInterval);
    if (firstPass.getFirstViolation() != null) {
      // A node that was read later may permit the rejected event.
      history = history.copyExemptions();
      firstPass =
          collectFacts(manifest, history, source, (node, incarnation, sequence, event) -> {});
      if (firstPass.getFirstViolation() != null) {
        return firstPass.finishTrace();
      }
    }

    TraceSource restored = source;
    if (manifest.orderedMessageIds() && restorer.hasIntervals()) {
      source.readEvents(restorer::recordReceipt);
      restored = sink -> source.readEvents(restorer.createRestoringSink(sink));
    }
    TraceValidator lastPass = firstPass;
    Model model;
    long factCount;
    do {
      history.propagateFacts();
      factCount = history.countFacts();
      model = createModel(manifest, history);
      lastPass.discardCalls();
      lastPass = checkEvents(model, restored);
    } while (lastPass.getFirstViolation() == null && history.countFacts() != factCount);
    if (manifest.profile().claimLevel() == ClaimLevel.LOG) {
      var causalCheck = new CausalOrderCheck(model);
      restored.readEvents(causalCheck);
      causalCheck.findViolations().forEach(lastPass::addViolation);
    }
    ValidationResult result = lastPass.finishTrace(firstPass);
    if (result.verdict() != Verdict.PARTIAL_PASS
        || !FileEndCheck.limitLeaders(lastPass, restored)) {
      return result;
    }
    // No rule requires a message for a follower's commit, so a recorder may have omitted it.
    Violation violation = checkEvents(createModel(manifest, history), restored).getFirstViolation();
    return violation == null
        ? result
        : addUnconfirmed(
            result, violation, "an unrecorded message came from past the end of a file");
  }

  /**
   * Makes {@code result} inconclusive by a {@code violation} that holds unless {@code condition}
   * does.
   */
  static ValidationResult addUnconfirmed(
      ValidationResult result, Violation violation, String condition) {
    List<String> reasons = new ArrayList<>(result.undecidedReasons());
    reasons.add(
        "%s at incarnation %s, sequence %s: %s, unless %s"
            .formatted(
                violation.rule().getId(),
                violation.incarnation(),
                violation.sequence(),
                violation.message(),
                condition));
    return new ValidationResult(
        Verdict.INCONCLUSIVE, List.of(), result.coverage(), List.copyOf(reasons));
  }

  private static TraceValidator collectFacts(
      TraceManifest manifest, History history, TraceSource source, EventSink listener)
      throws IOException {
    TraceValidator validator = new TraceValidator(createModel(manifest, history));
    source.readEvents(
        (node, incarnation, sequence, event) -> {
          if (RestoreRules.impliesRestore(event)) {
            throw new RestoreFoundException();
          }
          validator.accept(node, incarnation, sequence, event);
          listener.accept(node, incarnation, sequence, event);
        });
    return validator;
  }

  private static TraceValidator checkEvents(Model model, TraceSource source) throws IOException {
    TraceValidator validator = new TraceValidator(model);
    source.readEvents(validator);
    int voteCount = Math.min(model.unverifiedVotes.size(), MAX_EXTRA_PASS_COUNT);
    int commitCount = Math.min(model.unverifiedCommits.size(), MAX_EXTRA_PASS_COUNT - voteCount);
    for (UnverifiedVote vote : model.unverifiedVotes.subList(0, voteCount)) {
      var check = new VoteOriginCheck(vote);
      source.readEvents(check);
      if (!check.hasChain()) {
        validator.addViolation(vote.violation());
      }
    }
    for (UnverifiedCommit commit : model.unverifiedCommits.subList(0, commitCount)) {
      checkCommit(model, validator, commit, source);
    }
    int unverifiedCount = model.unverifiedVotes.size() + model.unverifiedCommits.size();
    if (unverifiedCount > MAX_EXTRA_PASS_COUNT) {
      model.undecidedReasons.add(
          "gaps hide the origin of "
              + unverifiedCount
              + " recovered votes and leaders' commits; the limit of such checks is "
              + MAX_EXTRA_PASS_COUNT);
    }
    return validator;
  }

  private static void checkCommit(
      Model model, TraceValidator validator, UnverifiedCommit commit, TraceSource source)
      throws IOException {
    var check = new CommitOriginCheck(commit);
    source.readEvents(check);
    if (check.hasOrigin()) {
      return;
    } else if (commit.violation() != null && !check.mayHideOrigin()) {
      validator.addViolation(commit.violation());
    } else {
      model.addUndecided(
          Rule.COMMIT_WITHOUT_QUORUM,
          commit.node(),
          commit.incarnation(),
          commit.sequence(),
          "committed index "
              + commit.index()
              + " of an earlier term than the one it won, and a gap may hide the quorum or the commit that allows it");
    }
  }

  private static Model createModel(TraceManifest manifest, History history) {
    return new Model(
        manifest.profile(),
        manifest.initialConfiguration(),
        history,
        false,
        EnumSet.allOf(Rule.class));
  }
}
