package io.crashpoint.cli;

import io.crashpoint.campaign.remote.FleetTaskRunner;
import io.crashpoint.task.Attachment;
import io.crashpoint.task.CampaignHost;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.MergeInput;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.StoredTask;
import io.crashpoint.task.Submission;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskContext;
import io.crashpoint.task.TaskOutcome;
import io.crashpoint.task.TaskResult;
import io.crashpoint.task.TaskRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A fleet in this process. It executes tasks in a random order, and passes only bytes between them.
 */
final class ShuffledHost implements CampaignHost, TaskContext {
  private final Path directory;
  private final Random random;
  private final TreeMap<Long, StoredTask> storedTasks = new TreeMap<>();
  private Submission submission;
  private volatile boolean merging;

  /** The hashes of the artifacts that merges have read or written. */
  final Set<String> mergedHashes = ConcurrentHashMap.newKeySet();

  /** The time limit passes once this many search tasks have run. */
  Supplier<Duration> clock = () -> Duration.ZERO;

  int maxSearchTaskCount = Integer.MAX_VALUE;

  Function<TaskOutcome.Completed, List<TaskOutcome>> outcomeMapper = List::of;

  ShuffledHost(Path directory, long seed) {
    this.directory = directory;
    random = new Random(seed);
  }

  Submission getSubmission() {
    return submission;
  }

  StoredTask getLastTask() {
    return storedTasks.lastEntry().getValue();
  }

  StoredTask getTaskBefore(long taskId) {
    return storedTasks.lowerEntry(taskId).getValue();
  }

  @Override
  public String submitCampaign(Submission newSubmission) {
    submission = newSubmission;
    return "campaign";
  }

  String getSubmissionKey() {
    return submission.key();
  }

  @Override
  public CampaignOutcome followCampaign(String campaignId, ProgressListener listener)
      throws IOException, InterruptedException {
    try (TaskRunner runner = new FleetTaskRunner(submission.specification(), this)) {
      List<ListedTask> open = new ArrayList<>();
      long seriesId = Task.FIRST_SERIES_ID;
      MergeResult merged = submission.plan();
      while (merged.outcome() == null) {
        open.addAll(merged.tasks());
        boolean ended = merged.endsSearch() || maxSearchTaskCount == 0;
        open.removeIf(task -> ended && task.search());
        boolean hasSeries = !ended && merged.seriesInput() != null;
        if (open.isEmpty() && hasSeries) {
          open.add(new ListedTask(new Task(seriesId++, merged.seriesInput()), true, null));
        }
        List<TaskOutcome> outcomes =
            open.isEmpty() ? List.of() : runTask(runner, open.remove(random.nextInt(open.size())));
        merging = true;
        merged =
            runner.mergeOutcomes(
                new MergeInput(
                    merged.state(),
                    outcomes,
                    ended,
                    open.isEmpty() && !hasSeries,
                    0,
                    0,
                    7_000,
                    5_000));
        merging = false;
        listener.acceptProgress(merged.progress());
      }
      return merged.outcome();
    }
  }

  private List<TaskOutcome> runTask(TaskRunner runner, ListedTask listed)
      throws IOException, InterruptedException {
    maxSearchTaskCount -= listed.search() ? 1 : 0;
    TaskResult result = runner.runTask(listed.task(), this);
    storedTasks.put(
        listed.task().id(), new StoredTask(submission.specification(), listed.task(), result));
    return outcomeMapper.apply(new TaskOutcome.Completed(listed.task(), result.summary()));
  }

  @Override
  public List<Attachment> listAttachments(String campaignId, long previousTaskId, long endTaskId) {
    return storedTasks.subMap(previousTaskId, false, endTaskId, false).values().stream()
        .map(
            task ->
                new Attachment(
                    task.task().id(), task.result().digest(), task.result().attachment()))
        .filter(attachment -> attachment.content().length > 0)
        .toList();
  }

  @Override
  public long sumAttachmentChecksums(String campaignId) {
    return listAttachments(campaignId, -1, Long.MAX_VALUE).stream()
        .mapToLong(Attachment::computeChecksum)
        .sum();
  }

  @Override
  public void markReported(String campaignId) {}

  @Override
  public byte[] readArtifact(String hash) throws IOException {
    recordTransfer(hash);
    return Files.readAllBytes(locateArtifact(hash));
  }

  @Override
  public String writeArtifact(byte[] content) throws IOException {
    String hash = UUID.nameUUIDFromBytes(content).toString();
    recordTransfer(hash);
    Files.write(locateArtifact(hash), content);
    return hash;
  }

  private void recordTransfer(String hash) {
    if (merging) {
      mergedHashes.add(hash);
    }
  }

  @Override
  public Path locateArtifact(String hash) throws IOException {
    return Files.createDirectories(directory).resolve(hash);
  }

  @Override
  public boolean isStopRequested() {
    return false;
  }

  @Override
  public Duration getCampaignTime() {
    return clock.get();
  }

  @Override
  public void startStep(String description) {}
}
