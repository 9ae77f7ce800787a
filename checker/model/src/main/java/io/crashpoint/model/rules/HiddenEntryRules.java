package io.crashpoint.model.rules;

import io.crashpoint.model.Rule;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.trace.Configuration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Judges a quorum after entries that no node recorded, each of which may change the voters. */
final class HiddenEntryRules {
  private HiddenEntryRules() {}

  /**
   * Returns the last known configuration of {@code node} if {@code hasQuorum} rejects every one
   * that the hidden entries can produce, and otherwise null. Leaves {@code rule} undecided if it
   * accepts only a configuration for which the trace has no evidence.
   */
  static @Nullable Configuration findViolatedConfiguration(
      Model model, NodeState node, Rule rule, Predicate<Configuration> hasQuorum) {
    Entry last =
        model.isEffectiveOnAppend() ? node.log.tip : MembershipRules.findLastApplicable(node);
    if (last == null || node.log.tip == null || node.log.install != null) {
      return null;
    }
    Membership known = last.membership == null ? last.lastKnownMembership : last.membership;
    if (known == null) {
      return null;
    }
    long fromIndex =
        model.isEffectiveOnAppend() ? last.index : MembershipRules.getAppliedIndex(node);
    List<Configuration> recorded = known.listConfigurationsSince(fromIndex);
    if (hasQuorum.test(known.configuration()) || recorded.stream().anyMatch(hasQuorum)) {
      return null;
    } else if (last.hiddenEntryCount == 1
        && !recorded.isEmpty()
        && !hasQuorumWithinOneChange(known.configuration(), hasQuorum)) {
      return known.configuration();
    }
    Set<Configuration> successors =
        last.membership == null
            ? model.history.getNextConfigurations(last.index)
            : Set.of(known.configuration());
    if (!node.gap.isQuorumUndecided()
        && successors.stream().noneMatch(next -> hasQuorumWithinOneChange(next, hasQuorum))) {
      node.gap.recordUndecidedQuorum();
      model.addUndecided(
          node,
          rule,
          "has no quorum of the last known voters %s, and an entry through %s that no node recorded may have changed them"
              .formatted(known.configuration(), last));
    }
    return null;
  }

  private static boolean hasQuorumWithinOneChange(
      Configuration configuration, Predicate<Configuration> hasQuorum) {
    return hasQuorum.test(configuration)
        || Quorums.listAdjacentConfigurations(configuration).stream().anyMatch(hasQuorum);
  }
}
