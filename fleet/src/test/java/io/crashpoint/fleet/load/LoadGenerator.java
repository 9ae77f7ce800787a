package io.crashpoint.fleet.load;

import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CampaignSpecification;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import io.crashpoint.ledger.Fingerprints;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/**
 * Clients that speak the worker protocol, each on its own connection and with its own copy of the
 * key stream, and return {@link SmallResults} at a fixed rate. It is test code, so that no
 * installation can feed a campaign with results that were never computed.
 *
 * <p>Arguments: URLS CLIENT_COUNT RESULTS_PER_SECOND ACKNOWLEDGEMENT_LOG [CERTIFICATE]
 */
public final class LoadGenerator {
  private static final Duration RETRY_TIMEOUT = Duration.ofHours(1);

  private final LongAdder keyByteCount = new LongAdder();
  private final long runNanos;
  private final Path log;

  private LoadGenerator(long runNanos, Path log) {
    this.runNanos = runNanos;
    this.log = log;
  }

  public static void main(String[] arguments) throws InterruptedException {
    List<URI> urls = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
    int clientCount = Integer.parseInt(arguments[1]);
    LoadGenerator generator =
        new LoadGenerator(
            (long) (1e9 * clientCount / Double.parseDouble(arguments[2])), Path.of(arguments[3]));
    String checkerId = Fingerprints.computeCheckerId();
    for (int index = 0; index < clientCount; index++) {
      CoordinatorClient client =
          new CoordinatorClient(
              urls,
              AccessToken.findInEnvironment(),
              arguments.length > 4 ? Path.of(arguments[4]) : null,
              checkerId);
      new Thread(generator.new Client(client)).start();
    }
    while (true) {
      Thread.sleep(10_000);
      System.out.println("key bytes received: " + generator.keyByteCount);
    }
  }

  /** Serves one campaign. Like a worker's, its requests overlap the execution of a batch. */
  private final class Client implements Runnable {
    private final CoordinatorClient client;
    private final String id = UUID.randomUUID().toString();
    private final Executor sender = Executors.newSingleThreadExecutor();
    private Map<String, Integer> knownRoundCounts = Map.of();
    private CampaignSpecification specification;

    Client(CoordinatorClient client) {
      this.client = client;
    }

    @Override
    public void run() {
      try {
        long busyUntilMillis = 0;
        while (true) {
          Messages.LeaseRequest request =
              new Messages.LeaseRequest(
                  id,
                  "",
                  1,
                  System.currentTimeMillis() > busyUntilMillis ? 1 : 0,
                  true,
                  knownRoundCounts);
          Messages.LeaseResponse response =
              CoordinatorClient.retryRequest(RETRY_TIMEOUT, () -> client.leaseBatches(request));
          if (response.assignments().isEmpty()) {
            client.switchCoordinator();
            continue;
          }
          Completion results =
              CoordinatorClient.retryRequest(RETRY_TIMEOUT, () -> executeBatch(response));
          Thread.sleep(Math.max(0, busyUntilMillis - System.currentTimeMillis()));
          long startedAtMillis = System.currentTimeMillis();
          long elapsedMillis = results.batch().runCount() * runNanos / 1_000_000;
          busyUntilMillis = startedAtMillis + elapsedMillis;
          sender.execute(() -> sendResults(results, startedAtMillis, elapsedMillis));
        }
      } catch (IOException | InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
    }

    private void sendResults(Completion results, long startedAtMillis, long elapsedMillis) {
      try {
        Thread.sleep(Math.max(0, startedAtMillis + elapsedMillis - System.currentTimeMillis()));
        List<CompletionOutcome> outcomes =
            CoordinatorClient.retryRequest(
                RETRY_TIMEOUT, () -> client.completeBatches(List.of(results)));
        Acknowledgement.createEntry(results, outcomes.get(0), startedAtMillis, elapsedMillis)
            .appendLine(log);
      } catch (IOException | InterruptedException exception) {
        throw new IllegalStateException(exception);
      }
    }

    private Completion executeBatch(Messages.LeaseResponse response)
        throws IOException, InterruptedException {
      Messages.Assignment assignment = response.assignments().get(0);
      String campaignId = assignment.batch().campaignId();
      if (specification == null) {
        specification = client.fetchSpecification(campaignId);
      }
      response.keyDeltas().forEach(this::addKeys);
      while (knownRoundCounts.getOrDefault(campaignId, 0) <= assignment.batch().roundIndex()) {
        addKeys(client.fetchKeys(campaignId, knownRoundCounts.getOrDefault(campaignId, 0)));
      }
      return Completion.packResults(
          assignment.batch(),
          assignment.tasks().stream()
              .map(
                  task ->
                      SmallResults.createResult(
                          task, specification.formatSeed(task.schedule()), runNanos))
              .toList());
    }

    private void addKeys(Messages.KeyDelta delta) {

      delta.rounds().forEach(keys -> keyByteCount.add(keys.length));
      knownRoundCounts =
          Map.of(delta.campaignId(), delta.firstRoundIndex() + delta.rounds().size());
    }
  }
}
