package io.crashpoint.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.crashpoint.fleet.FleetLauncher;
import io.crashpoint.fleet.client.LedgerAudit;
import io.crashpoint.fleet.client.TeamClient;
import io.crashpoint.fleet.page.CampaignView;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.replica.LedgerBackups;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.task.CampaignOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts a fleet, and administers its campaigns. */
@Command(
    name = "fleet",
    subcommands = {FleetInitCommand.class, RunsCommand.class, TokenCommand.class},
    description = "Starts or prepares a fleet, and manages its campaigns, teams and tokens.")
final class FleetCommand {
  /** Longer than a failover of the store. */
  static final Duration TIMEOUT = Duration.ofSeconds(45);

  @Command(name = "up", description = "Runs coordinators and workers until it is interrupted.")
  void startFleet(
      @Option(
              names = "--data",
              paramLabel = "DIR",
              required = true,
              description = "Holds the ledger, tokens, logs and processes.json.")
          Path directory,
      @Option(
              names = "--workers",
              paramLabel = "N",
              description = "One-thread workers (default: one a core).")
          @Nullable String workers,
      @Option(
              names = "--coordinators",
              paramLabel = "N",
              description = "Coordinators of a replicated store: 3 (default) or 5.")
          @Nullable String coordinators,
      @Option(
              names = "--store",
              paramLabel = "NAME",
              defaultValue = "sqlite",
              description = "sqlite (default) or replicated.")
          String storeName,
      @Option(
              names = "--from",
              paramLabel = "SOURCE",
              description = FleetInitCommand.FROM_DESCRIPTION)
          @Nullable List<String> sources)
      throws IOException, InterruptedException {
    FleetLauncher.Store store =
        Main.parseOption("--store", storeName, ValueType.createEnum(FleetLauncher.Store.values()));
    if (sources != null && store != FleetLauncher.Store.REPLICATED) {
      throw new IllegalArgumentException("--from needs --store replicated");
    }
    long workerCount =
        workers == null
            ? Runtime.getRuntime().availableProcessors()
            : Main.parseOption("--workers", workers, ValueType.createInteger(0, 1_000));
    long coordinatorCount =
        Main.parseOption(
            "--coordinators",
            Objects.requireNonNullElse(
                coordinators, store == FleetLauncher.Store.REPLICATED ? "3" : "1"),
            ValueType.createInteger(1, 16));
    if (store == FleetLauncher.Store.SQLITE && coordinatorCount > 1) {
      throw new IllegalArgumentException(
          "--coordinators "
              + coordinatorCount
              + " needs --store replicated, since a SQLite ledger has one coordinator");
    }
    new FleetLauncher(Main.getHome(), Main.class.getName(), directory)
        .runFleet(
            store,
            (int) coordinatorCount,
            (int) workerCount,
            Objects.requireNonNullElse(sources, List.of()),
            System.out::println);
  }

  @Command(name = "backup", description = "Saves a backup of a running, replicated ledger.")
  void saveBackup(
      @Mixin CoordinatorOptions coordinators,
      @Parameters(paramLabel = "FILE", description = "Replaced once the backup is complete.")
          Path file)
      throws IOException, InterruptedException {
    CoordinatorClient client = coordinators.createClient();
    if (Files.isDirectory(file) || !Files.isDirectory(file.toAbsolutePath().resolveSibling("."))) {
      throw new IllegalArgumentException(file + ": expected a file in an existing directory");
    }
    AtomicFiles.replaceLargeFile(
        file,
        draft -> {
          CoordinatorClient.Request<Path> download =
              () -> {
                LedgerBackups.verifyArchive(client.downloadBackup(draft));
                return draft;
              };
          try {
            download.sendRequest();
          } catch (IOException failure) {
            // The first attempt can outlast TIMEOUT, as when its leader stalls.
            client.retryRequest(TIMEOUT, download);
          }
        });
    System.out.println("saved " + file);
  }

  @Command(name = "list", description = "Lists the campaigns in the ledger, oldest first.")
  void listCampaigns(@Mixin CoordinatorOptions coordinators)
      throws IOException, InterruptedException {
    String format = "%-12s  %-11s  %8s  %10s  %10s  %9s  %-16s  %s%n";
    CoordinatorClient client = coordinators.createClient();
    List<CampaignStatus> campaigns = client.retryRequest(TIMEOUT, client::listCampaigns);
    System.out.printf(
        Locale.ROOT,
        format,
        "id",
        "state",
        "priority",
        "completed",
        "runs",
        "age",
        "verdict",
        "campaign");
    for (CampaignStatus campaign : campaigns) {
      CampaignOutcome outcome = campaign.outcome();
      long plannedRunCount = campaign.progress().plannedRunCount();
      System.out.printf(
          Locale.ROOT,
          format,
          campaign.id(),
          new CampaignView(campaign).getState(),
          campaign.priority(),
          campaign.progress().runCount(),
          plannedRunCount == 0 ? "-" : plannedRunCount,
          campaign.ageMillis() / 60_000 + "m",
          outcome == null ? "-" : outcome.verdict(),
          campaign.labels().entrySet().stream()
              .map(label -> label.getKey() + " " + label.getValue())
              .collect(Collectors.joining(", ")));
    }
  }

  @Command(name = "team", description = "Changes the limits of a team. Needs the submitter token.")
  void changeTeam(
      @Mixin CoordinatorOptions coordinators,
      @Parameters(paramLabel = "NAME", description = "A team that has had a token.") String name,
      @Option(
              names = "--share",
              paramLabel = "PERCENT",
              description = "The most threads that it gets while others wait (at first 25%%).")
          @Nullable String share,
      @Option(
              names = "--max-priority",
              paramLabel = "N",
              description = "The highest --priority that it may submit (at first 1).")
          @Nullable Integer maxPriority)
      throws IOException, InterruptedException {
    Integer sharePercent =
        share == null
            ? null
            : Math.toIntExact(
                Main.parseOption(
                    "--share", share.replaceFirst("%$", ""), ValueType.createInteger(1, 100)));
    System.out.println(
        new TeamClient(coordinators.createClient(), TIMEOUT)
            .changeLimits(new TeamTable.Limits(name, sharePercent, maxPriority))
            .describeLimits());
  }

  @Command(name = "cancel", description = "Stops a campaign. Its results stay in the ledger.")
  void cancelCampaign(
      @Mixin CoordinatorOptions coordinators,
      @Parameters(paramLabel = "ID", description = "The campaign.") String campaignId)
      throws IOException, InterruptedException {
    CoordinatorClient client = coordinators.createClient();
    client.retryRequest(TIMEOUT, () -> client.changeCampaign(campaignId, "cancel"));
    CampaignState state =
        client.retryRequest(TIMEOUT, () -> client.fetchStatus(campaignId)).state();
    System.out.println(
        state == CampaignState.CANCELLED
            ? "stopped " + campaignId
            : "nothing to cancel: " + campaignId + " is " + state.getLabel());
  }

  @Command(
      name = "prune",
      description =
          "Deletes campaigns that have stopped, with their results and jars. Needs the submitter token.")
  void pruneCampaigns(
      @Mixin CoordinatorOptions coordinators,
      @Option(
              names = "--older-than",
              paramLabel = "DURATION",
              defaultValue = "168h",
              description =
                  "Keeps campaigns that were submitted more recently. Only time in which a coordinator ran counts (default: ${DEFAULT-VALUE}).")
          String minimumAge)
      throws IOException, InterruptedException {
    long minimumAgeMillis = CoordinatorOptions.parseDuration("--older-than", minimumAge).toMillis();
    CoordinatorClient client = coordinators.createClient();
    for (CampaignStatus campaign : client.retryRequest(TIMEOUT, client::listCampaigns)) {
      if (campaign.state() != CampaignState.RUNNING
          && campaign.retainedMillis() >= minimumAgeMillis) {
        System.out.println(
            "deleted "
                + client.retryRequest(
                    TIMEOUT, () -> client.changeCampaign(campaign.id(), "delete")));
      }
    }
  }

  @Command(
      name = "audit",
      description =
          "Checks that every result in the workers' acknowledgement logs is in the ledger exactly once.")
  int auditCampaign(
      @Mixin CoordinatorOptions coordinators,
      @Parameters(index = "0", paramLabel = "ID", description = "A finished campaign.")
          String campaignId,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "LOG",
              description = "The workers' --acknowledgement-log files.")
          List<Path> logFiles)
      throws IOException, InterruptedException {
    LedgerAudit audit =
        LedgerAudit.auditCampaign(coordinators.createClient(), campaignId, logFiles, TIMEOUT);
    System.out.println(
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .writeValueAsString(audit));
    return audit.isClean() ? ExitStatus.PASS : ExitStatus.UNDECIDED;
  }
}
