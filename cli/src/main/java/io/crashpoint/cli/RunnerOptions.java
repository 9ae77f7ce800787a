package io.crashpoint.cli;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.execution.CampaignRunner;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.fleet.client.RemoteRunner;
import io.crashpoint.ledger.ResumableRunner;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose whether {@code check} runs here or on a fleet. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RunnerOptions {
  @Mixin private CoordinatorOptions coordinators;

  @Option(
      names = "--attach",
      paramLabel = "ID",
      description = "On a fleet: reports this campaign instead of submitting one.")
  private @Nullable String attachId;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description =
          "On a fleet: a higher one gets workers first (default: 1 for a merge check, 0 for a night).")
  private @Nullable Integer priority;

  @Option(
      names = "--contact-timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description =
          "On a fleet: gives up after this time without a coordinator or a worker (default: ${DEFAULT-VALUE}).")
  private String contactTimeout;

  CampaignRunner createRunner(
      Build build, Campaign campaign, RunExecutor executor, int threadCount, Path outputDirectory) {
    if (!coordinators.isPresent() && attachId == null && priority == null) {
      return new ResumableRunner(campaign, executor, threadCount, outputDirectory);
    }
    return new RemoteRunner(
        coordinators.createClient(),
        new RemoteRunner.Settings(
            attachId,
            priority,
            CoordinatorOptions.parseDuration("--contact-timeout", contactTimeout),
            System.err::println),
        campaign,
        build.bundle(),
        executor.getScenarioFactory());
  }
}
