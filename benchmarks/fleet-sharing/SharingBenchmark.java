import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.CheckerId;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.MergeInput;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskResult;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Plays the workers and the submitters of a running fleet. A worker sleeps instead of searching,
 * and also for each campaign that it loads. The arguments are PROCESSES_FILE WORKER_COUNT
 * LOAD_MILLIS.
 */
public final class SharingBenchmark {
  private static final int CHECK_COUNT = 40;

  /** A check has 50,000 runs on 1,000 workers, and is scaled with the fleet. */
  private static final int RUNS_PER_WORKER = 50;

  private static final int RUNS_PER_TASK = 64;
  private static final long TASK_MILLIS = RUNS_PER_TASK * 24;
  private static final long MERGE_MILLIS = 50;
  private static final int LOADED_CAMPAIGN_COUNT = 4;
  private static final int WORKERS_PER_CLIENT = 20;
  private static final long WARM_UP_MILLIS = 20_000;
  private static final long FAULT_DELAY_MILLIS = 10_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final String NIGHT_ID = "f".repeat(12);

  private final JsonNode fleet;
  private final List<URI> urls = new ArrayList<>();
  private final AccessToken token;
  private final String checkerId = CheckerId.computeId();
  private final int workerCount;
  private final long loadMillis;
  private final long runCount;
  private final AtomicLong nightMillis = new AtomicLong();
  private final AtomicLong loadCount = new AtomicLong();
  private final Map<String, Long> verdictMillisById = new ConcurrentHashMap<>();

  private SharingBenchmark(String[] arguments) throws IOException {
    fleet = new ObjectMapper().readTree(Path.of(arguments[0]).toFile());
    fleet.get("urls").forEach(url -> urls.add(URI.create(url.asText())));
    token = AccessToken.readOrCreateFile(Path.of(fleet.get("token_file").asText()));
    workerCount = Integer.parseInt(arguments[1]);
    loadMillis = Long.parseLong(arguments[2]);
    runCount = (long) RUNS_PER_WORKER * workerCount;
  }

  public static void main(String[] arguments) throws Exception {
    new SharingBenchmark(arguments).measureWaits();
  }

  private void measureWaits() throws Exception {
    List<CoordinatorClient> clients =
        Stream.generate(() -> new CoordinatorClient(urls, token, null, checkerId))
            .limit(1 + workerCount / WORKERS_PER_CLIENT)
            .toList();
    CoordinatorClient submitter = clients.get(0);
    submitCampaign(submitter, NIGHT_ID, 0, createMerge(NIGHT_ID, List.of(), 0, false));
    List<Thread> workers = new ArrayList<>();
    while (workers.size() < workerCount) {
      workers.add(startWorker(clients.get(workers.size() % clients.size())));
    }
    Thread.sleep(WARM_UP_MILLIS);

    List<ListedTask> tasks =
        LongStream.range(0, runCount / RUNS_PER_TASK)
            .mapToObj(id -> new ListedTask(new Task(id, new byte[0]), true, null))
            .toList();
    nightMillis.set(0);
    loadCount.set(0);
    long startMillis = System.currentTimeMillis();
    for (int index = 0; index < CHECK_COUNT; index++) {
      String id = "%012x".formatted(index);
      submitCampaign(submitter, id, 1, createMerge(id, tasks, 0, false));
    }
    Thread.sleep(Math.max(0, startMillis + FAULT_DELAY_MILLIS - System.currentTimeMillis()));
    killCoordinator();
    for (int index = 0; index < workerCount; index += 10) {
      workers.get(index).interrupt();
      startWorker(clients.get(index / 10 % clients.size()));
    }
    while (verdictMillisById.size() < CHECK_COUNT) {
      if (System.currentTimeMillis() - startMillis > TIMEOUT.toMillis()) {
        throw new IllegalStateException(verdictMillisById.size() + " checks ended in " + TIMEOUT);
      }
      Thread.sleep(100);
    }
    double[] waits =
        verdictMillisById.values().stream()
            .mapToDouble(millis -> (millis - startMillis) / 1e3)
            .sorted()
            .toArray();
    System.out.printf(
        "wait: first %.0f s, median %.0f s, worst %.0f s; the night had %.0f%% of the workers; %d loads%n",
        waits[0],
        (waits[CHECK_COUNT / 2 - 1] + waits[CHECK_COUNT / 2]) / 2,
        waits[CHECK_COUNT - 1],
        nightMillis.get() / (10 * waits[CHECK_COUNT - 1] * workerCount),
        loadCount.get());
    for (String id : verdictMillisById.keySet()) {
      long mergedCount =
          submitter.retryRequest(TIMEOUT, () -> submitter.fetchStatus(id)).progress().runCount();
      if (mergedCount != (long) tasks.size() * RUNS_PER_TASK) {
        throw new IllegalStateException("check " + id + " has merged " + mergedCount + " runs");
      }
    }
  }

  /** Builds the submission from its fields, since release 0.4.0 has no system properties. */
  private void submitCampaign(CoordinatorClient client, String id, int priority, MergeResult plan)
      throws IOException, InterruptedException {
    Map<String, Object> fields = new HashMap<>();
    fields.putAll(Map.of("key", id, "specification", new byte[0], "artifactHashes", List.of()));
    fields.putAll(Map.of("labels", Map.of(), "priority", priority, "plan", plan));
    if (Stream.of(Submission.class.getRecordComponents())
        .anyMatch(component -> component.getName().equals("systemProperties"))) {
      fields.put("systemProperties", Map.of());
    }
    Submission submission = Codec.decodeValue(Codec.encodeValue(fields), Submission.class);
    client.retryRequest(TIMEOUT, () -> client.submitCampaign(id, submission));
  }

  private MergeResult createMerge(String id, List<ListedTask> tasks, long count, boolean drained) {
    boolean night = id.equals(NIGHT_ID);
    return new MergeResult(
        ByteBuffer.allocate(Long.BYTES).putLong(count).array(),
        tasks,
        night ? new byte[1] : null,
        false,
        new CampaignProgress(count * RUNS_PER_TASK, night ? 0 : runCount, 0, 0, 0, 0, List.of()),
        drained ? new CampaignOutcome("pass", "", List.of(), new TreeMap<>()) : null);
  }

  /** Kills the leader of a replicated ledger, and otherwise the first coordinator. */
  private void killCoordinator() throws IOException, InterruptedException {
    int leaderIndex = 0;
    for (int index = 0; index < urls.size(); index++) {
      HttpRequest request =
          HttpRequest.newBuilder(urls.get(index).resolve("/metrics"))
              .header("Authorization", token.formatHeader())
              .build();
      String metrics =
          HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
      leaderIndex = metrics.contains("crashpoint_replica_leader 1") ? index : leaderIndex;
    }
    JsonNode process =
        fleet.get("processes").findParents("role").stream()
            .filter(entry -> entry.get("role").asText().equals("coordinator"))
            .toList()
            .get(leaderIndex);
    ProcessHandle.of(process.get("pid").asLong()).orElseThrow().destroyForcibly();
  }

  private Thread startWorker(CoordinatorClient client) {
    Thread thread = new Thread(new SleepingWorker(client));
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  /** A worker with one thread. An interrupt ends it without a last request, as a kill would. */
  private final class SleepingWorker implements Runnable {
    private final String id = UUID.randomUUID().toString();
    private final CoordinatorClient client;
    private final List<String> loadedIds = new LinkedList<>();
    private final Map<String, Exchange.CampaignReport> reports = new HashMap<>();
    private long sequence;
    private Lease lease;
    private Completion completion;
    private boolean hasVerdict;
    private long startMillis;
    private long loadedMillis;
    private long endMillis;

    SleepingWorker(CoordinatorClient client) {
      this.client = client;
    }

    @Override
    public void run() {
      try {
        while (true) {
          Exchange.Response response =
              client.retryRequest(TIMEOUT, () -> client.exchangeTasks(createRequest()));
          applyResponse(response);
          if (lease != null) {
            long remainingMillis = endMillis - System.currentTimeMillis();
            Thread.sleep(Math.max(0, Math.min(remainingMillis, response.heartbeatMillis())));
            if (System.currentTimeMillis() >= endMillis) {
              finishTask();
            }
          }
        }
      } catch (InterruptedException killed) {
        return;
      } catch (IOException exception) {
        throw new IllegalStateException(exception);
      }
    }

    private Exchange.Request createRequest() {
      long executedMillis = Math.max(0, System.currentTimeMillis() - loadedMillis);
      reports.replaceAll(
          (campaignId, report) ->
              new Exchange.CampaignReport(
                  report.revision(),
                  loadedIds.contains(campaignId),
                  lease != null && lease.campaignId().equals(campaignId) ? executedMillis : 0));
      return new Exchange.Request(
          id,
          ++sequence,
          Stream.ofNullable(completion).toList(),
          Stream.ofNullable(lease)
              .map(held -> new Exchange.HeldTask(held, "", 0, Exchange.HeldTask.ALL_RUNS))
              .toList(),
          lease == null ? 1 : 0,
          lease == null ? 2_000 : 0,
          reports,
          false);
    }

    private void applyResponse(Exchange.Response response) {
      if (!response.outcomes().isEmpty()) {
        if (hasVerdict) {
          verdictMillisById.putIfAbsent(
              completion.lease().campaignId(), System.currentTimeMillis());
        }
        completion = null;
      }
      reports.clear();
      response
          .revisions()
          .forEach((key, revision) -> reports.put(key, new Exchange.CampaignReport(revision, false, 0)));
      loadedIds.retainAll(reports.keySet());
      if (lease != null && response.cancelledTasks().contains(lease.getKey())) {
        lease = null;
      }
      response.leases().forEach(this::startTask);
      if (lease != null && response.stoppedTasks().contains(lease.getKey())) {
        endMillis = loadedMillis;
      }
    }

    private void startTask(Lease started) {
      lease = started;
      startMillis = System.currentTimeMillis();
      loadedMillis = startMillis;
      if (!loadedIds.remove(lease.campaignId())) {
        loadedMillis += loadMillis;
        loadCount.incrementAndGet();
      }
      loadedIds.add(lease.campaignId());
      if (loadedIds.size() > LOADED_CAMPAIGN_COUNT) {
        loadedIds.remove(0);
      }
      long taskMillis = TASK_MILLIS / 2 + ThreadLocalRandom.current().nextLong(TASK_MILLIS);
      endMillis = loadedMillis + (lease.getKey().isMerge() ? MERGE_MILLIS : taskMillis);
    }

    private void finishTask() throws InterruptedException {
      hasVerdict = false;
      if (lease.getKey().isMerge()) {
        completion = runMerge();
      } else {
        TaskResult result = new TaskResult(new byte[2_000], new byte[0], 0, false);
        completion = new Completion(lease, result, null, null);
      }
      if (lease.campaignId().equals(NIGHT_ID)) {
        nightMillis.addAndGet(endMillis - startMillis);
      }
      lease = null;
    }

    private Completion runMerge() throws InterruptedException {
      try {
        MergeInput input =
            Codec.decodeValue(
                client.retryRequest(TIMEOUT, () -> client.fetchMergeInput(lease.getKey())),
                MergeInput.class);
        long count = ByteBuffer.wrap(input.state()).getLong() + input.outcomes().size();
        hasVerdict = input.drained();
        return new Completion(
            lease, null, createMerge(lease.campaignId(), List.of(), count, hasVerdict), null);
      } catch (IOException | RuntimeException exception) {
        return Completion.createFailure(lease, exception.toString(), "");
      }
    }
  }
}
