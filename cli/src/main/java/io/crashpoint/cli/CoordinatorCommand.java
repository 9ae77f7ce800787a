package io.crashpoint.cli;

import io.crashpoint.fleet.coordinator.Coordinator;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.coordinator.Replication;
import io.crashpoint.fleet.replica.Replica;
import io.crashpoint.fleet.replica.ReplicaConfig;
import io.crashpoint.launcher.ProcessSupervisor;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.database.SqliteFiles;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.task.CheckerId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Serves a ledger to workers and clients. */
@Command(
    name = "coordinator",
    description = "Leases a fleet's tasks to workers, and stores their results.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class CoordinatorCommand implements Callable<Integer> {
  private static final Duration LEDGER_OPEN_TIMEOUT = Duration.ofSeconds(40);

  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = "crashpoint-coordinator",
      description =
          "Holds the tokens, and optionally tls.crt, tls.key, and replicas.json or database.url (default: ${DEFAULT-VALUE}).")
  private Path directory;

  @Option(
      names = "--database",
      paramLabel = "URL",
      description =
          "A jdbc:postgresql: or jdbc:sqlite: URL (default: DIR/database.url, or else DIR/ledger.db).")
  private @Nullable String databaseUrl;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      defaultValue = "127.0.0.1",
      description =
          "The address to listen on; any but loopback needs TLS (default: ${DEFAULT-VALUE}).")
  private String host;

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The port to listen on (default: the replica's, or else 7420).")
  private @Nullable String port;

  @Option(
      names = "--replica",
      paramLabel = "N",
      description = "This coordinator's index in DIR/replicas.json, from 0.")
  private @Nullable String replicaIndex;

  @Option(
      names = "--state",
      paramLabel = "DIR",
      description = "The replica's own directory. An empty one counts as a lost disk.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      defaultValue = "168h",
      description =
          "Deletes a campaign this long after it was reported or cancelled (default: ${DEFAULT-VALUE}).")
  private String retention;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ProcessSupervisor.exitWithSupervisor();
    Duration retentionPeriod = CoordinatorOptions.parseDuration("--retention", retention);
    ReplicaConfig config = ReplicaConfig.findConfig(directory);
    if (config == null) {
      if (replicaIndex != null || stateDirectory != null) {
        throw new IllegalArgumentException(
            "--replica and --state need "
                + directory.resolve(ReplicaConfig.FILE_NAME)
                + ", which `crashpoint fleet init` writes");
      }
      CoordinatorSettings settings = readSettings(7420);
      String url = chooseDatabaseUrl();
      SqliteFiles.checkWriteAheadLog(url);
      try (var unusedLock = SqliteFiles.lockLedger(url);
          Ledger ledger = openLedger(url)) {
        // An exit inside a SQLite transaction would leave a file that is invalid without its
        // journal.
        Runtime.getRuntime().addShutdownHook(new Thread(ledger::close));
        serveLedger(settings, ledger, Replication.NONE, retentionPeriod);
      }
    } else {
      serveReplica(config, retentionPeriod);
    }
    return ExitStatus.UNDECIDED;
  }

  /** A replica has no shutdown path, so every start is a recovery. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback ends the process.
  private void serveReplica(ReplicaConfig config, Duration retentionPeriod)
      throws IOException, InterruptedException {
    if (replicaIndex == null || stateDirectory == null || databaseUrl != null) {
      throw new IllegalArgumentException(
          directory.resolve(ReplicaConfig.FILE_NAME)
              + " describes a replicated ledger, which needs --replica and --state, and no --database");
    }
    int memberId =
        Main.parseOption(
                "--replica", replicaIndex, ValueType.createInteger(0, config.replicas().size() - 1))
            .intValue();
    CoordinatorSettings settings = readSettings(config.replicas().get(memberId).port());
    Replica replica =
        new Replica(config, memberId, directory, stateDirectory, settings, CheckerId.computeId());
    replica
        .getFailure()
        .thenAccept(
            cause -> {
              System.err.println("error: the replica in " + stateDirectory + " stopped");
              cause.printStackTrace();
              Runtime.getRuntime().halt(ExitStatus.UNDECIDED);
            });
    serveLedger(settings, replica.getLedger(), replica, retentionPeriod);
  }

  private CoordinatorSettings readSettings(int defaultPort) throws IOException {
    return CoordinatorSettings.readDirectory(
        directory,
        host,
        port == null
            ? defaultPort
            : Main.parseOption("--port", port, ValueType.createInteger(0, 65_535)).intValue());
  }

  private void serveLedger(
      CoordinatorSettings settings,
      Ledger ledger,
      Replication replication,
      Duration retentionPeriod)
      throws InterruptedException {
    try (Coordinator coordinator =
        new Coordinator(settings, ledger, replication, CheckerId.computeId(), retentionPeriod)) {
      System.out.println(
          "listening on " + coordinator.getUrl() + "; the tokens are in " + directory);
      System.err.println("error: " + coordinator.waitUntilCycleHangs());
      // Closing the ledger would wait for that cycle.
      Runtime.getRuntime().halt(ExitStatus.UNDECIDED);
    }
  }

  /** A coordinator may start during a failover, or too slowly for its first connection. */
  private static Ledger openLedger(String url) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return Ledger.openUrl(url);
      } catch (LedgerException exception) {
        if (System.nanoTime() - startNanos > LEDGER_OPEN_TIMEOUT.toNanos()) {
          throw exception;
        }
        System.err.println("retrying: " + exception.getMessage());
        Thread.sleep(1_000);
      }
    }
  }

  private String chooseDatabaseUrl() throws IOException {
    Path urlFile = directory.resolve("database.url");
    if (databaseUrl != null) {
      return databaseUrl;
    }
    return Files.exists(urlFile)
        ? CoordinatorSettings.readDatabaseUrl(urlFile)
        : Ledger.createSqliteUrl(directory);
  }
}
