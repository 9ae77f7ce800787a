package io.crashpoint.fleet.protocol;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.CampaignTable;
import io.crashpoint.ledger.TaskTable;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.Attachment;
import io.crashpoint.task.StoredTask;
import io.crashpoint.task.Submission;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to one coordinator, and moves to the next after a failure. Every request is
 * idempotent, so the caller may repeat one that throws {@link IOException}.
 */
public final class CoordinatorClient {
  /** The header in which every request names its sender's build of Crashpoint. */
  public static final String CHECKER_HEADER = "Crashpoint-Checker";

  /** A request that can be repeated. */
  public interface Request<T> {
    T sendRequest() throws IOException, InterruptedException;
  }

  /** Says that an exchange awaits its commit. Repeating the request collects the answer. */
  public static final int PENDING_STATUS = 202;

  public static final int MAX_REQUEST_BYTES = 64 << 20;

  // Each bounds the time in which a request and its response make no progress.
  /** A worker is idle for this long if its coordinator pauses. */
  public static final Duration WORK_TIMEOUT = Duration.ofMillis(3_200);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(60);

  /** The leader writes a snapshot of the whole ledger before it sends the first byte. */
  public static final Duration BACKUP_TIMEOUT = Duration.ofMinutes(10);

  private static final int MIN_UPLINK_BYTES_PER_SECOND = 1_000;
  private static final int MIN_TIMEOUT_EXTENSION_SECONDS = 10;

  /** Bounds the wait for a coordinator that keeps answering {@link #PENDING_STATUS}. */
  private static final Duration PENDING_TIMEOUT = Duration.ofMinutes(2);

  /** The paths below are relative to this one. */
  public static final String API_PATH = "/v1/";

  public static final String EXCHANGE_PATH = "work/exchange";
  public static final String ARTIFACT_PATH = "work/artifacts/";
  public static final String BACKUP_PATH = "backup";

  private final CoordinatorRotation rotation;
  private final AccessToken token;
  private final String checkerId;
  private final HttpClient httpClient;
  private final Set<URI> refusingUrls;

  /** The timeouts since the last answer. */
  private final Map<String, Integer> timeoutCountsByPath = new ConcurrentHashMap<>();

  /**
   * Creates a client that tries {@code urls} in the order of a {@link CoordinatorRotation}.
   *
   * @param certificateFile the certificates to trust; null for the JDK's
   */
  public CoordinatorClient(
      List<URI> urls, AccessToken token, @Nullable Path certificateFile, String checkerId) {
    urls.forEach(CoordinatorClient::checkUrl);
    rotation = new CoordinatorRotation(urls);
    this.token = token;
    this.checkerId = checkerId;
    httpClient = createHttpClient(certificateFile);
    refusingUrls = ConcurrentHashMap.newKeySet();
  }

  /** Trusts {@code certificateFile}, or the JDK's certificates if that is null. */
  public static HttpClient createHttpClient(@Nullable Path certificateFile) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(HttpTransfer.LINGER_TIMEOUT);
    return (certificateFile == null
            ? builder
            : builder.sslContext(Tls.createClientContext(certificateFile)))
        .build();
  }

  /** Refuses an address to which a token would travel without TLS. */
  public static void checkUrl(URI url) {
    if (url.getHost() == null
        || !("https".equalsIgnoreCase(url.getScheme())
            || ("http".equalsIgnoreCase(url.getScheme()) && Tls.isLoopback(url.getHost())))) {
      throw new IllegalArgumentException(
          "--coordinator " + url + ": expected https://HOST:PORT, or http:// with a loopback host");
    }
  }

  /**
   * Repeats {@code request} until it succeeds. Throws its last failure once {@code timeout} has
   * passed, and it has had an attempt for each coordinator.
   */
  public <T> T retryRequest(Duration timeout, Request<T> request)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return request.sendRequest();
      } catch (IOException exception) {
        if (attemptCount >= rotation.countUrls()
            && System.nanoTime() - startNanos > timeout.toNanos()) {
          throw exception;
        }
        Thread.sleep(ThreadLocalRandom.current().nextInt(100, 500));
      }
    }
  }

  /** Sends {@link CoordinatorRotation#takeDueProbes} in the background; call it regularly. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed probe changes nothing.
  public void probeCoordinators() {
    for (URI url : rotation.takeDueProbes()) {
      httpClient
          .sendAsync(
              HttpRequest.newBuilder(appendPath(url, "health"))
                  .timeout(CoordinatorRotation.PROBE_INTERVAL)
                  .build(),
              HttpResponse.BodyHandlers.ofString())
          .thenAccept(response -> rotation.recordProbe(url, response.body()));
    }
  }

  public String getCheckerId() {
    return checkerId;
  }

  /** Returns the address of a campaign's page on the coordinator that is in use. */
  public URI locatePage(String campaignId) {
    return appendPath(rotation.getCurrentUrl(), formatCampaignPath(campaignId));
  }

  /** Keeps the path of {@code url}, under which a proxy may serve the coordinator. */
  private static URI appendPath(URI url, String path) {
    return url.resolve(url.getRawPath().replaceFirst("/*$", "/") + path);
  }

  /**
   * Returns the scheduler's answer, once it is durable. A large request gets a second more for each
   * MiB.
   */
  public Exchange.Response exchangeTasks(Exchange.Request request)
      throws IOException, InterruptedException {
    byte[] body = Codec.encodeValue(request);
    Exchange.Response response =
        Codec.decodeValue(
            sendRequest("POST", EXCHANGE_PATH, body, WORK_TIMEOUT.plusSeconds(body.length >> 20)),
            Exchange.Response.class);
    if (response.ignored()) {
      // A load balancer may send the repetition after PENDING_STATUS to another coordinator.
      throw new IOException(
          "the ledger ignored the request with sequence "
              + request.sequence()
              + ", since it had recorded that request or a later one; its response is lost");
    }
    return response;
  }

  public byte[] fetchSpecification(String campaignId) throws IOException, InterruptedException {
    return sendRequest("GET", "work/" + formatCampaignPath(campaignId), new byte[0], WORK_TIMEOUT);
  }

  /** Returns the encoded input of the merge {@code key}. */
  public byte[] fetchMergeInput(TaskKey key) throws IOException, InterruptedException {
    return sendRequest("GET", "work/" + formatTaskPath("merges", key), new byte[0], WORK_TIMEOUT);
  }

  public byte[] fetchArtifact(String hash) throws IOException, InterruptedException {
    ArtifactTable.checkHash(hash);
    // Any replica serves ARTIFACT_PATH, but only the leader can verify a team's token.
    String path = (token.isTeamToken() ? "artifacts/" : ARTIFACT_PATH) + hash;
    return checkContent(hash, sendRequest("GET", path, new byte[0], WORK_TIMEOUT));
  }

  /** Returns the contents of the first of {@code hashes}; at least one. */
  public List<byte[]> fetchArtifactPage(List<String> hashes)
      throws IOException, InterruptedException {
    byte[][] page;
    try {
      page = postValue("artifact-pages", hashes, byte[][].class);
    } catch (NotFoundException unknownOrInParts) {
      return List.of(fetchArtifact(hashes.get(0)));
    }
    for (int index = 0; index < page.length; index++) {
      checkContent(hashes.get(index), page[index]);
    }
    return List.of(page);
  }

  private static byte[] checkContent(String hash, byte[] content) throws IOException {
    if (!ArtifactTable.computeHash(content).equals(hash)) {
      throw new IOException("the content of artifact " + hash + " does not have that hash");
    }
    return content;
  }

  /** Returns the content hash. The ledger keeps the artifact only if a submission names it. */
  public String uploadArtifact(byte[] content) throws IOException, InterruptedException {
    if (content.length > MAX_REQUEST_BYTES) {
      return postValue("artifacts/join", uploadParts(content, this::uploadArtifact), String.class);
    }
    String hash = ArtifactTable.computeHash(content);
    if (renewArtifact(hash)) {
      return hash;
    }
    return Codec.decodeValue(
        sendRequest("POST", "artifacts", content, TRANSFER_TIMEOUT), String.class);
  }

  private interface PartUpload {
    String uploadPart(byte[] part) throws IOException, InterruptedException;
  }

  /** Returns the hashes for {@link ArtifactTable#joinParts}. */
  private static List<String> uploadParts(byte[] content, PartUpload upload)
      throws IOException, InterruptedException {
    List<String> partHashes = new ArrayList<>();
    for (int start = 0; start < content.length; ) {
      int end = start + Math.min(ArtifactTable.PART_BYTES, content.length - start);
      partHashes.add(upload.uploadPart(Arrays.copyOfRange(content, start, end)));
      start = end;
    }
    return partHashes;
  }

  private boolean renewArtifact(String hash) throws IOException, InterruptedException {
    try {
      return Codec.decodeValue(
          sendRequest("POST", "artifacts/" + hash + "/renew", new byte[0], READ_TIMEOUT),
          Boolean.class);
    } catch (NotFoundException earlierRelease) {
      // That coordinator refuses the submission, and says why.
      return false;
    }
  }

  /** Returns the content hash. The ledger keeps the artifact as long as the campaign. */
  public String uploadArtifact(String campaignId, byte[] content)
      throws IOException, InterruptedException {
    if (content.length > MAX_REQUEST_BYTES) {
      return postValue(
          ARTIFACT_PATH + "join",
          uploadParts(content, part -> uploadArtifact(campaignId, part)),
          String.class);
    }
    return Codec.decodeValue(
        sendRequest(
            "POST",
            "work/" + formatCampaignPath(campaignId) + "/artifacts",
            content,
            WORK_TIMEOUT.plusSeconds(content.length >> 20)),
        String.class);
  }

  /**
   * Returns {@code newId}, or the id of an earlier campaign if the submission attaches to it. The
   * client chooses the id, so that a repeated request creates no second campaign.
   */
  public String submitCampaign(String newId, Submission submission)
      throws IOException, InterruptedException {
    return postValue("campaigns?id=" + TaskKey.checkCampaignId(newId), submission, String.class);
  }

  /** Returns all campaigns, oldest first, in the form of {@link CampaignTable#findSummary}. */
  public List<CampaignStatus> listCampaigns() throws IOException, InterruptedException {
    List<CampaignStatus> campaigns = new ArrayList<>();
    CampaignStatus.Position previous = CampaignStatus.Position.START;
    while (true) {
      List<CampaignStatus> page =
          List.of(
              fetchValue(
                  "campaigns?after-millis="
                      + previous.createdAtMillis()
                      + "&after-id="
                      + previous.id(),
                  CampaignStatus[].class));
      campaigns.addAll(page);
      if (page.size() < CampaignTable.PAGE_SIZE) {
        return campaigns;
      }
      previous = page.get(page.size() - 1).getPosition();
    }
  }

  public CampaignStatus fetchStatus(String campaignId) throws IOException, InterruptedException {
    return fetchValue(formatCampaignPath(campaignId), CampaignStatus.class);
  }

  public StoredTask fetchTask(TaskKey key) throws IOException, InterruptedException {
    return fetchValue(formatTaskPath("tasks", key), StoredTask.class);
  }

  /** See {@link TaskTable#listAttachments}. */
  public List<Attachment> listAttachments(TaskKey previous, long endTaskId)
      throws IOException, InterruptedException {
    String path = formatTaskPath("attachments-after", previous) + "?end=" + endTaskId;
    return List.of(fetchValue(path, Attachment[].class));
  }

  public long sumAttachmentChecksums(String campaignId) throws IOException, InterruptedException {
    return fetchValue(formatCampaignPath(campaignId) + "/attachment-checksum", Long.class);
  }

  /** See {@link TaskTable#listDigests}. */
  public List<TaskTable.TaskDigest> listDigests(TaskKey previous)
      throws IOException, InterruptedException {
    return List.of(
        fetchValue(formatTaskPath("digests-after", previous), TaskTable.TaskDigest[].class));
  }

  /** Sends {@code action}, one of cancel, report and delete, and returns {@code campaignId}. */
  public String changeCampaign(String campaignId, String action)
      throws IOException, InterruptedException {
    sendRequest(
        "POST",
        formatCampaignPath(campaignId) + "/" + action,
        new byte[0],
        action.equals("delete") ? TRANSFER_TIMEOUT : READ_TIMEOUT);
    return campaignId;
  }

  /** Replaces the content of {@code file} with a backup of a replicated ledger, and returns it. */
  public Path downloadBackup(Path file) throws IOException, InterruptedException {
    try (OutputStream output = Files.newOutputStream(file)) {
      sendRequest(
          BACKUP_PATH,
          0,
          request -> {
            HttpTransfer.probeServer(httpClient, request.build().uri(), READ_TIMEOUT);
            return HttpTransfer.downloadFile(
                httpClient, request.build(), output, BACKUP_TIMEOUT, TRANSFER_TIMEOUT);
          });
    }
    return file;
  }

  private static String formatCampaignPath(String campaignId) {
    return "campaigns/" + TaskKey.checkCampaignId(campaignId);
  }

  private static String formatTaskPath(String resource, TaskKey key) {
    return formatCampaignPath(key.campaignId()) + "/" + resource + "/" + key.taskId();
  }

  public <T> T postValue(String path, Object value, Class<T> type)
      throws IOException, InterruptedException {
    return Codec.decodeValue(
        sendRequest("POST", path, Codec.encodeValue(value), READ_TIMEOUT), type);
  }

  public <T> T fetchValue(String path, Class<T> type) throws IOException, InterruptedException {
    return Codec.decodeValue(sendRequest("GET", path, new byte[0], READ_TIMEOUT), type);
  }

  /**
   * Returns the timeout after {@code timeoutCount} consecutive ones. One failed coordinator
   * explains only one. Further ones mean a body that moves unseen in the socket's buffer, or an
   * overload, which the TLS handshake of each new attempt would worsen. The extension is at most
   * the time that {@code bodyBytes} take on the slowest uplink, or that an overloaded coordinator
   * takes to read a request.
   */
  public static Duration extendTimeout(
      Duration timeout, int timeoutCount, int urlCount, int bodyBytes) {
    int roundCount = urlCount == 1 ? timeoutCount : Math.max(0, timeoutCount - 1);
    return timeout.plusSeconds(
        Math.min(
            roundCount * timeout.toSeconds(),
            Math.max(MIN_TIMEOUT_EXTENSION_SECONDS, bodyBytes / MIN_UPLINK_BYTES_PER_SECOND)));
  }

  /** Throws {@link IllegalArgumentException} for a request that repeating cannot fix. */
  private byte[] sendRequest(String method, String path, byte[] body, Duration timeout)
      throws IOException, InterruptedException {
    if (body.length > MAX_REQUEST_BYTES) {
      throw new IllegalArgumentException(
          "cannot send "
              + body.length
              + " bytes: the fleet's limit for one request is "
              + MAX_REQUEST_BYTES);
    }
    return sendRequest(
        path,
        body.length,
        request ->
            HttpTransfer.sendRequest(
                httpClient,
                request,
                method,
                body,
                extendTimeout(
                    timeout,
                    timeoutCountsByPath.getOrDefault(path, 0),
                    rotation.countUrls(),
                    body.length)));
  }

  private interface Transfer {
    HttpTransfer.Response runTransfer(HttpRequest.Builder request)
        throws ExecutionException, TimeoutException, InterruptedException;
  }

  private byte[] sendRequest(String path, int bodyBytes, Transfer transfer)
      throws IOException, InterruptedException {
    URI url = rotation.getCurrentUrl();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(appendPath(url, "v1/" + path))
            .header("Authorization", token.formatHeader())
            .header(CHECKER_HEADER, checkerId);
    HttpTransfer.Response response;
    try {
      long startNanos = System.nanoTime();
      do {
        response = transfer.runTransfer(request);
      } while (response.status() == PENDING_STATUS
          && System.nanoTime() - startNanos < PENDING_TIMEOUT.toNanos());
      timeoutCountsByPath.remove(path);
    } catch (ExecutionException | TimeoutException | CancellationException exception) {
      if (exception instanceof TimeoutException) {
        timeoutCountsByPath.merge(path, 1, Integer::sum);
      }
      rotation.recordFailure(url);
      throw new IOException(HttpTransfer.describeFailure(url, exception), exception);
    }
    int status = response.status();
    if (status == 200) {
      refusingUrls.remove(url);
      return response.body();
    }
    rotation.recordFailure(url);
    String message =
        "coordinator "
            + url
            + " answered "
            + status
            + ": "
            + new String(response.body(), StandardCharsets.UTF_8);
    // No coordinator answers an exchange with these, so they come from a proxy or a load balancer.
    if (path.equals(EXCHANGE_PATH) && status == 413) {
      throw new RequestTooLargeException(
          "a proxy refused a request of " + bodyBytes + " bytes: " + message);
    }
    if (path.equals(EXCHANGE_PATH) && (status == 403 || status == 404)) {
      throw new IOException(message);
    }
    if (status == 404) {
      throw new NotFoundException(message);
    }
    // During an upgrade or a change of token, another coordinator may accept the request.
    boolean refused = status == 401 || status == 409;
    if (refused) {
      refusingUrls.add(url);
    }
    if (refused
        ? refusingUrls.size() == rotation.countUrls()
        : (status / 100 == 4 && status != 408 && status != 429)) {
      throw new IllegalArgumentException(message);
    }
    throw new IOException(message);
  }
}
