package io.crashpoint.triage.attribution;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.trace.Event;
import java.util.Optional;

/** How a rule was broken; {@code failureSite} is a {@link FailureCause#site}, or empty. */
record Symptom(Violation violation, String failureSite) {

  /** Leaves out the sub-cases that depend only on when the wrong state was observed. */
  String formatKey() {
    return switch (violation.rule()) {
      case DURABLE_ENTRY_LOST, ACTIVE_BEFORE_RECOVERY, VOTE_BEFORE_DURABLE ->
          violation.rule().getId();
      default ->
          violation.rule().getId()
              + ": "
              + (failureSite.isEmpty() ? violation.cause() : formatMechanism());
    };
  }

  /**
   * The site of a stall is "PROBLEM: MECHANISM", where the problem only says which check came
   * first.
   */
  private String formatMechanism() {
    return violation.cause().equals("stalled")
        ? failureSite.replaceFirst("^[^.:]*: ", "")
        : failureSite;
  }

  /** Returns the rule, with the exception and its method if there is one. */
  String formatRule() {
    return violation.rule().getId()
        + (failureSite.isEmpty() ? "" : " by " + failureSite.split(": ", 2)[0]);
  }

  /** Returns whether both concern the vote, both the voters, or both the history. */
  boolean canExplain(Symptom other) {
    return findClaimType().equals(other.findClaimType());
  }

  /** Returns whether a recovery finished with a wrong state, other than by losing entries. */
  boolean isWrongContent() {
    return isWrongSnapshot()
        || violation.rule() == Rule.INCOHERENT_RECOVERY
        || violation.rule() == Rule.WRONG_RECOVERED_VOTERS;
  }

  boolean isWrongApply() {
    return violation.rule() == Rule.WRONG_APPLY || violation.rule() == Rule.SAVED_ENTRY_LOST;
  }

  boolean isHang() {
    return failureSite.startsWith(FailureCause.ENDLESS_LOOP_PREFIX);
  }

  boolean isWrongSnapshot() {
    return violation.rule() == Rule.WRONG_SNAPSHOT_DATA
        || violation.rule() == Rule.WRONG_SNAPSHOT_VOTERS;
  }

  /** Returns the type of the claim that reports the state of which the rule speaks. */
  Optional<Class<?>> findClaimType() {
    return Optional.ofNullable(
        switch (violation.rule()) {
          case WRONG_VOTERS, WRONG_RECOVERED_VOTERS, WRONG_SNAPSHOT_VOTERS ->
              Event.ConfigurationChanged.class;
          case DOUBLE_VOTE,
              VOTE_BEFORE_DURABLE,
              WRONG_RECOVERED_VOTE,
              VOTE_FOR_STALE_LOG,
              TERM_REGRESSION ->
              Event.VoteDurable.class;
          case ACKNOWLEDGED_BEFORE_DURABLE, COMMIT_WITHOUT_QUORUM -> Event.LogDurable.class;
          case LEADER_WITHOUT_QUORUM, TWO_LEADERS -> Event.BecameLeader.class;
          default -> null;
        });
  }
}
