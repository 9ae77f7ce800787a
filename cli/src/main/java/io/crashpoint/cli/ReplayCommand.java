package io.crashpoint.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.campaign.DiskExport;
import io.crashpoint.campaign.LibrarySettingTrial;
import io.crashpoint.campaign.explain.StoppedRun;
import io.crashpoint.campaign.finding.BisectCheck;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RecordingCheck;
import io.crashpoint.campaign.finding.RerunBudget;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.ProcessClock;
import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.launcher.StandardOutput;
import io.crashpoint.model.Violation;
import io.crashpoint.report.Formats;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.report.evidence.LibraryLog;
import io.crashpoint.report.terminal.ViolationText;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.codec.TraceDirectoryWriter;
import io.crashpoint.trace.codec.TraceEncoding;
import io.crashpoint.trace.codec.TraceManifest;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.FindingId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs one schedule again. */
@Command(
    name = "replay",
    description = "Runs one seed or finding file again, exactly.",
    footer =
        "%nExit status without --bisect: 0 pass, 1 violation, 2 bad usage or input, 3 inconclusive or error.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ReplayCommand implements Callable<Integer> {
  /** In the units of {@code RunStatistics.getWork}; about five seconds. */
  private static final long LONG_RUN_WORK = 5_000_000;

  @Spec private CommandSpec specification;
  @Mixin private TargetOptions targetOptions;

  @Parameters(
      paramLabel = "SEED|FINDING.yaml",
      description = "A run's seed, or a finding or scenario file.")
  private String source;

  @Option(
      names = "--config",
      paramLabel = "CONFIG.yaml",
      description = "The configuration of the seed's campaign.")
  private @Nullable Path configFile;

  @Option(
      names = "--trace-output",
      paramLabel = "DIR",
      description = "Writes the trace, for validate or for reading.")
  private @Nullable Path traceDirectory;

  @Option(
      names = "--snapshot-bytes",
      paramLabel = "SIZE",
      description = "Uses snapshots of this size, in the same number of chunks.")
  private @Nullable String snapshotBytes;

  @Option(
      names = "--print-scenario",
      description = "Prints the scenario as a file that can be edited, and does not run it.")
  private boolean printScenario;

  @Option(
      names = "--keep-going",
      description = "Continues after the first violation, and prints its consequences too.")
  private boolean keepGoing;

  @Option(
      names = "--log",
      description =
          "Prints the library's log to standard error. Before its last 20,000 lines, repeated ones are omitted.")
  private boolean log;

  @Option(names = "--json", description = "Prints one JSON object.")
  private boolean json;

  @Option(
      names = "--disk-output",
      paramLabel = "DIR",
      description = "Writes each node's crashed data directory as real files.")
  private @Nullable Path diskDirectory;

  @Option(
      names = "--until",
      paramLabel = "EVENT",
      description =
          "Stops at this event, counted from 1, and prints the threads' stacks. --disk-output then writes the disks of that moment.")
  private @Nullable String untilEvent;

  @Option(
      names = "--bisect",
      description =
          "For git bisect run: also tries variants of the scenario, and exits with 0 (good), 1 (bad), 125 (skip) or, for bad usage, 128 (abort).")
  private boolean bisect;

  @Override
  public Integer call() throws IOException {
    return bisect ? judgeBuild() : replaySource();
  }

  private int judgeBuild() {
    CampaignConfig finding;
    try {
      if (Stream.of(configFile, traceDirectory, snapshotBytes, diskDirectory, untilEvent)
              .anyMatch(Objects::nonNull)
          || printScenario
          || keepGoing
          || log
          || json) {
        throw new ConfigException("--bisect accepts only --target, --library and --upgrade-from");
      }
      finding = ConfigReader.read(Path.of(source));
      var unused = BisectCheck.readRule(finding);
      targetOptions.checkTargetExists(finding);
    } catch (IllegalArgumentException exception) {
      specification.commandLine().getErr().println("error: " + exception.getMessage());
      return ExitStatus.BISECT_ABORT;
    }
    BisectCheck.Result result;
    try (Build build = targetOptions.loadBuild(finding)) {
      result = BisectCheck.checkBuild(build, finding);
    } catch (RuntimeException | Error exception) {
      result =
          new BisectCheck.Result(BisectCheck.Answer.SKIP, String.valueOf(exception.getMessage()));
    }
    specification
        .commandLine()
        .getOut()
        .println(ValueType.formatName(result.answer()) + ": " + result.reason());
    return switch (result.answer()) {
      case GOOD -> ExitStatus.PASS;
      case BAD -> ExitStatus.VIOLATION;
      case SKIP -> ExitStatus.BISECT_SKIP;
    };
  }

  private int replaySource() throws IOException {
    boolean isFile = !source.matches("[A-Za-z0-9_-]+") || Files.exists(Path.of(source));
    SeedToken token = isFile ? null : SeedToken.parse(source);
    Path file = isFile ? Path.of(source) : configFile;
    CampaignConfig config = file == null ? ConfigReader.createDefault() : ConfigReader.read(file);
    if (isFile && !config.isSingleScenario()) {
      throw new ConfigException(
          source
              + " holds a campaign, not one scenario; run it with check, or replay one of its seeds with --config");
    }
    String buildHint =
        SavedBuilds.findSavedBuild(Path.of(source), config)
            .map(directory -> "; for the finding's own build, pass --target " + directory)
            .orElse("");
    try (Build build = loadBuild(config, buildHint)) {
      LibrarySettingTrial.checkValues(config, build.target());
      String buildId = build.id();
      ScenarioFactory factory =
          new ScenarioFactory(
              config, build.target().getTarget(), build.target().getEarlierTargets(), buildId);
      Scenario scenario =
          token == null
              ? build.createScenario(config)
              : factory.createScenario(factory.getSchedule(token));

      boolean sameBuild =
          token == null
              ? config.finding().getOrDefault("build", buildId).equals(buildId)
              : factory.isSameBuild(token);
      if (!sameBuild) {
        printOtherBuildNote(config, buildHint);
      }
      long chunkCount = scenario.settings().getSnapshotChunkCount();
      scenario = resizeSnapshots(scenario, build);
      String inconclusiveReason =
          checkChunkCount(config, chunkCount, scenario.settings().getSnapshotChunkCount());
      if (printScenario) {
        writeScenario(config, scenario);
        return StandardOutput.checkWrites(ExitStatus.PASS);
      }
      if (untilEvent != null) {
        return printStoppedRun(build, scenario, untilEvent);
      }
      Evidence evidence = runScenario(build, scenario);
      printNotes(config, isFile && sameBuild, evidence.outcome());
      FindingRerun.Recurrence recurrence =
          isFile && inconclusiveReason == null ? findRecurrence(build, config, evidence) : null;
      if (recurrence != null) {
        inconclusiveReason = recurrence.description();
        if (recurrence.scenario() != null) {
          specification.commandLine().getErr().println("note: " + recurrence.description());
          if (traceDirectory != null && scenario.settings().hasSeveralGroups()) {
            GroupTraceDirectories.deleteGroups(traceDirectory);
          }
          scenario = recurrence.scenario();
          evidence = runScenario(build, scenario);
        }
      }
      if (diskDirectory != null) {
        DiskExport.exportDisks(build, scenario, diskDirectory)
            .forEach(specification.commandLine().getErr()::println);
      }
      RunOutcome outcome =
          inconclusiveReason == null
              ? evidence.outcome()
              : evidence.outcome().rejectPass(inconclusiveReason);
      printLog(evidence.log());
      ReplayCommands commands = targetOptions.createReplayCommands(configFile);
      String command =
          isFile ? commands.formatFileCommand(Path.of(source)) : commands.formatSeedCommand(source);
      // The evidence describes the first violation, so its consequences come from a second run.
      List<Violation> later = keepGoing ? listLaterViolations(build, scenario) : List.of();
      specification
          .commandLine()
          .getOut()
          .println(
              json
                  ? formatJson(
                      build, config.finding().get("id"), evidence, outcome, sameBuild, later)
                  : formatText(build, evidence, outcome, command, later));
      return ExitStatus.convertVerdict(outcome.verdict());
    }
  }

  private void printOtherBuildNote(CampaignConfig config, String buildHint) {
    specification
        .commandLine()
        .getErr()
        .println(
            "note: this was recorded with another build of the target, so the trace may differ"
                + (config.finding().isEmpty()
                    ? ", and a pass tests no finding; replay the finding's file for that"
                    : buildHint));
  }

  private void printNotes(CampaignConfig config, boolean isRecordedBuild, RunOutcome outcome) {
    PrintWriter errors = specification.commandLine().getErr();
    String recorded = config.finding().get("trace_digest");
    if (isRecordedBuild
        && snapshotBytes == null
        && recorded != null
        && !recorded.equals(RunResult.formatDigest(outcome.traceDigest()))) {
      errors.println(
          "note: this build gave the trace digest "
              + recorded
              + " when the file was recorded; since then the file, the release of Crashpoint, a -D option or a JDK property that the library reads has changed");
    }
    Violation violation = outcome.violation();
    if (violation != null && outcome.statistics().getWork() > LONG_RUN_WORK) {
      errors.println(
          "note: the run breaks " + violation.rule().getId() + "; replaying it to find the cause");
    }
  }

  private int printStoppedRun(Build build, Scenario scenario, String eventText) throws IOException {
    if (traceDirectory != null || keepGoing || log || json) {
      throw new ConfigException(
          "--until cannot be combined with --trace-output, --keep-going, --log or --json");
    }
    long eventNumber =
        Main.parseOption("--until", eventText, ValueType.createInteger(1, Long.MAX_VALUE));
    StoppedRun run =
        WatchedTask.callWatched(
            "the run of " + source, () -> StoppedRun.runUntil(build, scenario, eventNumber));
    if (run.getEventCount() < eventNumber) {
      throw new ConfigException(
          "--until: the run has only " + Formats.formatCount(run.getEventCount(), "event"));
    }
    if (diskDirectory != null) {
      DiskExport.writeImages(
              build, run.getImages(), diskDirectory, node -> "at event " + eventNumber)
          .forEach(specification.commandLine().getErr()::println);
    }
    specification.commandLine().getOut().println(run.formatText());
    // The run has no verdict.
    return ExitStatus.UNDECIDED;
  }

  private void writeScenario(CampaignConfig config, Scenario scenario) {
    specification
        .commandLine()
        .getOut()
        .append(
            ScenarioWriter.formatScenario(
                targetOptions.getTargetName(config), scenario, new TreeMap<>()))
        .flush();
  }

  private FindingRerun.@Nullable Recurrence findRecurrence(
      Build build, CampaignConfig config, Evidence evidence) {
    if (!FindingRerun.needsOtherTimings(config, evidence.outcome())) {
      return null;
    }
    var budget =
        new RerunBudget(RerunBudget.REPLAY_WORK, specification.commandLine().getErr()::println);
    // With other snapshots, a finding may rightly not recur on its own build.
    return (snapshotBytes == null
            ? FindingRerun.findRecurrence(build, config, budget)
            : RecordingCheck.checkVersion(config)
                .map(shortfall -> new FindingRerun.Recurrence(shortfall, null)))
        .orElse(null);
  }

  private Scenario resizeSnapshots(Scenario scenario, Build build) {
    if (snapshotBytes == null) {
      return scenario;
    }
    long byteCount =
        Main.parseOption(
            "--snapshot-bytes", snapshotBytes, ClusterSettings.SNAPSHOT_BYTES.getType());
    return scenario.withSettings(
        scenario
            .settings()
            .withSnapshotBytes(byteCount, build.target().getTarget().getSizeLimits()));
  }

  /**
   * Returns why a run without a violation says nothing about the finding of {@code config}, or
   * null.
   */
  private @Nullable String checkChunkCount(
      CampaignConfig config, long recordedChunkCount, long chunkCount) {
    if (chunkCount > recordedChunkCount) {
      String change =
          "the largest chunk size raises the chunks of a snapshot from %s to %s"
              .formatted(recordedChunkCount, chunkCount);
      specification.commandLine().getErr().println("note: " + change);
      return config.finding().isEmpty() ? null : change;
    }
    return null;
  }

  private Build loadBuild(CampaignConfig config, String buildHint) {
    try {
      return targetOptions.loadBuild(config);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(exception.getMessage() + buildHint, exception);
    }
  }

  private List<Violation> listLaterViolations(Build build, Scenario scenario) {
    return WatchedTask.callWatched(
            "the run of " + source + " after its first violation",
            () -> Simulation.runScenario(build.target(), scenario, RunListener.NONE, true))
        .laterViolations();
  }

  private void printLog(LibraryLog libraryLog) {
    if (log) {
      libraryLog.formatLines().forEach(specification.commandLine().getErr()::println);
    }
  }

  private Evidence runScenario(Build build, Scenario scenario) throws IOException {
    LibraryLog libraryLog = new LibraryLog();
    try {
      return collectEvidence(build, scenario, libraryLog);
    } catch (IllegalStateException exception) {
      printLog(libraryLog);
      throw exception;
    }
  }

  private Evidence collectEvidence(Build build, Scenario scenario, LibraryLog libraryLog)
      throws IOException {
    EventSink discardingSink = (node, incarnation, sequence, event) -> {};
    if (traceDirectory == null) {
      return build.collectEvidence(scenario, discardingSink, trace -> discardingSink, libraryLog);
    }
    if (scenario.settings().hasSeveralGroups()) {
      try (GroupTraceDirectories groups =
          new GroupTraceDirectories(
              traceDirectory, build.target().getTarget().getProtocolProfile())) {
        return build.collectEvidence(scenario, discardingSink, groups::getWriter, libraryLog);
      }
    }
    TraceManifest manifest =
        new TraceManifest(
            build.target().getTarget().getProtocolProfile(),
            Simulation.getInitialConfiguration(scenario),
            /* orderedMessageIds= */ true);
    try (TraceDirectoryWriter writer =
        TraceDirectoryWriter.createOrdered(traceDirectory, manifest, TraceEncoding.NDJSON)) {
      return build.collectEvidence(scenario, writer, trace -> writer, libraryLog);
    }
  }

  private static String formatJson(
      Build build,
      @Nullable String findingId,
      Evidence evidence,
      RunOutcome outcome,
      boolean sameBuild,
      List<Violation> later) {
    Violation violation = outcome.violation();
    ObjectNode result =
        JsonNodeFactory.instance
            .objectNode()
            .put("verdict", ValueType.formatName(outcome.verdict()))
            .put("trace_digest", RunResult.formatDigest(outcome.traceDigest()))
            .put("event_count", outcome.statistics().getEventCount())
            .put("full_size", outcome.fullSize())
            .put("same_build", sameBuild)
            .put("cpu_seconds", ProcessClock.getCpuSeconds());
    if (violation != null) {
      List<Cause> causes = build.findCauses(evidence);
      Cause cause =
          causes.stream()
              .filter(candidate -> candidate.id().equals(findingId))
              .findFirst()
              .orElse(causes.get(0));
      result
          .put("id", cause.id())
          .put("signature", cause.signature())
          .put("cause", cause.summary())
          .put("symptom", FindingId.compute(outcome))
          .put("rule", violation.rule().getId())
          .put("node", NodeSet.formatNode(violation.node()))
          .put("data", ValueType.formatName(violation.data()))
          .put("voters", ValueType.formatName(violation.voters()));
    }
    later.forEach(other -> result.withArrayProperty("later_violations").add(formatLater(other)));
    return Formats.formatJson(
        result.put("message", violation == null ? outcome.message() : violation.message()), false);
  }

  private static String formatLater(Violation violation) {
    return "violation[%s]: %s (data %s, voters %s)"
        .formatted(
            violation.rule().getId(),
            violation.message(),
            ValueType.formatName(violation.data()),
            ValueType.formatName(violation.voters()));
  }

  private static String formatText(
      Build build, Evidence evidence, RunOutcome outcome, String command, List<Violation> later) {
    return (outcome.violation() == null
            ? ""
            : ViolationText.formatViolation(evidence, build.findCauses(evidence), command) + "\n")
        + later.stream()
            .map(other -> "then " + formatLater(other) + "\n")
            .collect(Collectors.joining())
        + ValueType.formatName(outcome.verdict())
        + ": "
        + (outcome.message().isEmpty() ? "" : outcome.message() + "; ")
        + Formats.formatCount(outcome.statistics().getEventCount(), "event")
        + ", trace digest "
        + RunResult.formatDigest(outcome.traceDigest());
  }
}
