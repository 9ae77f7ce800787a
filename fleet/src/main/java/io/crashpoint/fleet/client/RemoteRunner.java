package io.crashpoint.fleet.client;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.execution.CampaignRunner;
import io.crashpoint.explorer.execution.LocalRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.Planner;
import io.crashpoint.explorer.plan.Round;
import io.crashpoint.fleet.protocol.CampaignSpecification;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.fleet.protocol.OptionCodec;
import io.crashpoint.fleet.protocol.Prefetcher;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.Fingerprints;
import io.crashpoint.ledger.ResultTable;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Submits a campaign to a fleet, or attaches to it, and feeds its closed rounds to a planner of its
 * own. So the totals come from the same code as those of a campaign in one process.
 */
public final class RemoteRunner implements CampaignRunner {
  private static final long POLL_MILLIS = 100;

  /** A campaign this small, or with only a time limit this short, is a merge check. */
  private static final long MERGE_CHECK_RUN_COUNT = 50_000;

  private static final Duration MERGE_CHECK_TIME_LIMIT = Duration.ofHours(1);

  /**
   * How to submit and follow a campaign.
   *
   * @param attachId the campaign to read instead of submitting one, or null
   * @param priority null to choose by the campaign's size
   * @param contactTimeout how long to go on without an answer from a coordinator or contact from a
   *     worker
   * @param log receives one-line notes for the user
   */
  public record Settings(
      @Nullable String attachId,
      @Nullable Integer priority,
      Duration contactTimeout,
      Consumer<String> log) {}

  private record DecodedProgress(
      Messages.CampaignProgress progress, List<List<RunResult>> rounds) {}

  private final CoordinatorClient client;
  private final Settings settings;
  private final Campaign campaign;
  private final TargetBundle bundle;
  private final ScenarioFactory factory;
  private @Nullable String stoppedCampaignId;
  private long runCpuNanos;
  private long retriedRunCount;

  public RemoteRunner(
      CoordinatorClient client,
      Settings settings,
      Campaign campaign,
      TargetBundle bundle,
      ScenarioFactory factory) {
    this.client = client;
    this.settings = settings;
    this.campaign = campaign;
    this.bundle = bundle;
    this.factory = factory;
  }

  @Override
  public CampaignTotals runCampaign(
      @Nullable Duration timeLimit, LocalRunner.RoundListener listener)
      throws IOException, InterruptedException {
    Duration timeout =
        timeLimit == null || timeLimit.compareTo(settings.contactTimeout()) > 0
            ? settings.contactTimeout()
            : timeLimit;
    String campaignId =
        settings.attachId() != null ? settings.attachId() : submitCampaign(timeLimit, timeout);
    settings
        .log()
        .accept(
            "campaign "
                + campaignId
                + "; interrupting this command leaves it running, and the same command attaches again");
    settings
        .log()
        .accept(
            "watch it at "
                + client.locatePage(campaignId)
                + " (any user name; the token is the password)");
    Planner planner = new Planner(campaign);
    try {
      if (followCampaign(campaignId, planner, listener, timeLimit)) {
        stoppedCampaignId = campaignId;
      }
    } catch (IOException exception) {
      planner.getTotals().addGap(String.valueOf(exception.getMessage()));
    }
    runCpuNanos = planner.getTotals().getRunCpuNanos();
    return planner.getTotals();
  }

  @Override
  public double getRemoteCpuSeconds() {
    return runCpuNanos / 1e9;
  }

  @Override
  public long getRetriedRunCount() {
    return retriedRunCount;
  }

  private String submitCampaign(@Nullable Duration timeLimit, Duration timeout)
      throws IOException, InterruptedException {
    CampaignConfig config = campaign.config();
    CampaignSpecification specification =
        new CampaignSpecification(
            campaign.target(),
            campaign.buildId(),
            config.text(),
            OptionCodec.encodeOptions(config),
            IntStream.range(0, config.profiles().size())
                .mapToObj(index -> factory.formatSeed(Schedule.createFresh(index, 0)))
                .toList(),
            uploadJars(bundle.adapterJars(), timeout),
            uploadJars(bundle.libraryJars(), timeout),
            uploadJars(bundle.dependencyJars(), timeout),
            uploadJars(bundle.earlierJars(), timeout),
            config.corpus());
    boolean mergeCheck =
        (config.isOpenEnded() && timeLimit != null)
            ? timeLimit.compareTo(MERGE_CHECK_TIME_LIMIT) <= 0
            : config.getLong(Option.RUNS) <= MERGE_CHECK_RUN_COUNT;
    Messages.Submission submission =
        new Messages.Submission(
            HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 12),
            specification,
            Objects.requireNonNullElse(settings.priority(), mergeCheck ? 1 : 0),
            timeLimit == null ? 0 : timeLimit.toMillis());
    return CoordinatorClient.retryRequest(timeout, () -> client.submitCampaign(submission));
  }

  private List<String> uploadJars(List<Path> jars, Duration timeout)
      throws IOException, InterruptedException {
    List<String> hashes = new ArrayList<>();
    for (Path jar : jars) {
      if (Files.size(jar) > Messages.MAX_REQUEST_BYTES) {
        throw new IllegalArgumentException(
            jar
                + " is larger than the fleet's limit of "
                + Messages.MAX_REQUEST_BYTES
                + " bytes for one jar");
      }
      byte[] content = Files.readAllBytes(jar);
      hashes.add(CoordinatorClient.retryRequest(timeout, () -> client.uploadArtifact(content)));
    }
    return hashes;
  }

  /**
   * Returns whether the campaign has stopped, as opposed to this client leaving it for lack of
   * workers.
   */
  private boolean followCampaign(
      String campaignId,
      Planner planner,
      LocalRunner.RoundListener listener,
      @Nullable Duration timeLimit)
      throws IOException, InterruptedException {
    String fingerprint = Fingerprints.computeFingerprint(campaign, client.getCheckerId());
    CampaignTotals totals = planner.getTotals();
    Set<ResultTable.Conflict> conflicts = new HashSet<>();
    long contactStamp = 0;
    long startNanos = System.nanoTime();
    long contactNanos = startNanos;
    Prefetcher<DecodedProgress> prefetcher =
        new Prefetcher<>(
            (firstRoundIndex, maxRoundCount) ->
                fetchProgress(campaignId, firstRoundIndex, maxRoundCount),
            decoded -> decoded.rounds().size());
    while (!planner.isFinished()) {
      DecodedProgress decoded = prefetcher.readRounds(planner.getOpenRounds().get(0));
      Messages.CampaignProgress progress = decoded.progress();
      if (!progress.status().fingerprint().equals(fingerprint)) {
        throw new IllegalArgumentException(
            "campaign "
                + campaignId
                + " has another build, configuration, seed, run count or Crashpoint build than this command");
      }
      retriedRunCount = progress.status().retriedRunCount();
      progress.conflicts().stream()
          .filter(conflicts::add)
          .forEach(
              conflict ->
                  totals.addGap(
                      "run "
                          + conflict.runId()
                          + " with seed "
                          + conflict.seed()
                          + " gave two different results: the target or a worker is not deterministic"));
      for (List<RunResult> results : decoded.rounds()) {
        Round round = planner.getOpenRounds().get(0);

        planner.closeRound(results);
        if (!listener.onRoundClosed(totals, round, results)) {
          changeCampaign(campaignId, "cancel");
          return true;
        }
      }
      if (timeLimit != null
          && System.nanoTime() - startNanos > timeLimit.toNanos()
          && progress.status().state() == CampaignState.RUNNING) {
        changeCampaign(campaignId, "expire");
      }
      if (progress.workerContactStamp() != contactStamp || !progress.rounds().isEmpty()) {
        contactStamp = progress.workerContactStamp();
        contactNanos = System.nanoTime();
      }
      if (progress.rounds().isEmpty()) {
        CampaignState state = progress.status().state();
        if (state != CampaignState.RUNNING) {
          if (state == CampaignState.EXPIRED) {
            countOpenRounds(campaignId, planner, listener);
          } else {
            totals.addGap(
                "campaign "
                    + campaignId
                    + switch (state) {
                      case FAILED -> " was stopped because most of its runs ended in errors";
                      case ROLLED_BACK ->
                          " was stopped because the ledger was restored from an older copy; the same command starts it afresh";
                      default -> " was cancelled";
                    });
          }
          return true;
        }
        if (System.nanoTime() - contactNanos > settings.contactTimeout().toNanos()) {
          totals.addGap(
              "no worker contacted a coordinator for "
                  + settings.contactTimeout().toSeconds()
                  + " s; campaign "
                  + campaignId
                  + " stays queued");
          return false;
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
    return true;
  }

  private DecodedProgress fetchProgress(String campaignId, int firstRoundIndex, int maxRoundCount)
      throws IOException, InterruptedException {
    Messages.CampaignProgress progress =
        CoordinatorClient.retryRequest(
            settings.contactTimeout(),
            () -> client.fetchProgress(campaignId, firstRoundIndex, maxRoundCount));
    return new DecodedProgress(
        progress, progress.rounds().stream().map(ResultTable.StoredRound::unpackResults).toList());
  }

  /** At the time limit, a round that a slow batch holds open may contain a violation. */
  private void countOpenRounds(
      String campaignId, Planner planner, LocalRunner.RoundListener listener)
      throws IOException, InterruptedException {
    for (Round round : List.copyOf(planner.getOpenRounds())) {
      List<RunResult> results =
          CoordinatorClient.retryRequest(
                  settings.contactTimeout(), () -> client.fetchRound(campaignId, round.index()))
              .unpackResults();
      if (!results.isEmpty()) {
        long firstRunId = round.tasks().get(0).runId();
        List<RunTask> tasks =
            results.stream()
                .map(result -> round.tasks().get((int) (result.runId() - firstRunId)))
                .toList();
        planner.addFinalResults(tasks, results);
        if (!listener.onRoundClosed(
            planner.getTotals(), new Round(round.index(), tasks, round.newKeys()), results)) {
          return;
        }
      }
    }
  }

  private void changeCampaign(String campaignId, String action)
      throws IOException, InterruptedException {
    CoordinatorClient.retryRequest(
        settings.contactTimeout(), () -> client.changeCampaign(campaignId, action));
  }

  /** Stores {@code report} for the campaign's page, unless the campaign is still running. */
  public void uploadReport(CampaignReport report) throws InterruptedException {
    String campaignId = stoppedCampaignId;
    if (campaignId != null) {
      Messages.ReportUpload upload = ReportUploads.createUpload(report);
      try {
        CoordinatorClient.retryRequest(
            settings.contactTimeout(), () -> client.uploadReport(campaignId, upload));
      } catch (IOException | IllegalArgumentException exception) {
        settings
            .log()
            .accept(
                "the page of campaign "
                    + campaignId
                    + " will lack its report: "
                    + exception.getMessage());
      }
    }
  }

  @Override
  public void markReported() throws InterruptedException {
    String campaignId = stoppedCampaignId;
    if (campaignId != null) {
      try {
        changeCampaign(campaignId, "report");
      } catch (IOException exception) {
        settings
            .log()
            .accept(
                "the same command will report campaign "
                    + campaignId
                    + " again instead of running afresh: "
                    + exception.getMessage());
      }
    }
  }

  /** The campaign belongs to the fleet, so there is nothing to release. */
  @Override
  public void close() {}
}
