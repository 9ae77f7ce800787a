package io.crashpoint.explorer.verification;

import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Rule;
import io.crashpoint.model.RuleCoverage;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.Workloads;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.FileRoles;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs every check of an adapter. */
public final class TargetVerifier {
  /** The generated scenarios that the check of determinism runs twice, unless told otherwise. */
  public static final int DEFAULT_RUN_COUNT = 20;

  private static final int PARALLEL_RUN_COUNT = 4;

  private static final String RECOVERY_SCRIPT =
      "steps: [{write: 5}, {snapshot: {nodes: all, optional: true}}, {write: 3}, {crash: {nodes: all, kind: process-kill}}, {restart: all}]";

  private final TargetBundle bundle;
  private final LoadedTarget target;
  private final String buildId;
  private final Path outputDirectory;
  private final Function<Path, String> replayCommand;
  private final List<CheckResult> results = new ArrayList<>();

  /** The scenario file of the run that the current check started last; null before its first. */
  private @Nullable String lastScenarioText;

  private TargetVerifier(
      TargetBundle bundle,
      LoadedTarget target,
      Path outputDirectory,
      Function<Path, String> replayCommand) {
    this.outputDirectory = outputDirectory;
    this.replayCommand = replayCommand;
    this.bundle = bundle;
    this.target = target;
    buildId = bundle.computeBuildId();
  }

  /**
   * Returns the results in order. They end early at a failure that every later check would repeat.
   *
   * @param runCount the number of generated scenarios that are run twice and compared
   * @param outputDirectory receives the scenario file of each failed check, under verify-target/
   * @param replayCommand formats the command that replays such a file
   */
  public static List<CheckResult> verifyBundle(
      TargetBundle bundle,
      int runCount,
      Path outputDirectory,
      Function<Path, String> replayCommand) {
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      TargetVerifier verifier = new TargetVerifier(bundle, target, outputDirectory, replayCommand);
      verifier.runChecks(runCount);
      return List.copyOf(verifier.results);
    }
  }

  private void runChecks(int runCount) {
    if (!runCheck("declarations", this::findDeclarationProblem)
        || !runConformanceCheck(ConformanceCheck.REPLICATION)) {
      return;
    }
    ConformanceCheck.listFeatureChecks(target.getTarget()).forEach(this::runConformanceCheck);
    if (target.getTarget().hasClients()) {
      ClientChecks.listOperationChecks().forEach(this::runConformanceCheck);
    }
    ConformanceCheck.listRestoreChecks(target.getTarget().getBackupTools())
        .forEach(this::runConformanceCheck);
    if (runCheck("recovery from the disk alone", this::findProbeProblem)) {
      runCheck("setting choices", this::findSettingProblem);
    }
    runCheck("file roles", this::findRoleProblem);
    runCheck("determinism", () -> findNondeterminism(runCount));
    RuleCoverage.describeDisabledRules(target.getTarget().getProtocolProfile())
        .forEach(reason -> results.add(new CheckResult("rules", CheckResult.Status.OFF, reason)));
    Scenario defaults = parseScenario(RECOVERY_SCRIPT);
    results.addAll(
        UnusedDeclarations.listUnused(
            target.getTarget(), defaults.settings().createNodeSettings(defaults.library())));
  }

  /** Runs each choice other than the default alone, so that a wrong one shows by name. */
  private @Nullable String findSettingProblem() {
    for (Map.Entry<String, List<String>> setting :
        target.getTarget().getSettingChoices().entrySet()) {
      for (String value : setting.getValue().stream().distinct().skip(1).toList()) {
        String choice = "'%s': '%s'".formatted(setting.getKey(), value.replace("'", "''"));
        String problem = recordScript("library: {" + choice + "}\n" + RECOVERY_SCRIPT).getProblem();
        if (problem != null) {
          return "with " + choice + ", " + problem;
        }
      }
    }
    return null;
  }

  /** A role that only one node uses may be the leader's, but not if every node has such a role. */
  private @Nullable String findRoleProblem() {
    Map<String, Set<Integer>> nodesByRole = new TreeMap<>();
    for (CallAddress call : recordScript(RECOVERY_SCRIPT).calls()) {
      nodesByRole
          .computeIfAbsent(Signatures.normalizeRole(call.role()), role -> new HashSet<>())
          .add(call.node());
    }
    Map<Set<Integer>, String> exclusiveRoles = new LinkedHashMap<>();
    nodesByRole.forEach(
        (role, nodes) -> {
          if (nodes.size() == 1) {
            exclusiveRoles.putIfAbsent(nodes, role);
          }
        });
    return exclusiveRoles.size()
            < parseScenario(RECOVERY_SCRIPT).settings().getInt(ClusterSettings.VOTERS)
        ? null
        : "each node has a file role of its own, %s, so one bug would give many findings; remove node names and random parts in Target.getFileRole"
            .formatted(exclusiveRoles.values());
  }

  private ClaimLevel getClaimLevel() {
    return target.getTarget().getProtocolProfile().claimLevel();
  }

  private boolean runConformanceCheck(ConformanceCheck check) {
    return addResult(check.name(), () -> judgeCheck(check));
  }

  /**
   * A snapshot of one chunk still shows the adapter's part of an install, if a longer one never
   * ends.
   */
  private CheckResult judgeCheck(ConformanceCheck check) {
    RecordedRun run = recordScript(check.script());
    CheckResult result = check.judgeRun(run, getClaimLevel());
    Violation violation = run.outcome().violation();
    if (check.name().equals(ConformanceCheck.INSTALL_NAME)
        && violation != null
        && violation.rule() == Rule.NO_PROGRESS) {
      RecordedRun oneChunk = recordScript("snapshot: {chunk_bytes: 64KiB}\n" + check.script());
      if (check.judgeRun(oneChunk, getClaimLevel()).status() == CheckResult.Status.PASSED) {
        return new CheckResult(
            check.name(),
            CheckResult.Status.UNCOVERED,
            "only a snapshot of one chunk is installed; with several, " + run.getProblem());
      }
      lastScenarioText = formatScript(check.script());
    }
    return result;
  }

  private boolean runCheck(String name, Supplier<@Nullable String> problemFinder) {
    return addResult(name, () -> CheckResult.create(name, problemFinder.get()));
  }

  /** An escape from the simulation, or an adapter that throws, fails the check that met it. */
  private boolean addResult(String name, Supplier<CheckResult> check) {
    lastScenarioText = null;
    CheckResult result;
    try {
      result = check.get();
    } catch (RuntimeException | LinkageError exception) {
      result = CheckResult.create(name, exception.toString());
    }
    if (result.isFailed() && lastScenarioText != null) {
      result =
          CheckResult.create(
              name,
              result.detail()
                  + "\n          replay: "
                  + replayCommand.apply(writeScenario(name, lastScenarioText)));
    }
    results.add(result);
    return !result.isFailed();
  }

  private Path writeScenario(String checkName, String text) {
    try {
      Path directory = Files.createDirectories(outputDirectory.resolve("verify-target"));
      return Files.writeString(directory.resolve(checkName.replace(' ', '-') + ".yaml"), text);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write a scenario file under " + outputDirectory, exception);
    }
  }

  private @Nullable String findDeclarationProblem() {
    Target adapter = target.getTarget();
    Objects.requireNonNull(adapter.getProtocolProfile(), "getProtocolProfile returned null");
    Objects.requireNonNull(adapter.getCapabilities(), "getCapabilities returned null");
    if (adapter.getDiskModels().isEmpty()) {
      return "getDiskModels is empty; expected at least \"process\"";
    }
    adapter.getDiskModels().forEach(EnvironmentSettings.DISK_MODEL.getType()::parse);
    return adapter.getSettingChoices().entrySet().stream()
        .filter(setting -> setting.getValue().isEmpty())
        .map(setting -> "getSettingChoices gives no value for '" + setting.getKey() + "'")
        .findFirst()
        .orElse(null);
  }

  /**
   * A probe runs a recovery with no peers and no earlier incarnation, and must see what a restart
   * sees.
   */
  private @Nullable String findProbeProblem() {
    Scenario scenario = parseScenario(RECOVERY_SCRIPT);
    RecordedRun run = recordScript(RECOVERY_SCRIPT);
    try (LoadedTarget fresh = LoadedTarget.load(bundle)) {
      for (RecordedRun.Restart restart : run.restarts()) {
        IsolatedNode.Recovery probe =
            WatchedTask.callWatched(
                "the recovery of node " + NodeSet.formatNode(restart.node()),
                () ->
                    IsolatedNode.probeRecovery(
                        fresh,
                        scenario,
                        restart.node(),
                        restart.image(),
                        new FileRoles(fresh.getTarget()),
                        restart.time(),
                        /* capturePoints= */ false));
        if (!restart.state().equals(probe.state())) {
          return "node "
              + NodeSet.formatNode(restart.node())
              + " recovered "
              + restart.state()
              + " in the cluster, but the same disk alone gave "
              + (probe.failure() == null ? probe.state() : probe.failure().reason())
              + "; recovery must need no peer, static field or file outside the data directory";
        }
      }
    }
    return run.restarts().isEmpty() ? "no node finished a restart: " + run.getProblem() : null;
  }

  /**
   * The second pass has fresh static fields and the reverse order, so state kept between runs
   * shows. The third has parallel runs, as a campaign has.
   */
  private @Nullable String findNondeterminism(int runCount) {
    ScenarioFactory factory =
        new ScenarioFactory(ConfigReader.createDefault(), target.getTarget(), buildId);
    try (LoadedTarget fresh = LoadedTarget.load(bundle)) {
      List<List<RecordedRun.NodeEvent>> firstPass = new ArrayList<>();
      for (int seed = 0; seed < runCount; seed++) {
        firstPass.add(recordSchedule(target, factory, Schedule.createFresh(0, seed)).events());
      }
      for (int seed = runCount - 1; seed >= 0; seed--) {
        Schedule schedule = Schedule.createFresh(0, seed);
        String difference =
            findDifference(
                factory.formatSeed(schedule),
                firstPass.get(seed),
                recordSchedule(fresh, factory, schedule).events());
        if (difference != null) {
          return difference
              + "; look for a mutable static field, or a clock or random source in an unmodified class";
        }
      }
      lastScenarioText = null; // One run alone does not show what the third pass finds.
      return findParallelDifference(factory, firstPass);
    }
  }

  private @Nullable String findParallelDifference(
      ScenarioFactory factory, List<List<RecordedRun.NodeEvent>> eventsBySeed) {
    ExecutorService threads = Executors.newFixedThreadPool(PARALLEL_RUN_COUNT);
    try {
      List<CompletableFuture<Optional<String>>> differences = new ArrayList<>();
      for (int index = 0; index < eventsBySeed.size(); index++) {
        Schedule schedule = Schedule.createFresh(0, index);
        String seed = factory.formatSeed(schedule);
        List<RecordedRun.NodeEvent> expected = eventsBySeed.get(index);
        differences.add(
            CompletableFuture.supplyAsync(
                    () ->
                        RecordedRun.recordScenario(
                            target, createScenario(factory, schedule), "the run of seed " + seed),
                    threads)
                .thenApply(
                    run -> Optional.ofNullable(findDifference(seed, expected, run.events()))));
      }
      CompletableFuture.allOf(differences.toArray(CompletableFuture<?>[]::new)).join();
      return differences.stream()
          .map(CompletableFuture::join)
          .flatMap(Optional::stream)
          .findFirst()
          .map(difference -> difference + "; look for a static field that parallel runs share")
          .orElse(null);
    } finally {
      threads.shutdown();
    }
  }

  static @Nullable String findDifference(
      String seed, List<RecordedRun.NodeEvent> expected, List<RecordedRun.NodeEvent> actual) {
    Object[] first = expected.stream().map(RecordedRun.NodeEvent::removeJvmIdentifiers).toArray();
    Object[] second = actual.stream().map(RecordedRun.NodeEvent::removeJvmIdentifiers).toArray();
    int index = Arrays.mismatch(first, second);
    return index < 0
        ? null
        : "two runs of seed %s differ at event %s: %s against %s"
            .formatted(seed, index, formatEvent(first, index), formatEvent(second, index));
  }

  private RecordedRun recordScript(String script) {
    lastScenarioText = formatScript(script);
    return RecordedRun.recordScenario(
        target, parseScenario(script), "the run of scenario '" + script + "' with seed 1");
  }

  private RecordedRun recordSchedule(
      LoadedTarget loaded, ScenarioFactory factory, Schedule schedule) {
    Scenario scenario = createScenario(factory, schedule);
    lastScenarioText = ScenarioWriter.formatScenario(bundle.name(), scenario, new TreeMap<>());
    return RecordedRun.recordScenario(
        loaded, scenario, "the run of seed " + factory.formatSeed(schedule));
  }

  private static String formatEvent(Object[] events, int index) {
    return index < events.length ? events[index].toString() : "the end of the run";
  }

  /** A file's default seed is that of {@link #parseScenario}. */
  private static String formatScript(String script) {
    return "version: 1\n" + script + "\n";
  }

  private Scenario parseScenario(String script) {
    CampaignConfig config = ConfigReader.parse("built-in scenario", formatScript(script));
    return createScenario(
        new ScenarioFactory(config, target.getTarget(), buildId), Schedule.createFresh(0, 1));
  }

  /** Only a profile can choose among several workloads, so the adapter is then verified alone. */
  private Scenario createScenario(ScenarioFactory factory, Schedule schedule) {
    Scenario scenario = factory.createScenario(schedule);
    return target.getWorkloads().listWorkloads().size() <= 1
        ? scenario
        : scenario.withSettings(
            scenario.settings().withValue(TrafficSettings.WORKLOAD, Workloads.KEY_VALUE_NAME));
  }
}
