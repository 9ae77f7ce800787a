package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.FindingId;
import io.crashpoint.triage.finding.RunFinding;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reruns an earlier finding on this build: its own scenario, then the crash points near its last
 * fault. An edit that only moves a bug by a few storage calls thus does not read as a fix.
 */
public final class FindingRerun {
  /** Calls that change the disk, on each side of the fault's. */
  private static final int NEIGHBOUR_DISTANCE = 8;

  /**
   * The outcome of a rerun, as plain values.
   *
   * @param groups the violations that it showed, of this finding or another; their seeds belong to
   *     {@link #createConfig}
   * @param checks those that it failed
   */
  public record Result(EarlierFinding earlier, List<FindingGroup> groups, List<Check> checks) {}

  private final FindingFile file;
  private final Map<String, String> header;
  private final RecordedScenario recorded;
  private final Map<String, FindingGroup> groups = new LinkedHashMap<>();
  private final List<String> errors = new ArrayList<>();

  private FindingRerun(Build build, FindingFile file) {
    this.file = file;
    CampaignConfig config = file.parseConfig();
    header = config.finding();
    recorded = new RecordedScenario(build, config, "rerun of " + file.id());
  }

  /** Returns the configuration of the seeds in the result of {@code file}. */
  public static CampaignConfig createConfig(Build build, FindingFile file) {
    return new FindingRerun(build, file).recorded.getCampaign().config();
  }

  /** Reruns {@code file} on one watched thread; it reads no file and keeps no state. */
  public static Result rerunFinding(Build build, FindingFile file) {
    EarlierFinding earlier =
        new EarlierFinding(
            file.id(),
            file.parseConfig().finding().getOrDefault("message", ""),
            FindingStatus.NOT_REPRODUCED,
            "",
            List.of(file.id()));
    FindingRerun rerun;
    try {
      rerun = new FindingRerun(build, file);
    } catch (IllegalArgumentException exception) {
      // Only a baseline's finding gets here: a saved one is refused before the first run.
      return new Result(
          earlier.withStatus(
              FindingStatus.NOT_REPRODUCED,
              "its scenario cannot run on this build: " + exception.getMessage()),
          List.of(),
          List.of());
    }
    EarlierFinding judged =
        WatchedTask.callWatched("the rerun of " + file.id(), () -> rerun.judgeFinding(earlier));
    return new Result(judged, List.copyOf(rerun.groups.values()), rerun.listFailedChecks(judged));
  }

  private List<Check> listFailedChecks(EarlierFinding judged) {
    String name = "rerun of " + file.id();
    if (!errors.isEmpty()) {
      return List.of(new Check(name, Verdict.ERROR, errors.get(0)));
    }
    return file.saved() && judged.status() == FindingStatus.NOT_REPRODUCED
        ? List.of(
            new Check(
                name,
                Verdict.INCONCLUSIVE,
                file.path()
                    + " did not test its finding: "
                    + judged.detail()
                    + "; update the file, or remove it from saved_findings"))
        : List.of();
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
    if (recorded.getCampaign().buildId().equals(header.get("build"))) {
      return earlier.withStatus(
          FindingStatus.NOT_REPRODUCED,
          "its scenario passes on the build on which it was found, so the file is incomplete, edited or of another release");
    }
    return earlier.withStatus(
        FindingStatus.FIXED,
        recorded.getSchedule().faults().isEmpty()
            ? "its scenario passes"
            : "its crash point was reached and passes; none of "
                + Formats.formatCount(neighbours.size(), "neighbouring fault")
                + " shows it");
  }

  /**
   * The id of a finding of an earlier release is not that of a signature, so its rule is compared.
   */
  private List<String> listIdsWithSymptom() {
    return groups.values().stream()
        .filter(
            group ->
                !FindingId.isSignatureId(file.id())
                    && group.violation().rule().getId().equals(header.get("rule")))
        .map(FindingGroup::id)
        .toList();
  }

  private RunResult runSchedule(Schedule schedule) {
    RunResult result =
        recorded.getExecutor().executeRun(new RunTask(0, 0, schedule, 0), new CoverageMap());
    if (result.verdict() == Verdict.ERROR) {
      errors.add(result.message());
    }

    String profile = recorded.getCampaign().config().profiles().get(0).name();
    for (RunFinding finding : result.findings()) {
      groups.merge(
          finding.id(), FindingGroup.create(finding, 0, profile), FindingGroup::mergeGroup);
    }
    return result;
  }
}
