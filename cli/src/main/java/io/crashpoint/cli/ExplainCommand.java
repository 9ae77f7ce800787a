package io.crashpoint.cli;

import io.crashpoint.campaign.LibrarySettingTrial;
import io.crashpoint.campaign.explain.Explainer;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.local.LocalCampaign;
import io.crashpoint.launcher.StandardOutput;
import io.crashpoint.report.explain.Explanation;
import io.crashpoint.report.explain.TraceEventWriter;
import io.crashpoint.report.html.HtmlReport;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Explains one finding. */
@Command(
    name = "explain",
    description = "Shrinks a finding further, and shows what it needs and what led to it.",
    footer =
        "%nExit status: 0 explained, 2 bad usage or input, 3 the finding did not recur, or error.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ExplainCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;
  @Mixin private TargetOptions targetOptions;

  @Parameters(paramLabel = "FINDING.yaml", description = "The finding file, which is not changed.")
  private Path findingFile;

  @Option(
      names = "--time-limit",
      paramLabel = "DURATION",
      description = "Ends within this time (default: 5m).")
  private String timeLimit = "5m";

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "Receives the page, the timeline and the smallest run (default: explanation-FINDING).")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    long endNanos = System.nanoTime() + Main.parseTimeLimit(timeLimit).toNanos();
    CampaignConfig config = ConfigReader.read(findingFile);
    if (!config.isSingleScenario()) {
      throw new ConfigException(
          findingFile + " holds a campaign; expected a finding or one scenario");
    }
    Path directory =
        Objects.requireNonNullElse(
            outputDirectory,
            Path.of(
                "explanation-"
                    + String.valueOf(findingFile.getFileName()).replaceFirst("\\.[^.]*$", "")));
    Path smallestFile = directory.resolve(Explanation.FINDING_FILE_NAME);
    if (Files.exists(smallestFile) && Files.isSameFile(smallestFile, findingFile)) {
      throw new ConfigException(
          "--output: " + findingFile + " would be replaced; name another directory");
    }
    // The build stays open, because a run may outlast the time limit until the JVM exits.
    Build build = targetOptions.loadBuild(config);
    LibrarySettingTrial.checkValues(config, build.target());
    Files.createDirectories(directory);
    Explanation explanation =
        Explainer.explainFinding(
            build,
            config,
            LocalCampaign.chooseThreadCount(config),
            Duration.ofNanos(endNanos - System.nanoTime()),
            specification.commandLine().getErr()::println);

    Path page = directory.resolve(Explanation.PAGE_FILE_NAME);
    Files.writeString(smallestFile, explanation.fileText());
    Files.writeString(
        page,
        HtmlReport.renderExplanation(
            explanation, targetOptions.createReplayCommands(null).formatFileCommand(smallestFile)));
    TraceEventWriter.writeTimeline(
        explanation.timeline(), directory.resolve(Explanation.TIMELINE_FILE_NAME));
    specification.commandLine().getOut().printf("%s%n%nPage: %s%n", explanation.formatText(), page);
    return StandardOutput.checkWrites(ExitStatus.PASS);
  }
}
