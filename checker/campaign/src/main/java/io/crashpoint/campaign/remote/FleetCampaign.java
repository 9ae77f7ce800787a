package io.crashpoint.campaign.remote;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.campaign.finding.Baseline;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.task.CampaignState;
import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.execution.HeapEstimate;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Formats;
import io.crashpoint.report.SummaryWriter;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.task.CampaignHost;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The client's side of a campaign on a fleet: it submits, follows and downloads. */
public final class FleetCampaign {
  /** The outcome's file that a client prints. */
  static final String TERMINAL_REPORT = "report.txt";

  /** The outcome's file with the path by which its reports name the directory of findings. */
  static final String FINDINGS_PATH = "findings-path.txt";

  private static final long MAX_MERGE_CHECK_RUN_COUNT = 50_000;
  private static final Duration MAX_MERGE_CHECK_TIME = Duration.ofHours(1);

  /** The verdict, and the report for a terminal. */
  public record Result(Verdict verdict, String terminalReport) {}

  private FleetCampaign() {}

  /** Returns the campaign's id. Without a {@code priority}, a merge check gets 1, and a night 0. */
  public static String submitCampaign(
      CampaignHost host,
      Build build,
      CampaignInputs inputs,
      @Nullable Duration timeLimit,
      @Nullable Integer priority)
      throws IOException, InterruptedException {
    CampaignConfig config = inputs.config();
    boolean mergeCheck =
        config.isSweep()
            || (config.getRequiredRunCount() <= MAX_MERGE_CHECK_RUN_COUNT
                && (!config.isOpenEnded()
                    || timeLimit == null
                    || timeLimit.compareTo(MAX_MERGE_CHECK_TIME) <= 0));
    CampaignSpecification specification =
        CampaignSpecification.uploadJars(build.bundle(), inputs, host);
    SnapshotArtifacts snapshots = new SnapshotArtifacts(host);
    TaskCodec codec = snapshots.createCodec();
    CampaignState state = new CampaignState();
    MergeResult plan =
        MergeResults.createResult(codec, inputs, state, state.startCampaign(inputs), null);
    Map<String, String> labels = new LinkedHashMap<>();
    labels.put("target", build.bundle().name());
    labels.put("build", build.id());
    Optional.ofNullable(inputs.gate()).ifPresent(gate -> labels.put("against", gate.oldBuildId()));
    labels.put("jar", String.join(", ", inputs.provenance().libraryJarNames()));
    labels.put("configuration", Objects.toString(inputs.commands().configFile(), "built-in"));
    labels.put("seed", Long.toString(config.getLong(Option.SEED)));
    return host.submitCampaign(
        new Submission(
            computeSubmissionKey(build, inputs),
            codec.encodeValue(specification),
            Stream.concat(
                    specification.hashesByPath().values().stream(),
                    snapshots.listCachedHashes().stream())
                .distinct()
                .toList(),
            labels,
            Objects.requireNonNullElse(priority, mergeCheck ? 1 : 0),
            timeLimit == null ? null : Duration.ofNanos(inputs.getSearchLimitNanos()),
            IntStream.rangeClosed(0, inputs.includes().size())
                .mapToLong(
                    index -> HeapEstimate.estimateRun(inputs.getSearchConfig(index)).runBytes())
                .max()
                .orElseThrow(),
            inputs.commands().systemProperties(),
            plan));
  }

  /**
   * Also covers the options that change only the report or the history of findings. A fleet writes
   * both from the first submission. A campaign keeps its start date, and so its mutes, also for a
   * client that attaches after midnight.
   */
  private static String computeSubmissionKey(Build build, CampaignInputs inputs)
      throws IOException {
    HashStream64 hash =
        Hashing.komihash5_0()
            .hashStream()
            .putString(inputs.computeUndatedKey(build))
            .putString(build.bundle().name())
            .putString(String.valueOf(inputs.commands().configFile()))
            .putString(inputs.commands().targetArguments().toString());
    Baseline baseline = inputs.baseline();
    hash.putString(baseline == null ? "" : baseline.changedMethods().toString());
    Gate gate = inputs.gate();
    for (Path jar : gate == null ? List.<Path>of() : gate.oldBundle().listAllJars()) {
      hash.putString(new TargetBundle("", List.of(jar), List.of(), List.of()).computeBuildId());
    }
    return RunResult.formatDigest(hash.getAsLong());
  }

  /** Waits for the campaign's end, and writes its files to {@code output}. */
  public static Result downloadCampaign(
      CampaignHost host,
      String campaignId,
      OutputDirectory output,
      Consumer<CampaignProgress> listener)
      throws IOException, InterruptedException {
    AtomicReference<CampaignProgress> lastProgress = new AtomicReference<>();
    IncrementalDownload download = new IncrementalDownload(host, campaignId, output);
    CampaignOutcome outcome =
        host.followCampaign(
            campaignId,
            progress -> {
              listener.accept(progress);
              lastProgress.set(progress);
              download.followProgress(progress);
            });
    long runCount = Objects.requireNonNull(lastProgress.get()).runCount();
    download.finishRuns(runCount);
    Map<String, String> hashes = new TreeMap<>(outcome.files());
    download.finishFindings(hashes);
    Map<String, byte[]> files = ParallelTransfers.transferValues(hashes, host::readArtifact);
    Path findings = OutputDirectory.locateFindings(output.getPath());
    // The campaign of an earlier release has neither file.
    String report =
        removeText(
            files,
            TERMINAL_REPORT,
            "An earlier release ran this campaign, and stored only its verdict and report.html.\n"
                + outcome.verdict()
                + ": "
                + outcome.headline()
                + "\n");
    Path submitted = Path.of(removeText(files, FINDINGS_PATH, findings.toString()));
    ReportPaths paths = new ReportPaths(submitted, findings, outcome.files().keySet());
    files.replaceAll(paths::rewriteFile);
    files.computeIfAbsent(
        OutputDirectory.SUMMARY, name -> formatMigratedSummary(outcome, runCount));
    output.writeFiles(files);
    host.markReported(campaignId);
    return new Result(
        ValueType.createEnum(Verdict.values()).parse(outcome.verdict()),
        paths.rewriteTerminalReport(report));
  }

  /** It has no key "findings", so that it cannot serve as a baseline without findings. */
  private static byte[] formatMigratedSummary(CampaignOutcome outcome, long runCount) {
    ObjectNode summary =
        JsonNodeFactory.instance
            .objectNode()
            .put("version", SummaryWriter.FORMAT_VERSION)
            .put("verdict", outcome.verdict());
    summary.putObject("runs").put("completed", runCount);
    return Formats.formatJson(summary, true).getBytes(StandardCharsets.UTF_8);
  }

  private static String removeText(Map<String, byte[]> files, String name, String defaultText) {
    byte[] bytes = files.remove(name);
    return bytes == null ? defaultText : new String(bytes, StandardCharsets.UTF_8);
  }
}
