package io.crashpoint.model;

import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Says which rules a target's profile turns off, and why. */
public final class RuleCoverage {
  private RuleCoverage() {}

  /** Returns the lowest level at which {@code rule} is checked. */
  public static ClaimLevel getRequiredLevel(Rule rule) {
    return switch (rule) {
      case NOT_LINEARIZABLE,
          CANNOT_RESTART,
          NODE_FAILED,
          NODE_HUNG,
          NO_PROGRESS,
          ACTIVE_AFTER_STOP ->
          ClaimLevel.CLIENTS;
      case TWO_LEADERS -> ClaimLevel.LEADERS;
      case WRONG_RECOVERED_VOTERS, WRONG_VOTERS -> ClaimLevel.VOTERS;
      case DURABLE_ENTRY_LOST, DOUBLE_VOTE, WRONG_RECOVERED_VOTE -> ClaimLevel.MESSAGES;
      case ACKNOWLEDGED_ENTRY_DISCARDED,
          COMMIT_WITHOUT_QUORUM,
          ACKNOWLEDGED_BEFORE_DURABLE,
          WRONG_SNAPSHOT_VOTERS,
          LOG_MISMATCH,
          UNSAVED_ENTRY_COMMITTED,
          LEADER_WITHOUT_QUORUM,
          VOTE_BEFORE_DURABLE,
          VOTE_FOR_STALE_LOG,
          TERM_REGRESSION,
          UNSAFE_MEMBERSHIP_CHANGE ->
          ClaimLevel.LOG;
      default -> ClaimLevel.STATE_MACHINE;
    };
  }

  /** Votes that go to a coordinator describe the logs, so the messages suffice to compare them. */
  private static ClaimLevel getRequiredLevel(Rule rule, ProtocolProfile profile) {
    return rule == Rule.VOTE_FOR_STALE_LOG
            && profile.leaderElection() == ProtocolProfile.LeaderElection.BY_COORDINATOR
        ? ClaimLevel.MESSAGES
        : getRequiredLevel(rule);
  }

  /** Returns one sentence for each reason why rules are off; none if every rule is checked. */
  public static List<String> describeDisabledRules(ProtocolProfile profile) {
    List<String> sentences = new ArrayList<>();
    for (ClaimLevel level : ClaimLevel.values()) {
      if (!profile.claimLevel().includes(level)) {
        sentences.add(
            "%s%s: the adapter does not report %s (claim level %s)"
                .formatted(
                    Arrays.stream(Rule.values())
                        .filter(rule -> getRequiredLevel(rule, profile) == level)
                        .map(Rule::getId)
                        .collect(Collectors.joining(", ")),
                    level == ClaimLevel.VOTERS && profile.claimLevel() != ClaimLevel.CLIENTS
                        ? " and all voter changes"
                        : "",
                    level.getAddedClaims(),
                    level));
      }
    }
    return sentences;
  }
}
