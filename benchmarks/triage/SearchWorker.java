import java.util.ArrayList;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.FindingId;
import java.io.IOException;
import java.util.List;
import io.crashpoint.explorer.execution.LocalRunner;
import java.util.Map;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import io.crashpoint.explorer.execution.ResultStore;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.triage.finding.RunFinding;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.generation.ScenarioFactory;
import java.util.Set;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.sandbox.TargetBundle;
import java.util.TreeMap;
import io.crashpoint.model.Verdict;
import io.crashpoint.triage.finding.ViolatingRuns;
import com.fasterxml.jackson.databind.MappingIterator;

/**
 * Runs the search and the attribution of one campaign for each JSON request on standard input, and
 * prints its findings as one line. It shrinks nothing, and its JVM stays warm.
 */
public final class SearchWorker {
  private static final int MAX_REPLAYED_RUN_COUNT = 12;

  /**
   * @param stopSignatures the campaign stops at an unmuted finding with one of these
   * @param jarsByMutant builds with one mutant each, on which the violating runs are replayed
   */
  record Request(String jar, String config, Set<String> stopSignatures, Map<String, String> jarsByMutant) {}

  /** {@code owners} has, for each replayed run, the mutants whose own build gives its symptom. */
  record Result(String id, String key, long runCount, Set<String> symptoms, List<List<String>> owners) {}

  private final Path home;

  private SearchWorker(Path home) {
    this.home = home;
  }

  /** The argument is the installation's directory. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    SearchWorker worker = new SearchWorker(Path.of(arguments[0]));
    ObjectMapper mapper = new ObjectMapper();
    MappingIterator<Request> requests = mapper.readerFor(Request.class).readValues(System.in);
    while (requests.hasNext()) {
      System.out.println(mapper.writeValueAsString(worker.runCampaign(requests.next())));
    }
    System.exit(0);
  }

  private List<Result> runCampaign(Request request) throws InterruptedException {
    Map<String, Build> singleBuilds = new TreeMap<>();
    request.jarsByMutant().forEach((name, jar) -> singleBuilds.put(name, loadBuild(jar)));
    try (Build build = loadBuild(request.jar())) {
      CampaignConfig config = ConfigReader.parse("campaign", request.config());
      Campaign campaign = build.createCampaign(config);
      RunExecutor executor = new RunExecutor(campaign, build.target());
      ViolatingRuns runs = new ViolatingRuns(config, id -> false);
      CampaignTotals totals = new LocalRunner(campaign, executor, ResultStore.NONE).runCampaign(1, null, (current, round, results) -> {
        runs.addResults(results);
        return current.getFindingGroups().stream().map(FindingGroup::id).noneMatch(id -> config.policy().findMute(id).isEmpty() && request.stopSignatures().contains(FindingId.getSignature(id)));
      });
      if (totals.getRunCount(Verdict.ERROR) > 0) {
        System.err.println(request.jar() + ": " + totals.getUndecidedExamples().get(0).message());
      }
      ScenarioFactory factory = executor.getScenarioFactory();
      List<Result> results = new ArrayList<>();
      for (FindingGroup group : totals.getFindingGroups()) {
        Scenario example = group.example().createScenario(factory);
        results.add(new Result(group.id(),
            Attributor.findCause(build.target(), example, runScenario(build, example), group.id()).orElseThrow().key(),
            group.runCount(), group.symptomIds(),
            runs.listRuns(group.id()).stream().limit(MAX_REPLAYED_RUN_COUNT).map(run -> listOwners(run.finding(), factory, singleBuilds)).toList()));
      }
      return results;
    } finally {
      singleBuilds.values().forEach(Build::close);
    }
  }

  private static List<String> listOwners(RunFinding run, ScenarioFactory factory, Map<String, Build> builds) {
    return builds.entrySet().stream()
        .filter(entry -> FindingId.compute(runScenario(entry.getValue(), run.createScenario(factory))).equals(run.symptomId()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static RunOutcome runScenario(Build build, Scenario scenario) {
    return Simulation.runScenario(build.target(), scenario, RunListener.NONE);
  }

  private Build loadBuild(String jar) {
    return Build.loadBuild(TargetBundle.locate(home, "raft", List.of(Path.of(jar))));
  }
}
