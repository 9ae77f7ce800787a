package io.crashpoint.fleet.replica;

import io.crashpoint.fleet.coordinator.Coordinator;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.Scheduler;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.replica.ReplicatedDatabase;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.util.function.Function;

/** The requests of other coordinators. */
final class PeerRoutes {
  static final String PATH_PREFIX = "/v1/peer/";

  private final ReplicatedDatabase database;
  private final AccessToken token;
  private final PeerContacts contacts;
  private final ForwardedCycles forwardedCycles = new ForwardedCycles();

  PeerRoutes(ReplicatedDatabase database, AccessToken token, PeerContacts contacts) {
    this.contacts = contacts;
    this.database = database;
    this.token = token;
  }

  /** {@code scheduler} runs the cycles of coordinators of the build {@code checkerId}. */
  void addRoutes(
      JavalinConfig config,
      String checkerId,
      Function<Scheduler.Batch, Scheduler.Cycle> scheduler) {
    String filePath = PATH_PREFIX + "files/{hash}";
    config.routes.put(filePath, requireToken(this::receiveFile));
    config.routes.get(filePath, requireToken(this::sendFile));
    config.routes.head(filePath, requireToken(this::checkFile));
    config.routes.get(
        PATH_PREFIX + "version",
        requireToken(context -> context.result(Codec.encodeValue(database.admitMember()))));
    config.routes.post(
        PATH_PREFIX + "cycles",
        requireToken(
            context -> {
              Coordinator.checkBuild(context, checkerId);
              int memberId =
                  context
                      .queryParamAsClass("member", Integer.class)
                      .check(
                          database.getMembership().listPeerIds()::contains, "must be a peer's id")
                      .get();
              contacts.startRequest(memberId);
              try {
                // A batch may exceed the limit of one request, which bodyAsBytes enforces.
                byte[] batch = context.req().getInputStream().readAllBytes();
                context.result(
                    Codec.encodeValue(
                        forwardedCycles.runCycle(
                            memberId,
                            () ->
                                scheduler.apply(Codec.decodeValue(batch, Scheduler.Batch.class)))));
              } finally {
                contacts.endRequest(memberId);
              }
            }));
  }

  private Handler requireToken(Handler handler) {
    return context -> {
      if (!token.matchesHeader(context.header("Authorization"))) {
        throw new UnauthorizedResponse(
            "this request needs the " + ReplicaConfig.PEER_TOKEN_FILE + " of this cluster");
      }
      handler.handle(context);
    };
  }

  private void receiveFile(Context context) {
    try {
      database
          .getFileReplicator()
          .receiveFile(
              context.pathParam("hash"),
              context.req().getInputStream(),
              context.queryParamAsClass("retained-version", Long.class).get());
    } catch (IOException exception) {
      throw new LedgerException("file", exception);
    }
  }

  private void checkFile(Context context) {
    if (!database.getFileReplicator().getFiles().hasFile(context.pathParam("hash"))) {
      throw new NotFoundResponse();
    }
  }

  private void sendFile(Context context) {
    context.result(
        database.findLocalValue(context.pathParam("hash")).orElseThrow(NotFoundResponse::new));
  }
}
