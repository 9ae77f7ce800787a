package io.crashpoint.fleet.coordinator;

import com.sun.management.UnixOperatingSystemMXBean;
import io.crashpoint.fleet.coordinator.AccessControl.Permission;
import io.crashpoint.fleet.page.PageRoutes;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.CoordinatorRotation;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.Scheduler;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.database.NotDurableException;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.util.JavalinBindException;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** The HTTP server: routes, authentication, health and metrics. */
public final class Coordinator implements AutoCloseable {
  /** Answers 200 if the request's token is valid. */
  public static final String TOKEN_CHECK_PATH = "/v1/token";

  private static final double DEGRADED_DELAY_SECONDS = 1;
  private static final int ACCEPT_QUEUE_SIZE = 4_096;
  private static final int RESERVED_FILE_COUNT = 1_024;
  private static final int MAX_PENDING_KIB = 256 << 10;

  /** A download holds a thread, and heartbeats must pass while all workers download a jar. */
  private static final int MAX_THREAD_COUNT = 2_048;

  private final CoordinatorSettings settings;
  private final String checkerId;
  private final Ledger ledger;
  private final AccessControl access;
  private final Replication replication;
  private final Scheduler scheduler;
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Dispatcher dispatcher;
  private final CycleWatchdog watchdog;
  private final List<BackgroundLoop> maintenanceLoops;
  private final WorkRoutes work;
  private final Javalin server;

  /**
   * Starts to serve {@code ledger}, which the caller closes. Deletes campaigns {@code retention}
   * after they are reported.
   */
  public Coordinator(
      CoordinatorSettings settings, Ledger ledger, String checkerId, Duration retention) {
    this(settings, ledger, Replication.NONE, checkerId, retention);
  }

  public Coordinator(
      CoordinatorSettings settings,
      Ledger ledger,
      Replication replication,
      String checkerId,
      Duration retention) {
    this(settings, ledger, replication, checkerId, retention, MAX_PENDING_KIB);
  }

  Coordinator(
      CoordinatorSettings settings,
      Ledger ledger,
      Replication replication,
      String checkerId,
      Duration retention,
      int maxPendingKib) {
    this.settings = settings;
    this.ledger = ledger;
    this.checkerId = checkerId;
    access = new AccessControl(settings, ledger.teams());
    new JvmMemoryMetrics().bindTo(metrics);
    new ProcessorMetrics().bindTo(metrics);
    this.replication = replication;
    scheduler = new Scheduler(ledger.database(), checkerId);
    dispatcher = new Dispatcher(scheduler, replication);
    if (replication != Replication.NONE) {
      metrics.gauge(
          "crashpoint.replica.leader", replication, own -> own.runsTransactions() ? 1 : 0);
    }
    watchdog =
        new CycleWatchdog(() -> dispatcher.getEndedCycleCount() + replication.getCycleProgress());
    maintenanceLoops =
        List.of(
            new BackgroundLoop("watchdog", 1_000, watchdog::checkCycle),
            new BackgroundLoop(
                "stalled-transactions", 1_000, ledger.database()::abortStalledTransactions),
            new BackgroundLoop("schema", 5_000, this::migrateReplacedLedger),
            new BackgroundLoop("retention", 60_000, () -> pruneCampaigns(retention)));
    work = new WorkRoutes(ledger, dispatcher, metrics, maxPendingKib);
    try {
      server = Javalin.create(config -> configureServer(config, maxPendingKib)).start();
    } catch (JavalinBindException exception) {
      stopThreads();
      throw new IllegalArgumentException(
          "cannot listen on "
              + settings.host()
              + ":"
              + settings.port()
              + ": "
              + exception.getCause(),
          exception);
    }
  }

  public URI getUrl() {
    String host = settings.host().contains(":") ? "[" + settings.host() + "]" : settings.host();
    return URI.create(
        (settings.tls() == null ? "http://" : "https://") + host + ":" + server.port());
  }

  /** Returns a description of the first cycle that does not end. The process must then exit. */
  public String waitUntilCycleHangs() throws InterruptedException {
    watchdog.waitUntilCycleHangs();
    return Arrays.stream(dispatcher.getStackTrace())
        .map(frame -> "\n\tat " + frame)
        .collect(
            Collectors.joining(
                "",
                "a cycle of the scheduler has not ended for "
                    + CycleWatchdog.MAX_CHECK_COUNT
                    + " s",
                ""));
  }

  private void configureServer(JavalinConfig config, int maxPendingKib) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.http.maxRequestSize = CoordinatorClient.MAX_REQUEST_BYTES;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.jetty.threadPool = new QueuedThreadPool(MAX_THREAD_COUNT);
    config.jetty.addConnector(this::createConnector);
    UploadRoutes uploads = new UploadRoutes(ledger.artifacts(), maxPendingKib << 10);
    replication.addRoutes(config, scheduler);
    addReadRoute(config, "/health", this::checkHealth);
    addWorkRoutes(config, uploads);
    addCampaignRoutes(config, uploads);
    addTeamRoutes(config);
    addReadRoute(config, "/v1/backup", Permission.MANAGE, replication::sendBackup);
    PageRoutes pages = new PageRoutes(ledger);
    addReadRoute(config, "/", access.requirePassword(pages::sendCampaignList));
    addReadRoute(config, "/findings", access.requirePassword(pages::sendFindings));
    addReadRoute(config, "/campaigns/{id}", access.requirePassword(pages::sendCampaign));
    addReadRoute(
        config,
        "/campaigns/{id}/report",
        access.requirePassword(context -> pages.sendFile(context, "report.html")));
    addReadRoute(
        config,
        "/campaigns/{id}/<path>",
        access.requirePassword(context -> pages.sendFile(context, context.pathParam("path"))));
    config.routes.exception(
        LedgerException.class,
        (exception, context) -> context.status(503).result(String.valueOf(exception.getMessage())));
    config.routes.exception(
        IllegalArgumentException.class,
        (exception, context) ->
            context
                .status(exception instanceof NotDurableException ? 503 : 400)
                .result(String.valueOf(exception.getMessage())));
  }

  private void addWorkRoutes(JavalinConfig config, UploadRoutes uploads) {
    addReadRoute(config, "/metrics", Permission.WORK, context -> context.result(metrics.scrape()));
    addWriteRoute(
        config, "/v1/work/exchange", Permission.WORK, requireChecker(work::exchangeTasks));
    // A worker of another release may send other requests, and must learn why it is refused.
    addWriteRoute(
        config,
        "/v1/work/{request}",
        Permission.WORK,
        requireChecker(context -> context.status(404)));
    addReadRoute(config, "/v1/work/campaigns/{id}", Permission.WORK, work::sendSpecification);
    addReadRoute(
        config,
        "/v1/work/campaigns/{id}/merges/{task}",
        Permission.WORK,
        requireChecker(work::sendMergeInput));
    addWriteRoute(
        config,
        "/v1/work/campaigns/{id}/artifacts",
        Permission.WORK,
        uploads::saveCampaignArtifact);
    addWriteRoute(config, "/v1/work/artifacts/join", Permission.WORK, uploads::joinParts);
    addReadRoute(config, "/v1/work/artifacts/{hash}", Permission.WORK, work::sendArtifact);
  }

  private void addCampaignRoutes(JavalinConfig config, UploadRoutes uploads) {
    CampaignRoutes campaigns = new CampaignRoutes(ledger, dispatcher, checkerId);
    addWriteRoute(config, "/v1/artifacts", Permission.SUBMIT, uploads::saveArtifact);
    addWriteRoute(config, "/v1/artifacts/join", Permission.SUBMIT, uploads::joinParts);
    addWriteRoute(config, "/v1/artifacts/{hash}/renew", Permission.SUBMIT, uploads::renewArtifact);
    addWriteRoute(
        config,
        "/v1/artifact-pages",
        Permission.READ,
        uploads.limitMemory(campaigns::sendArtifactPage));
    addReadRoute(config, "/v1/artifacts/{hash}", Permission.READ, work::sendArtifact);
    addWriteRoute(
        config,
        "/v1/campaigns",
        Permission.SUBMIT,
        requireChecker(uploads.limitMemory(campaigns::submitCampaign)));
    addReadRoute(
        config, "/v1/campaigns", Permission.READ, refuseOtherChecker(campaigns::listCampaigns));
    String path = "/v1/campaigns/{id}";
    addReadRoute(config, path, Permission.READ, refuseOtherChecker(campaigns::sendStatus));
    addReadRoute(config, path + "/tasks/{task}", Permission.READ, campaigns::sendTask);
    addReadRoute(
        config, path + "/attachments-after/{task}", Permission.READ, campaigns::listAttachments);
    addReadRoute(
        config, path + "/attachment-checksum", Permission.READ, campaigns::sumAttachmentChecksums);
    addReadRoute(config, path + "/digests-after/{task}", Permission.READ, campaigns::listDigests);
    addWriteRoute(config, path + "/cancel", Permission.SUBMIT, campaigns::cancelCampaign);
    addWriteRoute(config, path + "/report", Permission.READ, campaigns::markReported);
    addWriteRoute(config, path + "/delete", Permission.MANAGE, campaigns::deleteCampaign);
  }

  private void addTeamRoutes(JavalinConfig config) {
    TeamRoutes teams = new TeamRoutes(ledger.teams());
    addReadRoute(config, TOKEN_CHECK_PATH, Permission.MONITOR, context -> context.result("ok\n"));
    addReadRoute(config, "/metrics/teams", Permission.MONITOR, teams::sendMetrics);
    addReadRoute(config, "/v1/tokens", Permission.MANAGE, refuseOtherChecker(teams::listTokens));
    addWriteRoute(config, "/v1/tokens", Permission.MANAGE, requireChecker(teams::createToken));
    // No build is required, so that a token can be revoked during an upgrade.
    addWriteRoute(config, "/v1/tokens/revoke", Permission.MANAGE, teams::revokeToken);
    addWriteRoute(
        config, "/v1/teams/limits", Permission.MANAGE, requireChecker(teams::changeLimits));
  }

  private void addWriteRoute(
      JavalinConfig config, String path, Permission permission, Handler handler) {
    config.routes.post(path, access.requirePermission(permission, handler));
  }

  private void addReadRoute(
      JavalinConfig config, String path, Permission permission, Handler handler) {
    addReadRoute(config, path, access.requirePermission(permission, handler));
  }

  /** Without a HEAD route, Javalin answers 200 and calls no handler. */
  private static void addReadRoute(JavalinConfig config, String path, Handler handler) {
    config.routes.get(path, handler);
    config.routes.head(path, handler);
  }

  private ServerConnector createConnector(Server jetty, HttpConfiguration httpConfiguration) {
    // The cache would take 100 kB for the connection of each worker.
    httpConfiguration.setHeaderCacheSize(0);
    ServerConnector connector =
        new ServerConnector(jetty, new HttpConnectionFactory(httpConfiguration));
    if (settings.tls() != null) {
      SslContextFactory.Server tls = new SslContextFactory.Server();
      tls.setSslContext(settings.tls());
      // The client verifies the host name; Jetty's own check needs a key store.
      httpConfiguration.addCustomizer(new SecureRequestCustomizer(false));
      connector.addFirstConnectionFactory(new HandshakeLimiter(tls));
    }
    connector.setHost(settings.host());
    connector.setPort(settings.port());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      // The rest is for the ledger, which stops the coordinator if it cannot open a file.
      long maxCount = Math.min(Integer.MAX_VALUE, system.getMaxFileDescriptorCount());
      connector.addBean(
          new NetworkConnectionLimit(
              (int) (maxCount - Math.min(maxCount / 2, RESERVED_FILE_COUNT)), connector));
    }
    return connector;
  }

  /**
   * Needs no token, so it names no detail of the database. A slow coordinator answers 200, since a
   * load balancer would otherwise remove all of them at once.
   */
  private void checkHealth(Context context) {
    double delaySeconds = dispatcher.getDelaySeconds();
    if (!dispatcher.isCommitting()) {
      context.status(503).result("the ledger is unavailable\n");
    } else if (!replication.isReady()) {
      context.status(503).result("this replica is catching up\n");
    } else if (delaySeconds > DEGRADED_DELAY_SECONDS) {
      context.result(
          String.format(
              Locale.ROOT, "degraded: workers wait %.1f s for an answer\n", delaySeconds));
    } else {
      context.result(CoordinatorRotation.HEALTHY_BODY);
    }
  }

  /**
   * Cycles fail on a store whose disk was replaced by an empty one, or by one of an older schema.
   */
  private void migrateReplacedLedger() {
    // A replica's tables are never replaced, and this would only add to a queue of slow commits.
    if (replication == Replication.NONE && !dispatcher.isCommitting()) {
      ledger.migrateSchema();
    }
  }

  private void pruneCampaigns(Duration retention) {
    if (replication.runsTransactions()) {
      ledger.campaigns().pruneCampaigns(retention);
    }
  }

  /** Another build may be unable to decode the response. A probe, such as curl, names no build. */
  private Handler refuseOtherChecker(Handler handler) {
    return context ->
        (context.header(CoordinatorClient.CHECKER_HEADER) == null
                ? handler
                : requireChecker(handler))
            .handle(context);
  }

  private Handler requireChecker(Handler handler) {
    return context -> {
      checkBuild(context, checkerId);
      handler.handle(context);
    };
  }

  /** Refuses a request that does not come from the Crashpoint build {@code checkerId}. */
  public static void checkBuild(Context context, String checkerId) {
    if (!checkerId.equals(context.header(CoordinatorClient.CHECKER_HEADER))) {
      throw new ConflictResponse(
          "the coordinator runs Crashpoint build "
              + checkerId
              + ", but the request comes from build "
              + context.header(CoordinatorClient.CHECKER_HEADER)
              + "; use one build everywhere");
    }
  }

  @Override
  public void close() {
    server.stop();
    stopThreads();
  }

  private void stopThreads() {
    maintenanceLoops.forEach(BackgroundLoop::close);
    dispatcher.close();
    work.close();
  }
}
