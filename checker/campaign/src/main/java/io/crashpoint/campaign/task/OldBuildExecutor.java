package io.crashpoint.campaign.task;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.Canary;
import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RerunPart;
import io.crashpoint.campaign.finding.ShrunkFinding;
import io.crashpoint.campaign.gate.FindingComparison;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.gate.PairCounts;
import io.crashpoint.campaign.gate.PairRunner;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
import io.crashpoint.triage.shrink.ShrinkBudget;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the parts of a gate's tasks that need the old build. Many threads may share it. */
final class OldBuildExecutor implements AutoCloseable {
  /**
   * Each set of batches with this remainder varies a run that is not shrunk. Shrinking fits a
   * scenario to the new build, where an old bug can then be far more frequent.
   */
  private static final int UNSHRUNK_BATCH_REMAINDER = 3;

  private static final int UNSHRUNK_BATCH_PERIOD = 8;

  private static final String REPLAY_EVIDENCE = "a replay of its run shows it on the old build";
  private static final String FILE_EVIDENCE = "a replay of its file shows it on the old build";
  private static final String RERUN_EVIDENCE =
      "a rerun of the earlier finding shows it on the old build";

  private final Build newBuild;
  private final Build oldBuild;
  private final CampaignInputs inputs;
  private final Gate gate;
  private final Map<Integer, SearchTaskRunner> runnersBySearch = new ConcurrentHashMap<>();

  OldBuildExecutor(Build newBuild, Build oldBuild, CampaignInputs inputs, Gate gate) {
    this.newBuild = newBuild;
    this.inputs = inputs;
    this.gate = gate;
    this.oldBuild = oldBuild;
  }

  /** Describes a run of the old build with the finding of {@code task}, if a replay gives one. */
  @Nullable String findOldEvidence(CampaignTask.Shrink task) {
    String id = task.group().id();
    if (gate.knownIds().contains(id)) {
      return "the baseline has recorded it on the old build";
    }
    PairRunner runner = new PairRunner(newBuild, oldBuild, task.group());
    try {
      if (replayExamples(runner, task)) {
        return REPLAY_EVIDENCE;
      }
      if (streamEarlierFiles(id).anyMatch(this::replayEarlierFinding)) {
        return RERUN_EVIDENCE;
      }
    } catch (RuntimeException repeatedByCompare) {
      // The finding must still be shrunk. Its batches run this scenario too, and report a failure.
      return null;
    }
    return runner.isRenamedInReplays() ? REPLAY_EVIDENCE + ", with another signature" : null;
  }

  /** Does the same with the {@code shrunk} scenario, which suits another build more often. */
  @Nullable String findFileEvidence(CampaignTask.Shrink task, ShrunkFinding shrunk) {
    PairRunner runner = new PairRunner(newBuild, oldBuild, task.group());
    try {
      return runner.replayOnOld(shrunk.fileText(), shrunk.traceDigest()) ? FILE_EVIDENCE : null;
    } catch (RuntimeException repeatedByCompare) {
      return null;
    }
  }

  /** Returns whether the own scenario of {@code file} shows its finding on the old build. */
  boolean replayEarlierFinding(FindingFile file) {
    return rerunEarlierFinding(file, RerunPart.WHOLE, /* skipsOtherTimings= */ true);
  }

  private boolean rerunEarlierFinding(FindingFile file, RerunPart part, boolean skipsOtherTimings) {
    return FindingRerun.rerunPart(oldBuild, file, Set.of(), part, () -> skipsOtherTimings)
        .groups()
        .stream()
        .anyMatch(group -> group.id().equals(file.id()));
  }

  private Stream<FindingFile> streamEarlierFiles(String findingId) {
    return inputs.listEarlierFindings().stream().filter(file -> file.id().equals(findingId));
  }

  private boolean replayExamples(PairRunner runner, CampaignTask.Shrink task) {
    return task.group().examples().stream()
        .anyMatch(
            example -> runner.replayOnOld(formatExample(task, example), example.traceDigest()));
  }

  /**
   * Returns whether the old build may have {@code finding} of the search of {@code canaryBuild}. A
   * rare old bug shows in few runs of the old build, so only the gate's own rule excludes it.
   */
  boolean hasCanaryFinding(Build canaryBuild, RunFinding finding, BooleanSupplier overdue) {
    if (gate.knownIds().contains(finding.id())) {
      return true;
    }
    FindingGroup group = FindingGroup.create(finding, 0, "");
    PairRunner runner = new PairRunner(canaryBuild, oldBuild, group);
    String text =
        finding.formatFile(
            canaryBuild.createFactory(Canary.createConfig(inputs)),
            canaryBuild.bundle().name(),
            canaryBuild.describeOrigin());
    if (runner.replayOnOld(text, finding.traceDigest()) || runner.isRenamedInReplays()) {
      return true;
    }
    String shrunkText = shrinkCanaryFinding(canaryBuild, group, overdue);
    FindingComparison comparison = new FindingComparison();
    for (List<Integer> round = comparison.startRound();
        !round.isEmpty();
        round = comparison.startRound()) {
      for (int index : round) {
        comparison.addBatch(
            (index == 0 ? runner : new PairRunner(canaryBuild, oldBuild, group))
                .runBatch(isUnshrunkBatch(index) ? text : shrunkText, index));
        if (comparison.getCounts().oldEvidence() != null) {
          return true;
        }
      }
    }
    // A canary need not have the old build's bugs, so the lack of one is no sign of a fix.
    Set<String> oldIds = comparison.getCounts().oldCountsById().keySet();
    return comparison.decideOrigin(false, oldIds, null).status() != FindingStatus.INTRODUCED;
  }

  private String shrinkCanaryFinding(
      Build canaryBuild, FindingGroup group, BooleanSupplier overdue) {
    CampaignConfig config = Canary.createConfig(inputs);
    return ShrunkFinding.shrinkGroup(
            canaryBuild,
            config,
            /* isMain= */ true,
            group,
            ShrinkBudget.BRIEF,
            Set.of(),
            "",
            Instant.ofEpochMilli(inputs.startTimeMillis()),
            overdue,
            /* propertyTrials= */ null)
        .fileText();
  }

  private static boolean isUnshrunkBatch(int batchIndex) {
    return batchIndex / PairRunner.BATCHES_PER_SET % UNSHRUNK_BATCH_PERIOD
        == UNSHRUNK_BATCH_REMAINDER;
  }

  /**
   * The first batch also replays the shrunk finding. Each of the first batches also has a part of
   * the reruns of the earlier findings with its id.
   */
  PairCounts compareFinding(CampaignTask.Compare task) {
    CampaignTask.Shrink source = task.source();
    String id = source.group().id();
    PairRunner runner = new PairRunner(newBuild, oldBuild, source.group());
    if (task.batchIndex() == 0) {
      if (runner.replayOnOld(task.fileText(), task.traceDigest())) {
        return PairCounts.createEmpty(FILE_EVIDENCE);
      }
      // These replays also give the batch the old signatures with the finding's trace.
      if (replayExamples(runner, source)) {
        return PairCounts.createEmpty(REPLAY_EVIDENCE);
      }
    }
    if (task.batchIndex() < FindingComparison.MIN_BATCH_COUNT) {
      RerunPart part = new RerunPart(task.batchIndex(), FindingComparison.MIN_BATCH_COUNT);
      if (streamEarlierFiles(id)
          .anyMatch(file -> rerunEarlierFinding(file, part, /* skipsOtherTimings= */ false))) {
        return PairCounts.createEmpty(RERUN_EVIDENCE);
      }
    }
    return runner.runBatch(
        isUnshrunkBatch(task.batchIndex())
            ? formatExample(source, source.group().example())
            : task.fileText(),
        task.batchIndex());
  }

  private String formatExample(CampaignTask.Shrink task, RunFinding example) {
    return example.formatFile(
        newBuild.createFactory(task.findConfig(newBuild, inputs)),
        newBuild.bundle().name(),
        newBuild.describeOrigin());
  }

  SearchTaskRunner getSearchRunner(int searchIndex) {
    return runnersBySearch.computeIfAbsent(
        searchIndex,
        index -> {
          CampaignConfig config = Gate.adaptConfig(inputs.getSearchConfig(index), oldBuild);
          return new SearchTaskRunner(
              config, new RunExecutor(oldBuild.createCampaign(config), oldBuild.target()));
        });
  }

  @Override
  public void close() {
    oldBuild.close();
  }
}
