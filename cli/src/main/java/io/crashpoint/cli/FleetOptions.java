package io.crashpoint.cli;

import io.crashpoint.fleet.client.FleetHost;
import io.crashpoint.task.CampaignHost;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The options that choose whether {@code check} runs here or on a fleet. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class FleetOptions {
  /** The options that define a campaign, which --attach cannot change. */
  private static final List<String> SUBMISSION_OPTIONS =
      List.of(
          "--priority",
          "--seed",
          "--runs",
          "--strategy",
          "--time-limit",
          "--fail-fast",
          "--baseline",
          "--against",
          "--target",
          "--library",
          "--upgrade-from");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Mixin private CoordinatorOptions coordinators;

  @Option(
      names = "--attach",
      paramLabel = "ID",
      description =
          "On a fleet: reports this campaign instead of submitting one. It needs no file or jar.")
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

  boolean isPresent() {
    return coordinators.isPresent() || priority != null;
  }

  @Nullable String getAttachId() {
    return attachId;
  }

  @Nullable Integer getPriority() {
    return priority;
  }

  /** Refuses an unknown --attach id, before the caller moves any earlier report. */
  CampaignHost createHost() throws IOException, InterruptedException {
    if (attachId != null) {
      refuseSubmissionOptions();
    }
    FleetHost host =
        new FleetHost(
            coordinators.createClient(),
            CoordinatorOptions.parseDuration("--contact-timeout", contactTimeout),
            System.err::println);
    if (attachId != null) {
      host.readStatus(attachId);
    }
    return host;
  }

  private void refuseSubmissionOptions() {
    ParseResult arguments = command.commandLine().getParseResult();
    Stream.concat(
            SUBMISSION_OPTIONS.stream().filter(arguments::hasMatchedOption),
            arguments.matchedPositionals().stream().map(ArgSpec::paramLabel))
        .findFirst()
        .ifPresent(
            name -> {
              throw new IllegalArgumentException(
                  "--attach reports a campaign as it was submitted, so it takes no " + name);
            });
  }
}
