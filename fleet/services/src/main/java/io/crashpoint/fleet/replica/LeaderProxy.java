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
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
      Set.of(
          "/health",
          "/metrics",
          CoordinatorClient.API_PATH + CoordinatorClient.EXCHANGE_PATH,
          CoordinatorClient.API_PATH + CoordinatorClient.BACKUP_PATH);
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("connection", "content-length", "date", "transfer-encoding");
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
  public void handle(Context context) throws InterruptedException {
    Leadership leadership = database.getLeadership();
    if (leadership.leaderId() < 0
        || leadership.leaderId() == database.getMembership().memberId()
        || isLocal(context)) {
      return;
    }
    boolean hasBody = context.method().equals(HandlerType.POST);
    if (hasBody && hasTeamToken(context) && !verifyTeamToken(context, leadership)) {
      context.skipRemainingHandlers();
      return;
    }
    Semaphore permits = hasBody ? bodyBytePermits : readPermits;
    long length = context.req().getContentLengthLong();
    int permitCount =
        !hasBody ? 1 : length < 0 ? CoordinatorClient.MAX_REQUEST_BYTES : (int) length;
    if (!permits.tryAcquire(permitCount, QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new ServiceUnavailableResponse("too many requests wait for the leader");
    }
    try {
      forwardRequest(context, leadership, hasBody ? context.bodyAsBytes() : new byte[0]);
      context.skipRemainingHandlers();
    } catch (IOException exception) {
      throw new LedgerException("leader", exception);
    } finally {
      permits.release(permitCount);
    }
  }

  private static boolean hasTeamToken(Context context) {
    return AccessToken.findTeamToken(context.header("Authorization")) != null;
  }

  /** Asks the leader before the body is buffered, and answers with its refusal if there is one. */
  private boolean verifyTeamToken(Context context, Leadership leadership)
      throws InterruptedException {
    try {
      HttpResponse<byte[]> response =
          peers.forwardRequest(leadership, createRequest(context), Coordinator.TOKEN_CHECK_PATH);
      if (response.statusCode() != 200) {
        context.status(response.statusCode()).result(response.body());
      }
      return response.statusCode() == 200;
    } catch (IOException exception) {
      throw new LedgerException("leader", exception);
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

  private void forwardRequest(Context context, Leadership leadership, byte[] body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        createRequest(context)
            .method(context.req().getMethod(), HttpTransfer.createPublisher(body, () -> {}));
    String query = context.queryString();
    HttpResponse<byte[]> response =
        peers.forwardRequest(
            leadership,
            request,
            // A browser leaves some characters in a query that java.net.URI refuses.
            Pattern.compile("[\"<>\\\\^`{|} \\[\\]]")
                .matcher(context.path() + (query == null ? "" : "?" + query))
                .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0))));
    context.status(response.statusCode()).result(response.body());
    response
        .headers()
        .map()
        .forEach(
            (name, values) -> {
              if (!CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
                context.header(name, String.join(", ", values));
              }
            });
  }
}
