import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.Attributor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Prints the sizes of Ratis findings, and how many of them recur on edited builds. */
public final class Recurrence {
  private static final int MAX_STEP_COUNT = 15;
  private static final int MAX_SWITCH_COUNT = 5;
  private static final boolean IS_REPLAY_ONLY = Boolean.getBoolean("replayOnly");

  private record Size(int stepCount, int switchCount) {}

  private enum Outcome {
    REPLAY,
    RERUN,
    LOST
  }

  private Recurrence() {}

  /** The arguments are a build directory, a directory of edited builds, and finding files. */
  public static void main(String[] arguments) throws IOException {
    TargetBundle bundle = TargetBundle.locate(Path.of(arguments[0]), "ratis", List.of());
    List<CampaignConfig> findings = new ArrayList<>();
    for (String file : List.of(arguments).subList(2, arguments.length)) {
      findings.add(ConfigReader.parse(file, Files.readString(Path.of(file))));
    }
    try (Build build = Build.loadBuild(bundle)) {
      printSizes(mapFindings(findings, finding -> measureSize(build, finding)));
    }
    List<Outcome> allOutcomes = new ArrayList<>();
    for (Path edit : Files.list(Path.of(arguments[1])).sorted().toList()) {
      Path jar = edit.resolve("ratis-server.jar");
      try (Build build =
          Build.loadBuild(bundle.mapJars(path -> path.endsWith(jar.getFileName()) ? jar : path))) {
        List<Outcome> outcomes = mapFindings(findings, finding -> rerunFinding(build, finding));
        printOutcomes(edit.getFileName().toString(), outcomes);
        allOutcomes.addAll(outcomes);
      }
    }
    printOutcomes("all edits", allOutcomes);
    System.exit(0);
  }

  private static <T> List<T> mapFindings(
      List<CampaignConfig> findings, Function<CampaignConfig, T> function) {
    return findings.parallelStream().map(function).toList();
  }

  /** The final settle step does not count. */
  private static Size measureSize(Build build, CampaignConfig finding) {
    Scenario scenario = build.createScenario(finding);
    return WatchedTask.callWatched(
        "a replay",
        () ->
            new Size(
                scenario.steps().size() - 1,
                Simulation.runScenario(build.target(), scenario, RunListener.NONE)
                    .statistics()
                    .getThreadSwitches()
                    .size()));
  }

  private static Outcome rerunFinding(Build build, CampaignConfig finding) {
    String id = finding.finding().get("id");
    if (WatchedTask.callWatched(
        "a replay",
        () -> Attributor.showsCause(build.target(), build.createScenario(finding), id))) {
      return Outcome.REPLAY;
    }
    FindingFile file = new FindingFile(id, id, id, finding.text(), false);
    return !IS_REPLAY_ONLY
            && FindingRerun.rerunFinding(build, file, Set.of()).earlier().status()
                == FindingStatus.ONGOING
        ? Outcome.RERUN
        : Outcome.LOST;
  }

  private static void printSizes(List<Size> sizes) {
    System.out.printf(
        "%d findings, %d with at most %d steps and %d preemptions%nsteps %s%npreemptions %s%n",
        sizes.size(),
        sizes.stream()
            .filter(size -> size.stepCount() <= MAX_STEP_COUNT)
            .filter(size -> size.switchCount() <= MAX_SWITCH_COUNT)
            .count(),
        MAX_STEP_COUNT,
        MAX_SWITCH_COUNT,
        sizes.stream().map(Size::stepCount).sorted().toList(),
        sizes.stream().map(Size::switchCount).sorted().toList());
  }

  private static void printOutcomes(String name, List<Outcome> outcomes) {
    System.out.printf(
        "%-10s of %d: %d recur in a replay%s%n",
        name,
        outcomes.size(),
        outcomes.stream().filter(outcome -> outcome == Outcome.REPLAY).count(),
        IS_REPLAY_ONLY
            ? ""
            : ", %d in a rerun with variants"
                .formatted(outcomes.stream().filter(outcome -> outcome != Outcome.LOST).count()));
  }
}
