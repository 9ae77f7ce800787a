package io.crashpoint.campaign.task;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.gate.PairCounts;
import io.crashpoint.campaign.gate.PairRunner;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.triage.finding.RunFinding;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Executes the parts of a gate's tasks that need the old build. Many threads may share it. */
final class OldBuildExecutor implements AutoCloseable {
  /**
   * Each batch with this remainder varies a run that is not shrunk. Shrinking fits a scenario to
   * the new build, where an old bug can then be far more frequent.
   */
  private static final int UNSHRUNK_BATCH_REMAINDER = 3;

  private static final int UNSHRUNK_BATCH_PERIOD = 8;

  private final Build newBuild;
  private final Build oldBuild;
  private final CampaignInputs inputs;
  private final Gate gate;
  private final Map<Integer, SearchTaskRunner> runnersBySearch = new ConcurrentHashMap<>();

  OldBuildExecutor(Build newBuild, CampaignInputs inputs, Gate gate) {
    this.newBuild = newBuild;
    this.inputs = inputs;
    this.gate = gate;
    oldBuild = Build.loadBuild(gate.oldBundle());
  }

  /** Describes a run of the old build with the finding of {@code task}, if a replay gives one. */
  @Nullable String findOldEvidence(CampaignTask.Shrink task) {
    String id = task.group().id();
    if (gate.knownIds().contains(id)) {
      return "the baseline has recorded it on the old build";
    }
    PairRunner runner = new PairRunner(newBuild, oldBuild, task.group());
    try {
      for (RunFinding example : task.group().examples()) {
        if (runner.replayOnOld(formatExample(task, example), example.traceDigest())) {
          return "a replay of its run shows it on the old build";
        }
      }
    } catch (RuntimeException repeatedByCompare) {
      // The finding must still be shrunk. Its batches run this scenario too, and report a failure.
      return null;
    }
    return null;
  }

  /** The first batch also replays the shrunk finding, and the earlier ones with its id. */
  PairCounts compareFinding(CampaignTask.Compare task) {
    CampaignTask.Shrink source = task.source();
    String id = source.group().id();
    PairRunner runner = new PairRunner(newBuild, oldBuild, source.group());
    if (task.batchIndex() == 0) {
      if (runner.replayOnOld(task.fileText(), task.traceDigest())) {
        return PairCounts.createEmpty("a replay of its file shows it on the old build");
      }
      if (inputs.listEarlierFindings().stream()
          .anyMatch(file -> file.id().equals(id) && runner.rerunOnOld(file))) {
        return PairCounts.createEmpty("a rerun of the earlier finding shows it on the old build");
      }
    }
    return runner.runBatch(
        task.batchIndex() % UNSHRUNK_BATCH_PERIOD == UNSHRUNK_BATCH_REMAINDER
            ? formatExample(source, source.group().example())
            : task.fileText(),
        task.batchIndex());
  }

  private String formatExample(CampaignTask.Shrink task, RunFinding example) {
    return example.formatFile(
        newBuild.createFactory(task.findConfig(newBuild, inputs)),
        newBuild.bundle().name(),
        newBuild.id());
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
