package io.crashpoint.cli;

import io.crashpoint.campaign.finding.BisectCheck;
import io.crashpoint.campaign.finding.PropertyTrials;
import io.crashpoint.campaign.finding.ReplayJvmPool;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Records a finding file of an earlier release again, if it still shows its bug. */
@Command(
    name = "confirm",
    description =
        "Replays a finding file of an earlier release on a build with its bug, and records it for this release.",
    footer = "%nExit status: 0 written, 2 bad usage or input, 3 the bug did not recur, or error.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ConfirmCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;
  @Mixin private TargetOptions targetOptions;

  @Parameters(paramLabel = "FINDING.yaml", description = "The finding file, which is not changed.")
  private Path findingFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "NEW.yaml",
      description = "The file to create.")
  private Path outputFile;

  @Override
  public Integer call() throws IOException {
    CampaignConfig finding = ConfigReader.read(findingFile);
    String rule = BisectCheck.readRule(finding);
    if (Files.exists(outputFile)) {
      throw new ConfigException("--output: " + outputFile + " exists; expected a new file");
    }
    PrintWriter output = specification.commandLine().getOut();
    try (Build build = targetOptions.loadBuild(finding)) {
      if (!BisectCheck.isReproduced(build, finding)) {
        output.printf(
            "inconclusive: %s does not show its %s on build %s, so nothing was written; pass a build with the bug as --library or --target, or find the bug again with check%n",
            findingFile, rule, build.id());
        return ExitStatus.UNDECIDED;
      }
      SortedMap<String, String> header = new TreeMap<>(finding.finding());
      header.remove(Build.PROPERTIES_KEY);
      header.remove(Build.NEEDED_PROPERTIES_KEY);
      header.putAll(build.describeOrigin(findNeededNames(build, finding)));
      header.remove("trace_digest");
      Files.createDirectories(outputFile.toAbsolutePath().resolve("..").normalize());
      Files.writeString(
          outputFile,
          ScenarioWriter.formatScenario(
              SavedBuilds.chooseTargetName(build, finding), build.createScenario(finding), header),
          StandardOpenOption.CREATE_NEW);
    }
    output.println("confirmed: " + rule + " recurred; wrote " + outputFile);
    return ExitStatus.PASS;
  }

  private static List<String> findNeededNames(Build build, CampaignConfig finding) {
    Scenario scenario = build.createScenario(finding);
    long traceDigest =
        WatchedTask.callWatched(
                "the run of a finding",
                () -> Simulation.runScenario(build.target(), scenario, RunListener.NONE))
            .traceDigest();
    try (ReplayJvmPool pool = new ReplayJvmPool(build, 1)) {
      return new PropertyTrials(build, pool, () -> false)
          .findNeededNames(finding.text(), traceDigest);
    }
  }
}
