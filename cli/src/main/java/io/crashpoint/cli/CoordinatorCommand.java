package io.crashpoint.cli;

import io.crashpoint.fleet.coordinator.Coordinator;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.launcher.ProcessSupervisor;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.task.CheckerId;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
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
          "Holds the tokens, and optionally tls.crt, tls.key and database.url (default: ${DEFAULT-VALUE}).")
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
      defaultValue = "7420",
      description = "The port to listen on (default: ${DEFAULT-VALUE}).")
  private String port;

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
    CoordinatorSettings settings =
        CoordinatorSettings.readDirectory(
            directory,
            host,
            Main.parseOption("--port", port, ValueType.createInteger(0, 65_535)).intValue());
    try (Ledger ledger = openLedger(chooseDatabaseUrl());
        Coordinator coordinator =
            new Coordinator(settings, ledger, CheckerId.computeId(), retentionPeriod)) {
      // An exit inside a SQLite transaction would leave a file that is invalid without its journal.
      Runtime.getRuntime().addShutdownHook(new Thread(ledger::close));
      System.out.println(
          "listening on " + coordinator.getUrl() + "; the tokens are in " + directory);
      System.err.println("error: " + coordinator.waitUntilCycleHangs());
      // Closing the ledger would wait for that cycle.
      Runtime.getRuntime().halt(ExitStatus.UNDECIDED);
    }
    return ExitStatus.UNDECIDED;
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
        ? Files.readString(urlFile)
            .replace("\uFEFF", "")
            .strip()
            .replace(
                "@DIRECTORY@",
                URLEncoder.encode(directory.toAbsolutePath().toString(), StandardCharsets.UTF_8))
        : Ledger.createSqliteUrl(directory);
  }
}
