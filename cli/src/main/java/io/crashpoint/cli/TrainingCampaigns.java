package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The launcher records its class-data archive from this main class. It runs one passing campaign,
 * and one that shrinks, locates and reports a known bug of a bundled library.
 */
public final class TrainingCampaigns {
  private TrainingCampaigns() {}

  /** The only argument is a scratch directory. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Path configFile =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "faults: {crashes: 2, installs: 1, voter_changes: 1}");
    runCheck(directory, configFile.toString(), "--runs=4");
    runCheck(directory, "--target=microraft", "--fail-fast", "--runs=30");
    System.exit(ExitStatus.PASS);
  }

  private static void runCheck(Path outputDirectory, String... options) {
    String[] arguments =
        Stream.concat(
                Stream.of(
                    "check", "--threads=1", "--time-limit=20s", "--output=" + outputDirectory),
                Stream.of(options))
            .toArray(String[]::new);
    Main.createCommandLine(arguments).execute(arguments);
  }
}
