package io.crashpoint.campaign;

import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Decides whether a build has the bug of a finding. A refactoring renames call sites and moves
 * storage calls, so this compares rules, not ids, and also tries the neighbouring faults.
 */
public final class BisectCheck {
  /** Calls that change the disk, on each side of the finding's last fault. */
  private static final int NEIGHBOUR_DISTANCE = 32;

  /** What a build shows. */
  public enum Answer {
    GOOD,
    BAD,
    /** Another violation or an error may hide the bug. */
    SKIP
  }

  /** An answer with its reason. */
  public record Result(Answer answer, String reason) {}

  private BisectCheck() {}

  public static Result checkBuild(Build build, CampaignConfig finding) {
    String rule = finding.finding().get("rule");
    if (rule == null) {
      throw new ConfigException("--bisect: expected a finding file, with finding.rule");
    }
    RunOutcome own =
        callWatched(
            () ->
                Simulation.runScenario(
                    build.target(), build.createScenario(finding), RunListener.NONE));
    if (isViolationOf(rule, own)) {
      return new Result(Answer.BAD, "its scenario breaks " + rule);
    }
    Profile profile = finding.profiles().get(0);
    RunExecutor executor =
        new RunExecutor(
            build.createCampaign(finding.withProfile(profile.withoutFaults("bisect"))),
            build.target());
    Schedule recorded =
        Schedule.createFresh(0, finding.getLong(Option.SEED)).withFaults(profile.faults());
    List<RunOutcome> neighbours = new ArrayList<>();
    for (Schedule schedule :
        callWatched(
            () -> NeighbouringFaults.listSchedules(executor, recorded, NEIGHBOUR_DISTANCE))) {
      RunOutcome outcome =
          callWatched(
              () ->
                  Simulation.runScenario(
                      build.target(),
                      executor.getScenarioFactory().createScenario(schedule),
                      RunListener.NONE));
      if (isViolationOf(rule, outcome)) {
        return new Result(Answer.BAD, "a neighbouring fault breaks " + rule);
      }
      neighbours.add(outcome);
    }
    return judgeOutcomes(own, neighbours);
  }

  private static Result judgeOutcomes(RunOutcome own, List<RunOutcome> neighbours) {
    Violation other = own.violation();
    if (other != null) {
      return new Result(Answer.SKIP, "its scenario ends at a violation of " + other.rule().getId());
    }
    String count = Formats.formatCount(neighbours.size(), "neighbouring fault");
    if (own.verdict() == Verdict.PASS) {
      return new Result(Answer.GOOD, "its scenario passes, and none of " + count + " shows it");
    }
    // This build does not make the call of the last fault, so the neighbours replace the scenario.
    return !neighbours.isEmpty()
            && neighbours.stream().allMatch(outcome -> outcome.verdict() == Verdict.PASS)
        ? new Result(Answer.GOOD, "its crash point is gone, and all of " + count + " pass")
        : new Result(Answer.SKIP, own.message());
  }

  private static boolean isViolationOf(String rule, RunOutcome outcome) {
    Violation violation = outcome.violation();
    return violation != null && violation.rule().getId().equals(rule);
  }

  private static <T> T callWatched(Supplier<T> run) {
    return WatchedTask.callWatched("a run of --bisect", run);
  }
}
