package io.crashpoint.cli;

import static io.crashpoint.cli.ScriptRuns.loadBuild;
import static io.crashpoint.cli.ScriptRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import io.crashpoint.target.FileLimit;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.StateMachineCall;
import io.crashpoint.target.Target;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The rules that wait for a declaration, and the failures of a state machine. */
@Tag("long")
class DeclaredPromisesIT {
  /**
   * {@code script} triggers the bug of {@code patch}, which breaks {@code rule}.
   *
   * @param promise the capability without which the same behaviour is legal, or null
   */
  record Case(String patch, Rule rule, String message, Capability promise, String script) {
    @Override
    public String toString() {
      return patch;
    }
  }

  static Stream<Case> listCases() {
    return Stream.of(
        new Case(
            "public-reports/raft-5/voter-removal-drops-learners",
            Rule.UNREQUESTED_REMOVAL,
            "lacks the learner E",
            Capability.KEEPS_MEMBERS,
            """
            cluster: {voters: 4, spares: 1},
            steps: [{elect: A}, {change_learners: E}, {change_voters: [A, B, C]}, {write: 3}]
            """),
        new Case(
            "check-examples/learner-request-demotes-voter",
            Rule.UNREQUESTED_REMOVAL,
            "lacks the voter C",
            Capability.KEEPS_MEMBERS,
            """
            cluster: {voters: 4},
            steps: [{elect: A}, {write: 3}, {change_learners: C}, {wait: 1s}]
            """),
        new Case(
            "check-examples/snapshot-request-acknowledged-early",
            Rule.ACKNOWLEDGED_SNAPSHOT_LOST,
            "recovered no snapshot",
            Capability.DURABLE_SNAPSHOT_REQUESTS,
            """
            scenario_seed: 1,
            steps: [{elect: A}, {write: 3}, {catch_up: B}, {wait: 1s}, {crash: {nodes: B, at_call: 1}},
              {snapshot: {nodes: B, wait: false}}, {wait: 1s}]
            """),
        new Case(
            "check-examples/stop-leaves-files-open",
            Rule.RESOURCE_LEAK,
            "the completed stop left a file open",
            Capability.STOP_CLOSES_FILES,
            "steps: [{elect: A}, {write: 3}, {stop: B}]"),
        new Case(
            "check-examples/timers-survive-stop",
            Rule.ACTIVE_AFTER_STOP,
            "sent a message after its stop had completed",
            Capability.STOP_ENDS_WORK,
            "steps: [{elect: A}, {write: 3}, {stop: {nodes: A, linger: 1s}}]"),
        new Case(
            "public-reports/raft-5/install-never-deletes-older-snapshots",
            Rule.RESOURCE_LEAK,
            "kept 2 files, above its limit of 1",
            null,
            """
            snapshot: {interval: 0},
            steps: [{elect: A}, {write: 3}, {catch_up: B}, {snapshot: B}, {isolate: B}, {write: 90},
              {snapshot: [A, C]}, {wait: 10s}, {heal: B}, {catch_up: B}]
            """),
        new Case(
            "check-examples/failed-snapshot-source-published",
            Rule.INCOHERENT_RECOVERY,
            "damaged snapshot bytes",
            null,
            """
            steps: [{elect: A}, {write: 3}, {catch_up: B},
              {fail_state_machine: {nodes: B, call: snapshot-read, at_call: 2}},
              {snapshot: {nodes: B, wait: false}}, {wait: 1s}]
            """),
        new Case(
            "check-examples/damaged-segment-stops-compaction",
            Rule.RESOURCE_LEAK,
            "files after 1 repetition of a fault cycle",
            null,
            """
            disk: {model: corrupt}, library: {segment_bytes: 512}, snapshot: {interval: 0},
            steps: [{elect: A}, {write: 90}, {catch_up: all}, {damage_disk: [B, C]}, {damage_disk: [B, C]},
              start_cycle, {write: 16}, {repeat_cycle: {heal: false}}]
            """));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void reportsOnlyTheMutant(Case testCase) {
    RunOutcome good = runScript(testCase.script());
    assertThat(good.verdict()).as("%s", good).isEqualTo(Verdict.PASS);

    RunOutcome outcome = runScript(testCase.script(), Launcher.buildMutant(testCase.patch()));

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.violation().message()).contains(testCase.message());
    assertThat(outcome.violation().rule()).isEqualTo(testCase.rule());
  }

  static Stream<Case> listPromiseCases() {
    return listCases().filter(testCase -> testCase.promise() != null);
  }

  @ParameterizedTest
  @MethodSource("listPromiseCases")
  void acceptsTheSameBehaviourWithoutThePromise(Case testCase) {
    try (Build build = loadBuild("raft", Launcher.buildMutant(testCase.patch()))) {
      Target undeclared = removeCapability(build, testCase.promise());

      assertThat(runWithTarget(build, undeclared, testCase.script()).verdict())
          .isEqualTo(Verdict.PASS);
    }
  }

  @Test
  void reportsOneByteAboveALimit() {
    try (Build build = loadBuild("raft")) {
      String script = "steps: [{elect: A}, {write: 3}]";
      RunOutcome outcome = runWithTarget(build, limitHardState(build, 0), script);
      long byteCount =
          Long.parseLong(outcome.violation().message().replaceAll(".* kept (\\d+) bytes.*", "$1"));

      assertThat(runWithTarget(build, limitHardState(build, byteCount - 1), script).verdict())
          .isEqualTo(Verdict.VIOLATION);
      assertThat(runWithTarget(build, limitHardState(build, byteCount), script).verdict())
          .isEqualTo(Verdict.PASS);
    }
  }

  private static Target limitHardState(Build build, long maxBytes) {
    return new ForwardingTarget(build.target().getTarget()) {
      @Override
      public List<FileLimit> getFileLimits(NodeSettings settings) {
        return List.of(new FileLimit(Pattern.compile(".*/acknowledged-index"), 1, maxBytes));
      }
    };
  }

  @Test
  void acceptsTheRemovalAndTheAbandonedPromotionOfALearner() {
    String script =
        """
        cluster: {spares: 2}, library: {catch_up_election_timeouts: 3},
        steps: [{elect: A}, {change_learners: [D, E]}, {change_learners: E}, {isolate: D},
          {change_voters: {to: [A, B, C, D], until: requested}}, {wait: 5s}, {write: 3}]
        """;

    assertThat(runScript(script).verdict()).isEqualTo(Verdict.PASS);
  }

  /** A fault that is not injected makes a script inconclusive. */
  @ParameterizedTest
  @EnumSource
  void failsTheStateMachineAtEachCall(StateMachineCall call) {
    String script =
        """
        traffic: {read_percent: 50},
        steps: [{elect: A}, {fail_state_machine: {nodes: B, call: %s}}, {isolate: B}, {write: 90},
          {snapshot: [A, C]}, {wait: 10s}, {heal: B}, {catch_up: B}, {write: 9}, {catch_up: B},
          {snapshot: {nodes: B, wait: false}}, {wait: 1s}, {elect: B}, {write: 30}]
        """
            .formatted(call.name().toLowerCase(Locale.ROOT).replace('_', '-'));

    RunOutcome outcome = runScript(script);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void losesASecondDiskOnlyWithThePromise() {
    String script = "cluster: {voters: 5}, steps: [{write: 2}, {lose_disk: B}, {lose_disk: C}]";
    try (Build build = loadBuild("raft")) {
      assertThat(runScript(build, script).verdict()).isEqualTo(Verdict.PASS);

      RunOutcome outcome =
          runWithTarget(build, removeCapability(build, Capability.MINORITY_DISK_LOSS), script);

      assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(outcome.message()).contains("a cluster loses at most one disk");
    }
  }

  private static Target removeCapability(Build build, Capability capability) {
    return new ForwardingTarget(build.target().getTarget()) {
      @Override
      public Set<Capability> getCapabilities() {
        Set<Capability> capabilities = EnumSet.copyOf(super.getCapabilities());
        capabilities.remove(capability);
        return capabilities;
      }
    };
  }

  private static RunOutcome runWithTarget(Build build, Target target, String script) {
    LoadedTarget loaded = build.target().withTarget(target);
    return Simulation.runScenario(
        loaded,
        build.createScenario(ConfigReader.parse("script.yaml", "{" + script + "}")),
        RunListener.NONE);
  }
}
