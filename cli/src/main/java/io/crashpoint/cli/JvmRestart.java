package io.crashpoint.cli;

import io.crashpoint.campaign.local.LocalCampaign;
import io.crashpoint.report.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The launcher starts {@code check --fail-fast} without the optimizing compiler. If the campaign
 * lasts, that JVM exits with {@link ExitStatus#RESTART}, and a second one resumes the campaign.
 */
final class JvmRestart {
  /** Set in the first JVM, to the CPU seconds after which it exits. */
  private static final String LIMIT_PROPERTY = "crashpoint.restartCpuSeconds";

  /** True in the second JVM. */
  private static final String RESTARTED_PROPERTY = "crashpoint.restarted";

  private static final String USAGE_FILE_NAME = "restart-usage.txt";

  private JvmRestart() {}

  /** Tells {@code campaign} which of the two JVMs this is, if any. */
  static void configureCampaign(LocalCampaign campaign, Path outputDirectory) throws IOException {
    if (Boolean.getBoolean(RESTARTED_PROPERTY)) {
      Path file = outputDirectory.resolve(USAGE_FILE_NAME);
      List<Double> seconds = Files.readAllLines(file).stream().map(Double::valueOf).toList();
      Files.delete(file);
      campaign.setEarlierUsage(new Usage(seconds.get(0), seconds.get(1), seconds.get(2), 0));
    } else if (System.getProperty(LIMIT_PROPERTY) != null) {
      campaign.allowRestart(Double.parseDouble(System.getProperty(LIMIT_PROPERTY)));
    }
  }

  /** Stores the first JVM's {@code usage} for the second. */
  static void saveUsage(Usage usage, Path outputDirectory) throws IOException {
    Files.write(
        outputDirectory.resolve(USAGE_FILE_NAME),
        Stream.of(usage.elapsedSeconds(), usage.cpuSeconds(), usage.searchCpuSeconds())
            .map(String::valueOf)
            .toList());
  }
}
