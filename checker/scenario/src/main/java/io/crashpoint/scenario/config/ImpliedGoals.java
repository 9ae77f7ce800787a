package io.crashpoint.scenario.config;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The coverage goals that a campaign's settings ask for, without {@code require.situations}. A
 * library that never takes a snapshot breaks no rule, so a campaign that never saw one must not
 * pass.
 */
public final class ImpliedGoals {
  /**
   * The independent runs that must have asked for a coverage goal before its absence counts. If one
   * in ten of them reaches it, the chance of no occurrence is below 1e-9.
   */
  private static final long MIN_REQUEST_COUNT = 200;

  /** A run with a positive {@code setting} asks for one of {@code goals}. */
  private record Request(Setting<Long> setting, List<CoverageGoal> goals) {}

  private static final List<Request> REQUESTS =
      List.of(
          new Request(
              FaultSettings.CRASHES, List.of(CoverageGoal.POWER_LOSS, CoverageGoal.PROCESS_KILL)),
          new Request(ClusterSettings.SNAPSHOT_INTERVAL, List.of(CoverageGoal.SNAPSHOT)),
          new Request(FaultSettings.INSTALLS, List.of(CoverageGoal.INSTALL)),
          new Request(FaultSettings.VOTER_CHANGES, List.of(CoverageGoal.VOTERS_CHANGED)));

  private static final Policy.Minimum EXEMPT = new Policy.Minimum(0, 0);

  private ImpliedGoals() {}

  /**
   * Returns a message for each implied coverage goal that no run reached, unless {@code
   * require.situations} gives it a minimum of 0.
   *
   * @param freshRunCounts the runs with a fresh seed, by profile index
   * @param reachCounts the runs that reached each coverage goal
   */
  public static List<String> listMissingGoals(
      CampaignConfig config,
      IntToDoubleFunction freshRunCounts,
      ToLongFunction<CoverageGoal> reachCounts) {
    List<String> messages = new ArrayList<>();
    for (Request request : REQUESTS) {
      if (isSatisfied(request, config.policy(), reachCounts)) {
        continue;
      }
      double requestCount = 0;
      for (int index = 0; index < config.profiles().size(); index++) {
        requestCount +=
            freshRunCounts.applyAsDouble(index)
                * computeRequestShare(config.profiles().get(index), request.setting());
      }
      if (requestCount >= MIN_REQUEST_COUNT) {
        messages.add(
            "no run reached %s, although about %s asked for it; if that is expected, set %s to 0"
                .formatted(
                    request.goals().stream()
                        .map(ValueType::formatName)
                        .collect(Collectors.joining(" or ")),
                    Math.round(requestCount),
                    request.setting().getKey()));
      }
    }
    return messages;
  }

  private static boolean isSatisfied(
      Request request, Policy policy, ToLongFunction<CoverageGoal> reachCounts) {
    for (CoverageGoal goal : request.goals()) {
      if (reachCounts.applyAsLong(goal) > 0 || EXEMPT.equals(policy.goals().get(goal))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the share of the runs of {@code profile} in which {@code setting} can take effect. */
  private static double computeRequestShare(Profile profile, Setting<Long> setting) {
    if (profile.steps() != null) {
      return 0;
    }
    double share = computeShareAtLeast(profile, setting, 1);
    if (setting.equals(FaultSettings.INSTALLS)) {
      // With fewer voters, nothing commits while one of them falls behind.
      return share * computeShareAtLeast(profile, ClusterSettings.VOTERS, 3);
    }
    return setting.equals(FaultSettings.VOTER_CHANGES)
        ? share * computeShareAtLeast(profile, ClusterSettings.SPARES, 1)
        : share;
  }

  private static double computeShareAtLeast(Profile profile, Setting<Long> setting, long minimum) {
    List<Long> choices = profile.getChoices(setting);
    return (double) choices.stream().filter(value -> value >= minimum).count() / choices.size();
  }
}
