package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.probe.UnconfirmedViolation;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.RunPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks, in this process, that the search omits no crash and drops no violation. */
class SearchLimitsIT {
  private interface StartHook {
    void onStart(NodeEnvironment environment) throws IOException;
  }

  private static LoadedTarget target;

  @BeforeAll
  static void loadTarget() {
    target = LoadedTarget.load(TargetBundle.locate(Main.getHome(), "raft", List.of()));
  }

  @AfterAll
  static void closeTarget() throws IOException {
    target.close();
  }

  @Test
  void installSweepIncludesWorkThatATimerDelays() {
    assertThat(listSweptRoles("install")).contains("installed");
  }

  private static List<String> listSweptRoles(String phase) {
    CampaignConfig config =
        ConfigReader.parse(
            "test",
            """
            sweep: {nodes: B, phase: %s}
            steps: [{elect: A}, {isolate: B}, {write: 20}, {snapshot: A}, heal, {catch_up: B}, {write: 3}, {wait: 10s}]
            """
                .formatted(phase));
    return createExecutor(config, SearchLimitsIT::pollStateMachine)
        .executeRun(new RunTask(0, Schedule.createFresh(0, 1), 0), new SearchState())
        .corpusCandidates()
        .stream()
        .map(candidate -> candidate.fault().address().role())
        .distinct()
        .toList();
  }

  /** Writes a file 5 s after the state machine first holds a command. On B, the install adds it. */
  private static void pollStateMachine(NodeEnvironment environment) {
    if (environment.getStateMachine().getDigest().lastCommandIndex() == 0) {
      environment.getProtocolExecutor().schedule(() -> pollStateMachine(environment), 100);
    } else {
      environment.getProtocolExecutor().schedule(() -> writeFile(environment, "installed"), 5_000);
    }
  }

  /** The host reports the last seed that it received if the JVM ends. */
  @Test
  void hostHasTheSeedOfEveryProbe() {
    CampaignConfig config =
        ConfigReader.parse(
            "test",
            "{runs: 1, faults: {crashes: 0, io_errors: 0, slow_calls: 0}, steps: [{write: 3}]}");
    AtomicReference<String> lastSeed = new AtomicReference<>();
    Thread watchingThread = Thread.currentThread();
    List<String> probeSeeds = new ArrayList<>();
    RunExecutor executor =
        createExecutor(
            config,
            environment -> {
              if (Files.exists(environment.getDataDirectory().resolve("started"))) {
                probeSeeds.add(lastSeed.get());
              }
              writeFile(environment, "started");
            });

    new SearchTaskRunner(config, executor)
        .runSearch(
            new SearchTaskRunner.Host() {
              @Override
              public void onSeedChanged(long runId, String seed) {
                // A seed from the watching thread would depend on real time.
                if (lastSeed.get() == null || !Thread.currentThread().equals(watchingThread)) {
                  lastSeed.set(seed);
                }
              }
            });

    assertThat(probeSeeds)
        .hasSizeGreaterThan(10)
        .allMatch(seed -> !SeedToken.parse(seed).schedule().faults().isEmpty(), "has a crash");
  }

  @Test
  void violationOfAnotherCrashClearsNoDeferredViolation() {
    CampaignConfig config = ConfigReader.parse("test", "{runs: 2, steps: [{write: 3}]}");
    RunExecutor executor = createExecutor(config, environment -> {});
    List<UnconfirmedViolation> violations = new ArrayList<>();
    Simulation.runScenario(
        target,
        executor.getScenarioFactory().createScenario(Schedule.createFresh(0, 1)),
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            violations.add(
                new UnconfirmedViolation(
                    "durable-entry-lost-000000",
                    false,
                    CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)),
                    FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL),
                    null));
          }
        });
    UnconfirmedViolation deferred = violations.get(0);
    UnconfirmedViolation repeated = violations.get(violations.size() - 1);
    assertThat(deferred.createContextFeature()).isNotEqualTo(repeated.createContextFeature());

    CampaignTotals totals =
        new SearchTaskRunner(
                config,
                (run, state, seed) ->
                    createResult(
                        run,
                        run.runId() == 0
                            ? deferred.createFeature(Feature.Kind.DEFERRED_VIOLATION)
                            : repeated.createFeature(Feature.Kind.REPEATED_VIOLATION)),
                executor.getScenarioFactory()::formatSeed)
            .runSearch(new SearchTaskRunner.Host() {});

    assertThat(totals.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  private static RunResult createResult(RunTask run, Feature feature) {
    return new RunResult(
        run.runId(),
        "seed",
        Verdict.PASS,
        run.runId(),
        1,
        false,
        null,
        "",
        List.of(),
        "",
        0,
        Set.of(),
        Set.of(),
        CrashPointCounts.ZERO,
        new long[] {feature.toKey()},
        List.of(),
        null,
        0,
        RunFeedback.NONE);
  }

  private static RunExecutor createExecutor(CampaignConfig config, StartHook hook) {
    return new RunExecutor(
        new Campaign("raft", "build", config),
        target.withTarget(
            new ForwardingTarget(target.getTarget()) {
              @Override
              public String getFileRole(String path) {
                return path.equals("installed") ? path : super.getFileRole(path);
              }

              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                hook.onStart(environment);
                return super.startNode(environment);
              }
            }));
  }

  private static void writeFile(NodeEnvironment environment, String name) {
    try {
      Files.writeString(environment.getDataDirectory().resolve(name), name);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
