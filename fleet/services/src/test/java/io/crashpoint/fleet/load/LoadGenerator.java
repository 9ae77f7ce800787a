package io.crashpoint.fleet.load;

import io.crashpoint.fleet.client.FleetHost;
import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.CoordinatorRotation;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.CheckerId;
import io.crashpoint.task.MergeInput;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import io.crashpoint.task.TaskResult;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * Submits a campaign, and plays its workers: they speak the real protocol, but sleep instead of
 * searching. Summaries, states and snapshots are random bytes, so the store cannot compress them.
 */
public final class LoadGenerator {
  private static final int PASSING_SUMMARY_BYTES = 2_000;
  private static final int VIOLATING_SUMMARY_BYTES = 3_000;
  private static final int STATE_BYTES = 500_000;
  private static final int SNAPSHOT_BYTES = 3_000_000;

  /** A minute of a night. */
  private static final int TASKS_PER_SNAPSHOT = 6_000;

  private final String checkerId = CheckerId.computeId();
  private final AccessToken token = AccessToken.findInEnvironment();
  private final Path certificateFile = Path.of(System.getenv("CRASHPOINT_CERTIFICATE"));
  private final SSLContext tls = CoordinatorClient.createHttpClient(certificateFile).sslContext();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2), NioIoHandler.newFactory());
  private final String headers =
      "Authorization: %s\r\n%s: %s\r\n"
          .formatted(token.formatHeader(), CoordinatorClient.CHECKER_HEADER, checkerId);

  /**
   * On an event loop, one worker's handshake would delay thousands of others, unlike in a fleet.
   */
  private final ExecutorService handshakePool = Executors.newFixedThreadPool(2);

  /** The newest goes first, so that a backlog of this process does not make all of them late. */
  private final Deque<Runnable> handshakeSteps = new ConcurrentLinkedDeque<>();

  private final AtomicLong longestIdleMillis = new AtomicLong();
  private final ExecutorService mergeThread = Executors.newSingleThreadExecutor();
  private final List<URI> urls;
  private final CoordinatorClient client;
  private final long taskMillis;
  private final long maxTaskCount;
  private final Path log;

  private LoadGenerator(List<URI> urls, long taskMillis, long maxTaskCount, Path log) {
    this.urls = urls;
    this.taskMillis = taskMillis;
    this.maxTaskCount = maxTaskCount;
    this.log = log;
    client = new CoordinatorClient(urls, token, certificateFile, checkerId);
  }

  /**
   * The arguments are URLS WORKER_COUNT TASK_MILLIS TASK_COUNT LOG IDLE_FILE SUBMITS. If SUBMITS is
   * true, prints the campaign's id, and the number of merged outcomes. Each second, IDLE_FILE gets
   * the time, and the longest wait between two tasks of a worker that ended in it.
   */
  public static void main(String[] arguments) throws Exception {
    LoadGenerator generator =
        new LoadGenerator(
            Arrays.stream(arguments[0].split(",")).map(URI::create).toList(),
            Long.parseLong(arguments[2]),
            Long.parseLong(arguments[3]),
            Path.of(arguments[4]));
    FleetHost host = new FleetHost(generator.client, Duration.ofMinutes(2), System.err::println);
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      LoadWorker worker = generator.new LoadWorker();
      worker.eventLoop.execute(worker::sendRequest);
      Thread.sleep(28);
    }
    PrintStream idleFile = new PrintStream(arguments[5], StandardCharsets.UTF_8);
    generator.eventLoops.scheduleAtFixedRate(
        () ->
            idleFile.println(
                System.currentTimeMillis() + " " + generator.longestIdleMillis.getAndSet(0)),
        0,
        1,
        TimeUnit.SECONDS);
    if (!Boolean.parseBoolean(arguments[6])) {
      return;
    }
    String id =
        host.submitCampaign(
            new Submission(
                UUID.randomUUID().toString(),
                new byte[0],
                List.of(),
                Map.of(),
                0,
                null,
                1,
                Map.of(),
                generator.createMerge(0, false)));
    System.out.println(id);
    System.out.println(host.followCampaign(id, progress -> {}).headline());
    // The last responses are still on their way to the log.
    Thread.sleep(2_000);
    System.exit(0);
  }

  private void queueHandshakeStep(Runnable step) {
    handshakeSteps.addLast(step);
    handshakePool.execute(() -> handshakeSteps.removeLast().run());
  }

  static byte[] createBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    ThreadLocalRandom.current().nextBytes(bytes);
    return bytes;
  }

  private MergeResult createMerge(long outcomeCount, boolean drained) {
    return new MergeResult(
        ByteBuffer.wrap(createBytes(STATE_BYTES)).putLong(outcomeCount).array(),
        List.of(),
        createBytes(100),
        outcomeCount >= maxTaskCount,
        new CampaignProgress(outcomeCount, maxTaskCount, 0, outcomeCount / 2, 0, 0, List.of()),
        drained
            ? new CampaignOutcome(
                "violation", "merged outcomes: " + outcomeCount, List.of(), new TreeMap<>())
            : null);
  }

  private Completion runMerge(Lease lease) {
    try {
      MergeInput input =
          Codec.decodeValue(
              client.retryRequest(
                  Duration.ofMinutes(2), () -> client.fetchMergeInput(lease.getKey())),
              MergeInput.class);
      long previousCount = ByteBuffer.wrap(input.state()).getLong();
      long outcomeCount = previousCount + input.outcomes().size();
      if (outcomeCount / TASKS_PER_SNAPSHOT > previousCount / TASKS_PER_SNAPSHOT) {
        client.retryRequest(
            Duration.ofMinutes(2),
            () -> client.uploadArtifact(lease.campaignId(), createBytes(SNAPSHOT_BYTES)));
      }
      return new Completion(lease, null, createMerge(outcomeCount, input.drained()), null);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      return Completion.createFailure(lease, exception.toString(), "");
    }
  }

  /** A worker with one thread. Only its event loop uses it. */
  private final class LoadWorker {
    private final String id = UUID.randomUUID().toString();
    private final EventLoop eventLoop = eventLoops.next();

    private final Map<URI, WorkerConnection> connections = new HashMap<>();
    private final CoordinatorRotation rotation = new CoordinatorRotation(urls);
    private int timeoutCount;
    private long sequence;
    private boolean sending;
    private Future<?> nextRequest = CompletableFuture.completedFuture(null);
    private Lease lease;
    private final Map<String, Exchange.CampaignReport> reports = new HashMap<>();
    private Completion completion;
    private long startedAtMillis;
    private long elapsedMillis;

    void sendRequest() {
      if (sending) {
        return;
      }
      sending = true;
      nextRequest.cancel(false);
      Exchange.Request request =
          new Exchange.Request(
              id,
              ++sequence,
              Stream.ofNullable(completion).toList(),
              lease == null
                  ? List.of()
                  : List.of(new Exchange.HeldTask(lease, "", 0, Exchange.HeldTask.ALL_RUNS)),
              lease == null ? 1 : 0,
              lease == null ? 2_000 : 0,
              reports,
              false);
      postRequest(rotation.getCurrentUrl(), Codec.encodeValue(request));
    }

    private void postRequest(URI url, byte[] body) {
      getConnection(url)
          .sendRequest(
              "POST " + CoordinatorClient.API_PATH + CoordinatorClient.EXCHANGE_PATH,
              body,
              CoordinatorClient.extendTimeout(
                  CoordinatorClient.WORK_TIMEOUT.plusSeconds(body.length >> 20),
                  timeoutCount,
                  urls.size(),
                  body.length))
          .whenCompleteAsync(
              (response, failure) -> {
                if (failure == null) {
                  timeoutCount = 0;
                } else if (failure.getCause() instanceof TimeoutException) {
                  timeoutCount++;
                }
                if (failure == null && response.status() == CoordinatorClient.PENDING_STATUS) {
                  postRequest(url, body);
                  return;
                }
                sending = false;
                if (failure == null && response.status() == 200) {
                  applyResponse(Codec.decodeValue(response.body(), Exchange.Response.class));
                } else {
                  System.err.println(
                      System.currentTimeMillis()
                          + " "
                          + (failure == null
                              ? new String(response.body(), StandardCharsets.UTF_8)
                              : failure));
                  rotation.recordFailure(url);
                  scheduleRequest(ThreadLocalRandom.current().nextInt(50, 300));
                }
              },
              eventLoop);
    }

    private WorkerConnection getConnection(URI url) {
      return connections.computeIfAbsent(
          url,
          key ->
              new WorkerConnection(
                  url, eventLoop, tls, LoadGenerator.this::queueHandshakeStep, headers));
    }

    private void probeCoordinators() {
      for (URI url : rotation.takeDueProbes()) {
        getConnection(url)
            .sendRequest("GET /health", new byte[0], CoordinatorRotation.PROBE_INTERVAL)
            .thenAccept(
                response ->
                    rotation.recordProbe(url, new String(response.body(), StandardCharsets.UTF_8)));
      }
    }

    private void scheduleRequest(long delayMillis) {
      nextRequest = eventLoop.schedule(this::sendRequest, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void applyResponse(Exchange.Response response) {
      if (response.ignored()) {
        scheduleRequest(ThreadLocalRandom.current().nextInt(50, 300));
        return;
      }
      for (CompletionOutcome outcome : response.outcomes()) {
        TaskKey key = completion.lease().getKey();
        completion = null;
        try {
          synchronized (log) {
            new Acknowledgement(
                    Acknowledgement.FORMAT_VERSION,
                    key.campaignId(),
                    key.taskId(),
                    key.taskId(),
                    outcome,
                    startedAtMillis,
                    elapsedMillis,
                    0,
                    System.currentTimeMillis())
                .appendLine(log);
          }
        } catch (IOException exception) {
          exception.printStackTrace();
          System.exit(3);
        }
      }
      response
          .revisions()
          .forEach(
              (campaignId, revision) ->
                  reports.put(campaignId, new Exchange.CampaignReport(revision, true, taskMillis)));
      response.leases().forEach(this::startTask);
      probeCoordinators();
      scheduleRequest(lease == null ? 0 : response.heartbeatMillis());
    }

    private void startTask(Lease started) {
      lease = started;
      if (startedAtMillis > 0) {
        longestIdleMillis.accumulateAndGet(
            System.currentTimeMillis() - startedAtMillis - elapsedMillis, Math::max);
      }
      startedAtMillis = System.currentTimeMillis();
      if (started.getKey().isMerge()) {
        CompletableFuture.supplyAsync(() -> runMerge(started), mergeThread)
            .thenAcceptAsync(this::finishTask, eventLoop);
      } else {
        long taskId = started.task().id();
        TaskResult result =
            new TaskResult(
                createBytes(taskId % 2 == 0 ? PASSING_SUMMARY_BYTES : VIOLATING_SUMMARY_BYTES),
                new byte[0],
                taskId,
                false);
        eventLoop.schedule(
            () -> finishTask(new Completion(started, result, null, null)),
            taskMillis / 2 + ThreadLocalRandom.current().nextLong(taskMillis + 1),
            TimeUnit.MILLISECONDS);
      }
    }

    private void finishTask(Completion finished) {
      lease = null;
      completion = finished;
      elapsedMillis = System.currentTimeMillis() - startedAtMillis;
      sendRequest();
    }
  }
}
