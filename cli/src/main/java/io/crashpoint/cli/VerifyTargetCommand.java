package io.crashpoint.cli;

import io.crashpoint.explorer.verification.CheckResult;
import io.crashpoint.explorer.verification.TargetVerifier;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.setting.ValueType;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Tests an adapter. */
@Command(
    name = "verify-target",
    description = "Tests an adapter's contract and determinism, and says what is missing.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class VerifyTargetCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;
  @Mixin private TargetOptions targetOptions;

  @Option(
      names = "--runs",
      paramLabel = "N",
      defaultValue = "" + TargetVerifier.DEFAULT_RUN_COUNT,
      description =
          "Generated scenarios that are run twice and compared (default: ${DEFAULT-VALUE}).")
  private String runs;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      defaultValue = "crashpoint-output",
      description = "Where the scenario of a failed check is written (default: ${DEFAULT-VALUE}).")
  private Path outputDirectory;

  @Override
  public Integer call() {
    int runCount = Main.parseOption("--runs", runs, ValueType.createInteger(2, 1_000)).intValue();
    List<CheckResult> results =
        TargetVerifier.verifyBundle(
            targetOptions.locateBundle(ConfigReader.createDefault()),
            runCount,
            outputDirectory,
            targetOptions.createReplayCommands(null)::formatFileCommand);
    results.forEach(specification.commandLine().getOut()::println);
    return results.stream().anyMatch(CheckResult::isFailed)
        ? ExitStatus.VIOLATION
        : ExitStatus.PASS;
  }
}
