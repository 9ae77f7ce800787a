import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.probe.CrashContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Runs the deciding case and a reference sweep on one library, and prints a JSON line for each
 * seed. The reference shares no selection code with the search: each of its crashes is a cluster
 * run.
 *
 * <p>Arguments: ROOT_DIRECTORY LIBRARY_JAR SECOND_CRASH_PERCENT SEED...
 */
public final class SweepComparison {
  private static final int NODE_B = 1;

  /** Selects every call of B from the first call of its install to the end of the run. */
  private static final class FirstCrashSelector implements Predicate<CallAddress> {
    private boolean installStarted;

    @Override
    public boolean test(CallAddress address) {
      installStarted |= address.node() == NODE_B && address.phase() == Phase.INSTALL;
      return installStarted && address.node() == NODE_B;
    }
  }

  private final PagePool pagePool = new PagePool(64 << 20);
  private final Build build;
  private final CampaignConfig config;
  private final ScenarioFactory factory;
  private final double secondCrashPercent;
  private final SplittableRandom random;
  private final Map<String, String> referenceSeedsByRule = new TreeMap<>();
  private long referenceRunCount;
  private long omittedRunCount;

  private SweepComparison(
      Build build, CampaignConfig config, double secondCrashPercent, SplittableRandom random) {
    this.build = build;
    this.config = config;
    this.secondCrashPercent = secondCrashPercent;
    this.random = random;
    factory = build.createFactory(config);
  }

  public static void main(String[] arguments) throws IOException {
    Path root = Path.of(arguments[0]);
    String configText = Files.readString(root.resolve("examples/retained-voter.yaml"));
    TargetBundle bundle =
        TargetBundle.locate(root.resolve("build"), "raft", List.of(Path.of(arguments[1])));
    try (Build build = Build.loadBuild(bundle)) {
      for (String seed : List.of(arguments).subList(3, arguments.length)) {
        SweepComparison comparison =
            new SweepComparison(
                build,
                ConfigReader.parse("retained-voter.yaml", configText + "\nseed: " + seed),
                Double.parseDouble(arguments[2]),
                new SplittableRandom(Long.parseLong(seed)));
        System.out.println(new ObjectMapper().writeValueAsString(comparison.runSweeps()));
      }
    }
  }

  private Map<String, Object> runSweeps() {
    RunExecutor executor = new RunExecutor(build.createCampaign(config), build.target());
    List<Schedule> crashFreeSchedules = new ArrayList<>();
    Set<String> rules = new TreeSet<>();
    CampaignTotals totals =
        new SearchTaskRunner(
                config,
                (task, state, seed) -> {
                  if (task.schedule().faults().isEmpty()) {
                    crashFreeSchedules.add(task.schedule());
                  }
                  RunResult result = executor.executeRun(task, state);
                  result.findings().forEach(found -> rules.add(found.violation().rule().getId()));
                  return result;
                },
                factory::formatSeed)
            .runSearch(new SearchTaskRunner.Host() {});
    crashFreeSchedules.stream().distinct().forEach(this::runReferenceSweep);
    return Map.of(
        "verdict", totals.getVerdict(),
        "rules", rules,
        "run_count", totals.getCompletedCount(),
        "reference_seeds_by_rule", referenceSeedsByRule,
        "reference_run_count", referenceRunCount,
        "omitted_run_count", omittedRunCount);
  }

  private void runReferenceSweep(Schedule crashFree) {
    for (Schedule first : runSchedule(crashFree, new FirstCrashSelector())) {
      CallAddress firstCrash = first.faults().get(0).address();
      Predicate<CallAddress> selector =
          call -> call.node() == NODE_B && call.incarnation() == firstCrash.incarnation() + 1;
      for (Schedule second : runSchedule(first, selector)) {
        if (random.nextDouble(100) < secondCrashPercent) {
          runSchedule(second, call -> false);
        } else {
          omittedRunCount++;
        }
      }
    }
  }

  /** Runs {@code schedule}, and returns its extensions by each crash at each selected call. */
  private List<Schedule> runSchedule(Schedule schedule, Predicate<CallAddress> selector) {
    Scenario scenario = factory.createScenario(schedule);
    List<Schedule> extensions = new ArrayList<>();
    RunOutcome outcome =
        Simulation.runScenario(
            build.target(),
            scenario,
            new RunListener() {
              @Override
              public void onCrashPoint(CrashPoint point) {
                if (selector.test(point.address())) {
                  CrashContext.listCrashes(
                          point.disk().captureState(), scenario.settings().getDiskModel())
                      .stream()
                      .map(effect -> schedule.withFault(new Fault(point.address(), effect), null))
                      .forEach(extensions::add);
                }
              }
            },
            FaultPolicy.NONE,
            pagePool);
    pagePool.releaseAll();
    referenceRunCount++;
    if (outcome.violation() != null) {
      referenceSeedsByRule.computeIfAbsent(
          outcome.violation().rule().getId(), rule -> factory.formatSeed(schedule));
    }
    return extensions;
  }
}
