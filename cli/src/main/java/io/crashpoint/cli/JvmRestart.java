package io.crashpoint.cli;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.local.LocalCampaign;
import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.report.Usage;
import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The launcher starts {@code check --fail-fast} without the optimizing compiler. If the campaign
 * lasts, that JVM exits with {@link ExitStatus#RESTART}, and a second one resumes the campaign. The
 * second JVM receives the inputs of the first, and reads none of the user's files.
 */
final class JvmRestart {
  /** Set in the first JVM, to the CPU seconds after which it exits. */
  private static final String LIMIT_PROPERTY = "crashpoint.restartCpuSeconds";

  /** True in the second JVM. */
  private static final String RESTARTED_PROPERTY = "crashpoint.restarted";

  /** Has three lines of {@link Usage}, and one with the directory of {@link InputCopies}. */
  private static final String USAGE_FILE_NAME = "restart-usage.txt";

  private static final String INPUTS_FILE_NAME = "inputs.bin";

  /**
   * What the first JVM has made of the command line.
   *
   * @param bundle has the copies of the jars
   */
  record ResolvedInputs(
      TargetBundle bundle, CampaignInputs inputs, int threadCount, List<Path> inputPaths) {}

  /** What the first JVM leaves to the second. */
  record SavedState(Usage usage, Path copyDirectory, ResolvedInputs resolved) {}

  private JvmRestart() {}

  static boolean isSecondJvm() {
    return Boolean.getBoolean(RESTARTED_PROPERTY);
  }

  /** Lets {@code campaign} end early if this is the first of two JVMs. */
  static void configureCampaign(LocalCampaign campaign) {
    if (!isSecondJvm() && System.getProperty(LIMIT_PROPERTY) != null) {
      campaign.allowRestart(Double.parseDouble(System.getProperty(LIMIT_PROPERTY)));
    }
  }

  /** Stores {@code state} for the second JVM. */
  static void saveState(SavedState state, Path outputDirectory) throws IOException {
    Files.write(
        state.copyDirectory().resolve(INPUTS_FILE_NAME),
        new TaskCodec().encodeValue(state.resolved()));
    Usage usage = state.usage();
    Files.write(
        outputDirectory.resolve(USAGE_FILE_NAME),
        Stream.of(
                usage.elapsedSeconds(),
                usage.cpuSeconds(),
                usage.searchCpuSeconds(),
                state.copyDirectory())
            .map(String::valueOf)
            .toList());
  }

  /** Reads and removes what {@link #saveState} stored. */
  static SavedState takeState(Path outputDirectory) throws IOException {
    Path file = outputDirectory.resolve(USAGE_FILE_NAME);
    List<String> lines = Files.readAllLines(file);
    Files.delete(file);
    List<Double> seconds = lines.stream().limit(3).map(Double::valueOf).toList();
    Path copyDirectory = Path.of(lines.get(3));
    byte[] resolved = Files.readAllBytes(copyDirectory.resolve(INPUTS_FILE_NAME));
    return new SavedState(
        new Usage(seconds.get(0), seconds.get(1), seconds.get(2), 0),
        copyDirectory,
        new TaskCodec().decodeValue(resolved, ResolvedInputs.class));
  }
}
