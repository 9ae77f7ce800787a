package io.crashpoint.fleet.replica;

import io.crashpoint.fleet.coordinator.Coordinator;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.HttpTransfer;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.replica.Leadership;
import io.crashpoint.ledger.replica.ReplicatedDatabase;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.ServiceUnavailableResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Lets a follower answer every request that needs the ledger, by sending it to the leader. A
 * redirect would fail behind a load balancer, and a browser would ask for the token again.
 */
final class LeaderProxy implements Handler {
  private static final String FORWARDED_HEADER = "Crashpoint-Forwarded";
  private static final String ARTIFACT_PATH =
      CoordinatorClient.API_PATH + CoordinatorClient.ARTIFACT_PATH;
  private static final Set<String> LOCAL_PATHS =
      Set.of("/health", "/metrics", CoordinatorClient.API_PATH + CoordinatorClient.EXCHANGE_PATH);
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("connection", "content-length", "date", "transfer-encoding");
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** The status with which Jetty closes the connection, so that a client sees a truncated body. */
  private static final int ABORT_STATUS = -1;

  private static final int MAX_READ_COUNT = 64;
  private static final long QUEUE_TIMEOUT_SECONDS = 2;

  private final ReplicatedDatabase database;
  private final PeerClient peers;
  private final CoordinatorSettings settings;
  private final Semaphore readPermits = new Semaphore(MAX_READ_COUNT, true);
  private final Semaphore bodyBytePermits =
      new Semaphore(2 * CoordinatorClient.MAX_REQUEST_BYTES, true);

  LeaderProxy(ReplicatedDatabase database, PeerClient peers, CoordinatorSettings settings) {
    this.database = database;
    this.peers = peers;
    this.settings = settings;
  }

  @Override
  public void handle(Context context) throws IOException, InterruptedException {
    Leadership leadership = database.getLeadership();
    if (leadership.leaderId() < 0
        || leadership.leaderId() == database.getMembership().memberId()
        || isLocal(context)) {
      return;
    }
    try {
      if (!context.method().equals(HandlerType.POST)
          || !hasTeamToken(context)
          || verifyTeamToken(context, leadership)) {
        try (StreamedBody body = new StreamedBody()) {
          copyResponse(forwardRequest(context, leadership, body), body, context, leadership);
        }
      }
    } catch (IOException exception) {
      if (!context.res().isCommitted()) {
        context.res().reset();
        throw new LedgerException("leader", exception);
      }
      context.res().sendError(ABORT_STATUS);
    }
    context.skipRemainingHandlers();
  }

  private static boolean hasTeamToken(Context context) {
    return AccessToken.findTeamToken(context.header("Authorization")) != null;
  }

  /** Asks the leader before the body is buffered, and answers with its refusal if there is one. */
  private boolean verifyTeamToken(Context context, Leadership leadership)
      throws IOException, InterruptedException {
    try (StreamedBody body = new StreamedBody()) {
      HttpResponse<?> response =
          peers.forwardRequest(
              leadership, createRequest(context), Coordinator.TOKEN_CHECK_PATH, IDLE_TIMEOUT, body);
      if (response.statusCode() == 200) {
        body.transferTo(OutputStream.nullOutputStream(), IDLE_TIMEOUT, leadership.end());
      } else {
        copyResponse(response, body, context, leadership);
      }
      return response.statusCode() == 200;
    }
  }

  private static HttpRequest.Builder createRequest(Context context) {
    HttpRequest.Builder request = HttpRequest.newBuilder().header(FORWARDED_HEADER, "true");
    for (String name : List.of("Authorization", CoordinatorClient.CHECKER_HEADER)) {
      String value = context.header(name);
      if (value != null) {
        request.header(name, value);
      }
    }
    return request;
  }

  /** This coordinator itself refuses a body without a token, or one that is too large. */
  private boolean isLocal(Context context) {
    String path = context.path();
    if (LOCAL_PATHS.contains(path)
        || path.startsWith(PeerRoutes.PATH_PREFIX)
        || context.header(FORWARDED_HEADER) != null) {
      return true;
    }
    if (context.method().equals(HandlerType.POST)) {
      return !(settings.acceptsToken(context.header("Authorization")) || hasTeamToken(context))
          || context.req().getContentLengthLong() > CoordinatorClient.MAX_REQUEST_BYTES;
    }
    return path.startsWith(ARTIFACT_PATH)
        && database.getFileReplicator().getFiles().hasFile(path.substring(ARTIFACT_PATH.length()));
  }

  /** Returns with the response's head, and then holds no permit: a slow client delays no other. */
  private HttpResponse<?> forwardRequest(
      Context context, Leadership leadership, StreamedBody responseBody)
      throws IOException, InterruptedException {
    boolean hasBody = context.method().equals(HandlerType.POST);
    Semaphore permits = hasBody ? bodyBytePermits : readPermits;
    long length = context.req().getContentLengthLong();
    int permitCount =
        !hasBody ? 1 : length < 0 ? CoordinatorClient.MAX_REQUEST_BYTES : (int) length;
    if (!permits.tryAcquire(permitCount, QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new ServiceUnavailableResponse("too many requests wait for the leader");
    }
    try {
      byte[] body = hasBody ? context.bodyAsBytes() : new byte[0];
      String query = context.queryString();
      return peers.forwardRequest(
          leadership,
          createRequest(context)
              .method(context.req().getMethod(), HttpTransfer.createPublisher(body, () -> {})),
          // A browser leaves some characters in a query that java.net.URI refuses.
          Pattern.compile("[\"<>\\\\^`{|} \\[\\]]")
              .matcher(context.path() + (query == null ? "" : "?" + query))
              .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0))),
          context.path().equals(CoordinatorClient.API_PATH + CoordinatorClient.BACKUP_PATH)
              ? CoordinatorClient.BACKUP_TIMEOUT
              : IDLE_TIMEOUT,
          responseBody);
    } finally {
      permits.release(permitCount);
    }
  }

  private static void copyResponse(
      HttpResponse<?> response, StreamedBody body, Context context, Leadership leadership)
      throws IOException, InterruptedException {
    context.status(response.statusCode());
    response
        .headers()
        .map()
        .forEach(
            (name, values) -> {
              if (!CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
                context.header(name, String.join(", ", values));
              }
            });
    body.transferTo(context.res().getOutputStream(), IDLE_TIMEOUT, leadership.end());
  }
}
