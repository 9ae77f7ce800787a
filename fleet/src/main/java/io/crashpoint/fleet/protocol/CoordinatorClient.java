package io.crashpoint.fleet.protocol;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.CampaignStatus;
import io.crashpoint.ledger.Codec;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import io.crashpoint.ledger.ResultTable;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to one coordinator, and moves to the next after a failure. Every request is
 * idempotent, so the caller may repeat one that throws {@link IOException}.
 */
public final class CoordinatorClient {
  /** A request that can be repeated. */
  public interface Request<T> {
    T sendRequest() throws IOException, InterruptedException;
  }

  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(60);

  private final List<URI> urls;
  private final AccessToken token;
  private final String checkerId;
  private final HttpClient httpClient;
  private final AtomicInteger urlIndex;
  private final Set<URI> refusingUrls;

  /**
   * Creates a client that starts at a random one of {@code urls}.
   *
   * @param certificateFile the certificates to trust; null for the JDK's
   */
  public CoordinatorClient(
      List<URI> urls, AccessToken token, @Nullable Path certificateFile, String checkerId) {
    urls.forEach(CoordinatorClient::checkUrl);
    this.urls = urls.stream().distinct().toList();
    this.token = token;
    this.checkerId = checkerId;
    httpClient = createHttpClient(certificateFile);
    urlIndex = new AtomicInteger(ThreadLocalRandom.current().nextInt(urls.size()));
    refusingUrls = ConcurrentHashMap.newKeySet();
  }

  private static HttpClient createHttpClient(@Nullable Path certificateFile) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(4));
    return (certificateFile == null
            ? builder
            : builder.sslContext(Tls.createClientContext(certificateFile)))
        .build();
  }

  private static void checkUrl(URI url) {
    if (url.getHost() == null
        || !("https".equalsIgnoreCase(url.getScheme())
            || ("http".equalsIgnoreCase(url.getScheme()) && Tls.isLoopback(url.getHost())))) {
      throw new IllegalArgumentException(
          "--coordinator " + url + ": expected https://HOST:PORT, or http:// with a loopback host");
    }
  }

  /** Repeats {@code request} until it succeeds; throws its last failure after {@code timeout}. */
  public static <T> T retryRequest(Duration timeout, Request<T> request)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return request.sendRequest();
      } catch (IOException exception) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw exception;
        }
        Thread.sleep(ThreadLocalRandom.current().nextInt(100, 500));
      }
    }
  }

  public String getCheckerId() {
    return checkerId;
  }

  /** Returns the address of a campaign's page on the coordinator that is in use. */
  public URI locatePage(String campaignId) {
    return urls.get(Math.floorMod(urlIndex.get(), urls.size()))
        .resolve("/" + formatCampaignPath(campaignId));
  }

  /** Sends the following requests to the next coordinator. */
  public void switchCoordinator() {
    urlIndex.incrementAndGet();
  }

  public Messages.LeaseResponse leaseBatches(Messages.LeaseRequest request)
      throws IOException, InterruptedException {
    return Codec.decodeValue(
        sendRequest("POST", "work/leases", Codec.encodeValue(request), EXCHANGE_TIMEOUT),
        Messages.LeaseResponse.class);
  }

  /** Returns the ledger's answer to each of {@code batches}, once it is durable. */
  public List<CompletionOutcome> completeBatches(List<Completion> batches)
      throws IOException, InterruptedException {
    byte[] body = Codec.encodeValue(batches.toArray(Completion[]::new));
    return List.of(
        Codec.decodeValue(
            sendRequest("POST", "work/results", body, EXCHANGE_TIMEOUT),
            CompletionOutcome[].class));
  }

  public void releaseBatches(Messages.Departure departure)
      throws IOException, InterruptedException {
    sendRequest("POST", "work/departures", Codec.encodeValue(departure), EXCHANGE_TIMEOUT);
  }

  public CampaignSpecification fetchSpecification(String campaignId)
      throws IOException, InterruptedException {
    return fetchValue("work/campaigns/" + campaignId, CampaignSpecification.class);
  }

  /** Returns the keys of one or more rounds from {@code firstRoundIndex}. */
  public Messages.KeyDelta fetchKeys(String campaignId, int firstRoundIndex)
      throws IOException, InterruptedException {
    return fetchValue(
        "work/campaigns/" + campaignId + "/keys/" + firstRoundIndex, Messages.KeyDelta.class);
  }

  public byte[] fetchArtifact(String hash) throws IOException, InterruptedException {
    return sendRequest("GET", "work/artifacts/" + hash, new byte[0], TRANSFER_TIMEOUT);
  }

  /** Returns the content hash. */
  public String uploadArtifact(byte[] content) throws IOException, InterruptedException {
    return Codec.decodeValue(
        sendRequest("POST", "artifacts", content, TRANSFER_TIMEOUT), String.class);
  }

  /**
   * Returns the id of the campaign, which is that of an earlier one if the submission attaches to
   * it.
   */
  public String submitCampaign(Messages.Submission submission)
      throws IOException, InterruptedException {
    return Codec.decodeValue(
        sendRequest("POST", "campaigns", Codec.encodeValue(submission), READ_TIMEOUT),
        String.class);
  }

  public List<CampaignStatus> listCampaigns() throws IOException, InterruptedException {
    return List.of(fetchValue("campaigns", CampaignStatus[].class));
  }

  public Messages.CampaignProgress fetchProgress(
      String campaignId, int firstRoundIndex, int maxRoundCount)
      throws IOException, InterruptedException {
    return fetchValue(
        formatCampaignPath(campaignId) + "/rounds/" + firstRoundIndex + "?count=" + maxRoundCount,
        Messages.CampaignProgress.class);
  }

  /** Returns the stored results of a round that may still be open, in run id order. */
  public ResultTable.StoredRound fetchRound(String campaignId, int roundIndex)
      throws IOException, InterruptedException {
    return fetchValue(
        formatCampaignPath(campaignId) + "/rounds/" + roundIndex + "/results",
        ResultTable.StoredRound.class);
  }

  /**
   * Sends {@code action}, one of cancel, expire, report and delete, and returns {@code campaignId}.
   */
  public String changeCampaign(String campaignId, String action)
      throws IOException, InterruptedException {
    sendRequest(
        "POST", formatCampaignPath(campaignId) + "/" + action, new byte[0], TRANSFER_TIMEOUT);
    return campaignId;
  }

  /** Stores the report that the campaign's page shows, and returns {@code campaignId}. */
  public String uploadReport(String campaignId, Messages.ReportUpload upload)
      throws IOException, InterruptedException {
    sendRequest(
        "POST",
        formatCampaignPath(campaignId) + "/page",
        Codec.encodeValue(upload),
        TRANSFER_TIMEOUT);
    return campaignId;
  }

  /** Throws {@link IllegalArgumentException} unless {@code campaignId} is safe in a path. */
  public static String checkCampaignId(String campaignId) {
    if (!campaignId.matches("[0-9a-f]{12}")) {
      throw new IllegalArgumentException(
          "campaign id '" + campaignId + "' is not 12 lowercase hexadecimal digits");
    }
    return campaignId;
  }

  private static String formatCampaignPath(String campaignId) {
    return "campaigns/" + checkCampaignId(campaignId);
  }

  private <T> T fetchValue(String path, Class<T> type) throws IOException, InterruptedException {
    return Codec.decodeValue(sendRequest("GET", path, new byte[0], READ_TIMEOUT), type);
  }

  /** Throws {@link IllegalArgumentException} for a request that repeating cannot fix. */
  private byte[] sendRequest(String method, String path, byte[] body, Duration timeout)
      throws IOException, InterruptedException {
    int index = urlIndex.get();
    URI url = urls.get(Math.floorMod(index, urls.size()));
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve("/v1/" + path))
            .header("Authorization", token.formatHeader())
            .header(Messages.CHECKER_HEADER, checkerId)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    // HttpRequest.timeout ends with the headers, and would miss a coordinator that stops in the
    // body.
    Future<HttpResponse<byte[]>> future =
        httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      response = future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      urlIndex.compareAndSet(index, index + 1);
      throw new IOException(
          "coordinator "
              + url
              + " did not answer: "
              + Objects.requireNonNullElse(exception.getCause(), exception),
          exception);
    } finally {
      future.cancel(true);
    }
    int status = response.statusCode();
    if (status == 200) {
      refusingUrls.remove(url);
      return response.body();
    }
    urlIndex.compareAndSet(index, index + 1);
    String message =
        "coordinator "
            + url
            + " answered "
            + status
            + ": "
            + new String(response.body(), StandardCharsets.UTF_8);
    // During an upgrade or a change of token, another coordinator may accept the request.
    boolean refused = status == 401 || status == 409;
    if (refused) {
      refusingUrls.add(url);
    }
    if (refused ? refusingUrls.size() == urls.size() : (status / 100 == 4 && status != 408)) {
      throw new IllegalArgumentException(message);
    }
    throw new IOException(message);
  }
}
