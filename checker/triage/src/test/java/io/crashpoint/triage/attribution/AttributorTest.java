package io.crashpoint.triage.attribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.model.Verdict;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunProgress;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.TargetNode;
import io.crashpoint.targets.raft.RaftTarget;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.finding.Finding;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.location.PreemptionTrial;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URISyntaxException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttributorTest {
  private static final String RESTART =
      "{crash: {nodes: B, kind: %s}}, {restart: B}, {catch_up: B}";
  private static final String KILL = RESTART.formatted("process-kill");
  private static final String POWER_LOSS = RESTART.formatted("power-loss");

  private static LoadedTarget raft;

  private interface Bug {
    void accessFiles(FaultyStorage storage) throws IOException;
  }

  @BeforeAll
  static void loadTarget(@TempDir Path directory) throws URISyntaxException {
    raft = loadFaultyLibrary(directory);
  }

  /** The test classes count as part of the library, so that a cause can name their methods. */
  static LoadedTarget loadFaultyLibrary(Path directory) throws URISyntaxException {
    return LoadedTarget.load(
        new TargetBundle(
            "raft",
            List.of(createJar(RaftTarget.class, directory)),
            List.of(
                createJar(RaftNode.class, directory), createJar(FaultyStorage.class, directory)),
            List.of()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{write: 20},", "{crash: {nodes: C, kind: process-kill}}, {restart: C},"})
  void missingSyncHasOneSignatureWhateverPrecedesIt(String earlierSteps) {
    Cause cause =
        findCause(
            addBug(FaultyStorage::omitFileSync),
            "steps: [elect, " + earlierSteps + POWER_LOSS + "]");

    assertThat(cause.signature())
        .isEqualTo("unsynced-write of identity in FaultyStorage.omitFileSync");
    assertThat(cause.id()).isEqualTo("unsynced-write-ffd3d9f84a");
    assertThat(cause.title())
        .isEqualTo(
            "Missing fsync after the write of identity in FaultyStorage.omitFileSync: a node cannot restart");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void signatureOmitsTheNodeNameInAPath(String node) {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(raft.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                Path root = environment.getDataDirectory();
                Path directory =
                    root.resolve("node-" + NodeSet.formatNode(environment.getNodeId()));
                Files.createDirectories(directory);
                try (FileChannel channel = FileChannel.open(root)) {
                  channel.force(true);
                }
                new FaultyStorage(directory).omitFileSync();
                return super.startNode(environment);
              }

              @Override
              public String getFileRole(String path) {
                return path;
              }
            });

    Cause cause = findCause(target, "steps: [elect, {crash: " + node + "}]");

    assertThat(cause.signature())
        .isEqualTo("unsynced-write of node-NODE/identity in FaultyStorage.omitFileSync");
  }

  @Test
  void preemptionThatOnlyShiftsTheScheduleIsNoRepair() {
    String script =
        "scenario_seed: %s\nthreads: {preemption: %s}\nsteps: [elect, {write: 60}, " + KILL + "]";
    int seed =
        IntStream.range(0, 100)
            .filter(
                candidate ->
                    findRestartMillis(createScenario(script.formatted(candidate, "starve")))
                        != findRestartMillis(createScenario(script.formatted(candidate, "none"))))
            .findFirst()
            .orElseThrow();
    Scenario scenario = createScenario(script.formatted(seed, "starve"));
    long restartMillis = findRestartMillis(scenario);
    LoadedTarget target =
        observeStartTimes(
            timeMillis -> {
              if (timeMillis == restartMillis) {
                throw new IllegalStateException("a coincidence");
              }
            });
    RunOutcome outcome = runScenario(target, scenario);
    Cause cause = Attributor.findCauses(target, scenario, outcome).get(0);
    Finding finding =
        new Finding(
            FindingGroup.create(cause.createFinding("seed", outcome), 0, "default"),
            cause,
            "seed",
            scenario,
            outcome.violation(),
            outcome.traceDigest(),
            1);

    assertThat(outcome.statistics().getThreadSwitches()).isNotEmpty();
    assertThat(
            PreemptionTrial.addPreemptions(target, finding, outcome.statistics()).cause().repair())
        .doesNotContain("preemption");
  }

  private static long findRestartMillis(Scenario scenario) {
    Set<Long> startTimes = new HashSet<>();
    runScenario(observeStartTimes(startTimes::add), scenario);
    return Collections.max(startTimes);
  }

  private static LoadedTarget observeStartTimes(LongConsumer observer) {
    return raft.withTarget(
        new ForwardingTarget(raft.getTarget()) {
          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            if (environment.getNodeId() == 1) {
              observer.accept(environment.getTimeMillis());
            }
            return super.startNode(environment);
          }
        });
  }

  @Test
  void maskOfAMissingSyncLetsAnotherRunPass() {
    LoadedTarget target = addBug(FaultyStorage::omitFileSync);
    Cause cause = findCause(target, "steps: [elect, " + POWER_LOSS + "]");
    Scenario other = createScenario("steps: [{write: 3}, {crash: C}, {crash: A}]");

    assertThat(runScenario(target, other).verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(runScenario(target, other.withMasks(cause.masks())).verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void lostRenameNeedsADirectorySync() {
    Cause cause =
        findCause(
            addBug(FaultyStorage::omitDirectorySync),
            "disk: {model: portable}\nsteps: [elect, " + POWER_LOSS + "]");

    assertThat(cause.signature())
        .isEqualTo("unsynced-rename of state/new in FaultyStorage.omitDirectorySync");
    assertThat(cause.repair()).isEqualTo("a directory sync after this rename");
  }

  @ParameterizedTest
  @ValueSource(strings = {"create", "write"})
  void windowIsNamedByTheCallThatOpensIt(String crashedCall) {
    String config =
        "steps: [elect, " + KILL + "]\n" + formatFault(2, "identity", crashedCall, "process-kill");

    assertThat(findCause(addBug(FaultyStorage::deleteBeforeReplacing), config).signature())
        .isEqualTo(
            "crash-window after delete of identity in FaultyStorage.deleteBeforeReplacing:"
                + " cannot-restart by IOException in FaultyStorage.checkFile");
  }

  @Test
  void windowThatNeedsAnErrorIsAMishandledError() {
    Cause cause =
        findCause(
            addBug(FaultyStorage::ignoreWriteError),
            "steps: [elect, " + KILL + "]\n" + formatFault(1, "identity.tmp", "write", "eio"));

    assertThat(cause.signature()).isEqualTo("mishandled-error on identity.tmp: cannot-restart");
    assertThat(cause.stacks())
        .filteredOn(stack -> stack.kind() == Cause.StackKind.FAULT)
        .flatMap(Cause.Stack::frames)
        .map(CodeLocation::method)
        .startsWith("writeDurably", "ignoreWriteError");
  }

  @Test
  void completedShortWriteDoesNotHideAnEarlierError() {
    String fault = "{node: B, phase: recovery, role: %s, call: write, occurrence: 1, kind: %s}";
    String config =
        "steps: [elect, "
            + KILL
            + "]\naddressed_faults: "
            + List.of(
                fault.formatted("identity.tmp", "eio"), fault.formatted("marker", "short-write"));

    assertThat(findCause(addBug(FaultyStorage::ignoreWriteError), config).signature())
        .isEqualTo("mishandled-error on identity.tmp: cannot-restart");
  }

  /** The replays without the error pass the restart, and would go on through the later steps. */
  @ParameterizedTest
  @ValueSource(strings = {"", ", {wait: 1h}, {wait: 1h}"})
  void errorOnAnotherFileLongBeforeAWindowIsOnlyASuspect(String laterSteps) {
    LoadedTarget target = addLateDeletion(/* sharesRole= */ false);
    AtomicInteger reportCount = new AtomicInteger();
    Cause cause;
    try (RunProgress unused =
        new RunProgress(() -> assertThat(reportCount.incrementAndGet()).isLessThan(20_000))) {
      cause =
          findCause(
              target,
              "steps: [elect, {wait: 3s}, "
                  + KILL
                  + laterSteps
                  + "]\n"
                  + formatFault(1, "unused", "write", "eio"));
    }

    assertThat(cause.title()).isEqualTo("Cause unknown: a node cannot restart");
    assertThat(cause.signature()).matches("crash-window after delete .*, after an I/O error");
  }

  /** The deletion is a bug by itself, and the error only leads the run to it. */
  @Test
  void errorOnAnotherFileOfTheSameRoleIsTestedWithOtherTimings() {
    LoadedTarget target = addLateDeletion(/* sharesRole= */ true);
    String fault =
        "addressed_faults: [{node: B, phase: recovery, role: part, call: write, occurrence: 2, kind: eio}]";

    assertThat(findCause(target, "steps: [elect, {wait: 3s}, " + KILL + "]\n" + fault).signature())
        .startsWith("crash-window after delete of part");
  }

  @Test
  void unrelatedErrorIsNoPartOfACause() {
    String config =
        "steps: [{elect: A}, {write: 3}, "
            + POWER_LOSS
            + "]\naddressed_faults: [{node: B, phase: follower, role: log/N.log, call: write, occurrence: 1, kind: short-write}]";

    assertThat(findCause(addBug(FaultyStorage::omitFileSync), config).signature())
        .isEqualTo("unsynced-write of identity in FaultyStorage.omitFileSync");
  }

  @Test
  void failedSyncIsTheOneWhoseDataIsNeededEvenAfterARename() {
    String fault = "{node: B, phase: recovery, role: %s, call: sync, occurrence: 1, kind: eio}";
    String config =
        "steps: [elect, "
            + POWER_LOSS
            + "]\naddressed_faults: "
            + List.of(fault.formatted("identity.tmp"), fault.formatted("unused"));

    assertThat(findCause(addBug(FaultyStorage::ignoreSyncErrors), config).signature())
        .isEqualTo(
            "mishandled-error: failed sync of identity.tmp in FaultyStorage.ignoreSyncErrors");
  }

  @Test
  void lostVoteIsNotBlamedOnAnEffectThatOnlyMakesTheRecoveryThrow() {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(addBug(storage -> {}).getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                boolean hasVote =
                    new FaultyStorage(environment.getDataDirectory()).omitVoteAndSnapshotSync();
                return super.startNode(hasVote ? environment : hideRecoveredVote(environment));
              }
            });

    assertThat(
            findCause(target, "disk: {model: portable}\nsteps: [{elect: B}, " + POWER_LOSS + "]")
                .signature())
        .isEqualTo("unsynced-write of identity in FaultyStorage.omitVoteAndSnapshotSync");
  }

  @Test
  void ofTheErrorsOfALimitTheCausalOneIsNamed() {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(addBug(storage -> {}).getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                boolean written = new FaultyStorage(environment.getDataDirectory()).writeTwoFiles();
                return super.startNode(written ? environment : hideRecoveredVote(environment));
              }
            });
    String config =
        "steps: [{elect: B}, {limit_disk: {nodes: B, free_bytes: 4096, duration: 5s}}, "
            + KILL
            + "]";

    assertThat(findCause(target, config).signature())
        .startsWith("mishandled-error in recovery on identity");
  }

  @Test
  void violationWithoutACrashIsNamedByItsRule() {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(raft.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                environment
                    .getProtocolExecutor()
                    .schedule(
                        () -> environment.getObserver().reportClaim(new Event.Committed(1 << 20)),
                        150);
                return super.startNode(environment);
              }
            });

    Cause cause = findCause(target, "steps: [{wait: 1s}]");

    assertThat(cause.signature()).startsWith("unsaved-entry-committed: ");
    assertThat(cause.repair()).isEmpty();
    assertThat(cause.masks()).isEmpty();

    Scenario scenario = createScenario("steps: [{wait: 1s}]");
    RunRecording recording = new RunRecording(target);
    RunOutcome outcome = Simulation.runScenario(target, scenario, recording.getListener());
    // A replay on the correct library would be refused.
    assertThat(Attributor.findCauses(raft, scenario, outcome, recording))
        .map(Cause::signature)
        .containsExactly(cause.signature());
  }

  @Test
  void runThatDoesNotReplayIsRefused() {
    Scenario scenario = createScenario("steps: [elect, " + POWER_LOSS + "]");
    RunOutcome outcome = runScenario(addBug(FaultyStorage::omitFileSync), scenario);

    assertThatThrownBy(() -> Attributor.findCauses(raft, scenario, outcome))
        .hasMessageContaining("depends on state outside the simulation");
  }

  private static NodeEnvironment hideRecoveredVote(NodeEnvironment environment) {
    NodeObserver observer =
        createProxy(
            NodeObserver.class,
            (proxy, method, arguments) -> {
              if (arguments[0] instanceof RecoveredState state) {
                arguments[0] =
                    new RecoveredState(
                        state.term(),
                        NodeSet.NO_NODE,
                        state.snapshot(),
                        state.logStartIndex(),
                        state.entries(),
                        state.lastIndex(),
                        state.lastTerm(),
                        state.commitIndex(),
                        state.configuration(),
                        state.state());
              }
              return method.invoke(environment.getObserver(), arguments);
            });
    return createProxy(
        NodeEnvironment.class,
        (proxy, method, arguments) ->
            method.getName().equals("getObserver")
                ? observer
                : method.invoke(environment, arguments));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static String formatFault(int incarnation, String role, String call, String kind) {
    return "addressed_faults: [{node: B, incarnation: %d, phase: recovery, role: %s, call: %s, occurrence: 1, kind: %s}]"
        .formatted(incarnation, role, call, kind);
  }

  private static Cause findCause(LoadedTarget target, String config) {
    Scenario scenario = createScenario(config);
    RunRecording recording = new RunRecording(target);
    RunOutcome outcome = Simulation.runScenario(target, scenario, recording.getListener());
    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.VIOLATION);
    List<Cause> causes = Attributor.findCauses(target, scenario, outcome);
    assertThat(causes).hasSize(1);
    assertThat(Attributor.findCauses(target, scenario, outcome, recording))
        .map(Cause::signature)
        .containsExactly(causes.get(0).signature());
    return causes.get(0);
  }

  private static RunOutcome runScenario(LoadedTarget target, Scenario scenario) {
    return Simulation.runScenario(target, scenario, RunListener.NONE);
  }

  private static Scenario createScenario(String config) {
    return new ScenarioFactory(ConfigReader.parse("test", config), raft.getTarget(), "")
        .createScenario(Schedule.createFresh(0, 1));
  }

  /** With {@code sharesRole}, both files have one role, and some starts delete without an error. */
  private static LoadedTarget addLateDeletion(boolean sharesRole) {
    return raft.withTarget(
        new ForwardingTarget(addBug(storage -> {}).getTarget()) {
          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            FaultyStorage storage = new FaultyStorage(environment.getDataDirectory());
            var task = storage.deleteLongAfterError();
            task =
                sharesRole && environment.getRandom().nextInt(4) == 0 ? storage::deleteFile : task;
            environment.getProtocolExecutor().schedule(new FutureTask<>(task), 2_000);
            return super.startNode(environment);
          }

          @Override
          public String getFileRole(String path) {
            return sharesRole && path.matches("identity|unused") ? "part" : super.getFileRole(path);
          }
        });
  }

  private static LoadedTarget addBug(Bug bug) {
    return raft.withTarget(
        new ForwardingTarget(raft.getTarget()) {
          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            bug.accessFiles(new FaultyStorage(environment.getDataDirectory()));
            return super.startNode(environment);
          }

          @Override
          public String getFileRole(String path) {
            return path.replaceFirst("^data/", "");
          }
        });
  }

  private static Path createJar(Class<?> type, Path directory) throws URISyntaxException {
    Path source = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (!Files.isDirectory(source)) {
      return source;
    }
    Path jar = directory.resolve(type.getSimpleName() + ".jar");
    assertThat(
            ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "cf", jar.toString(), "-C", source.toString(), "."))
        .isZero();
    return jar;
  }
}
