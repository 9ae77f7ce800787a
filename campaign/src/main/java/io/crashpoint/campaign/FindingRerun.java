package io.crashpoint.campaign;

import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.finding.FindingGroup;
import io.crashpoint.explorer.finding.ViolatingRuns;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reruns an earlier finding on this build: its own scenario, then the crash points near its last
 * fault. An edit that only moves a bug by a few storage calls thus does not read as a fix.
 */
final class FindingRerun {
  /** Calls that change the disk, on each side of the fault's. */
  private static final int NEIGHBOUR_DISTANCE = 8;

  /**
   * @param groups the violations that the reruns showed, of this finding or another
   * @param errors the messages of the reruns that ended in an error
   */
  record Result(
      FindingFile file,
      EarlierFinding earlier,
      List<FindingConfirmer.PendingGroup> groups,
      List<String> errors) {}

  private final FindingFile file;
  private final RecordedScenario recorded;
  private final Map<String, FindingGroup> groups = new LinkedHashMap<>();
  private final ViolatingRuns runs;
  private final List<String> errors = new ArrayList<>();

  private FindingRerun(Build build, FindingFile file) {
    this.file = file;
    recorded = new RecordedScenario(build, file.config(), "rerun of " + file.id());
    runs = new ViolatingRuns(recorded.getCampaign().config(), id -> true);
  }

  static Result rerunFinding(Build build, FindingFile file) {
    EarlierFinding earlier =
        new EarlierFinding(
            file.id(),
            file.config().finding().getOrDefault("message", ""),
            FindingStatus.NOT_REPRODUCED,
            "",
            List.of(file.id()));
    FindingRerun rerun;
    try {
      rerun = new FindingRerun(build, file);
    } catch (IllegalArgumentException exception) {
      // Only a baseline's finding gets here: a saved one is refused before the first run.
      return new Result(
          file,
          earlier.withStatus(
              FindingStatus.NOT_REPRODUCED,
              "its scenario cannot run on this build: " + exception.getMessage()),
          List.of(),
          List.of());
    }
    return new Result(
        file,
        rerun.judgeFinding(earlier),
        FindingConfirmer.PendingGroup.listGroups(
            rerun.groups.values(), rerun.recorded.getCampaign(), false, rerun.runs),
        List.copyOf(rerun.errors));
  }

  private EarlierFinding judgeFinding(EarlierFinding earlier) {
    RunResult own = runSchedule(recorded.getSchedule());
    List<String> causeIds = listIdsWithSymptom();
    if (!causeIds.isEmpty()) {
      return earlier
          .withFindingIds(causeIds)
          .withStatus(
              FindingStatus.ONGOING,
              "its scenario still shows it, as " + String.join(", ", causeIds));
    }
    if (groups.containsKey(file.id())) {
      return earlier.withStatus(FindingStatus.ONGOING, "its scenario still shows it");
    }
    if (own.verdict() == Verdict.ERROR) {
      return earlier.withStatus(FindingStatus.NOT_REPRODUCED, own.message());
    }
    List<Schedule> neighbours = NeighbouringFaults.listSchedules(recorded, NEIGHBOUR_DISTANCE);
    neighbours.forEach(this::runSchedule);
    if (groups.containsKey(file.id())) {
      return earlier.withStatus(FindingStatus.ONGOING, "a neighbouring crash point shows it");
    }
    if (!listIdsWithSymptom().isEmpty()) {
      return earlier.withStatus(
          FindingStatus.NOT_REPRODUCED,
          "only a neighbouring crash point has its symptom, which may have another cause");
    }
    if (own.verdict() != Verdict.PASS) {
      return earlier.withStatus(
          FindingStatus.NOT_REPRODUCED,
          own.violation() == null
              ? own.message()
              : "its scenario ends at the finding " + own.findings().get(0).id());
    }
    if (!errors.isEmpty()) {
      return earlier.withStatus(
          FindingStatus.NOT_REPRODUCED, "a neighbouring crash point ended in an error");
    }
    RunOutcome scripted = recorded.runUnchanged();
    if (scripted.verdict() != Verdict.PASS) {
      return earlier.withStatus(FindingStatus.NOT_REPRODUCED, scripted.message());
    }
    return earlier.withStatus(
        FindingStatus.FIXED,
        recorded.getSchedule().faults().isEmpty()
            ? "its scenario passes"
            : "its crash point was reached and passes; none of "
                + Formats.formatCount(neighbours.size(), "neighbouring fault")
                + " shows it");
  }

  /** A finding of release 0.1.0 has the id of its symptom, so it is attributed again. */
  private List<String> listIdsWithSymptom() {
    return groups.values().stream()
        .filter(group -> group.symptomIds().contains(file.id()))
        .map(FindingGroup::id)
        .toList();
  }

  private RunResult runSchedule(Schedule schedule) {
    RunResult result =
        recorded.getExecutor().executeRun(new RunTask(0, 0, schedule, 0), new CoverageMap());
    if (result.verdict() == Verdict.ERROR) {
      errors.add(result.message());
    }
    runs.addResults(List.of(result));
    String profile = recorded.getCampaign().config().profiles().get(0).name();
    for (RunFinding finding : result.findings()) {
      groups.merge(
          finding.id(), FindingGroup.create(finding, 0, profile), FindingGroup::mergeGroup);
    }
    return result;
  }
}
