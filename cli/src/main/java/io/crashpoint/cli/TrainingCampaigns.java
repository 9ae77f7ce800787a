package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The launcher records its class-data archive from this main class. It runs one passing campaign,
 * and one that shrinks, locates and reports a known bug of a bundled library.
 */
public final class TrainingCampaigns {
  private TrainingCampaigns() {}

  /** The only argument is a scratch directory. */
  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    Path directory = Path.of(arguments[0]);
    Path configFile =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "faults: {crashes: 2, installs: 1, voter_changes: 1}");
    runCheck(directory, configFile.toString(), "--runs=4");
    runCheck(directory, "--target=microraft", "--fail-fast", "--runs=30");
    loadOwnClasses();
    System.exit(ExitStatus.PASS);
  }

  /** Another campaign takes other branches, and a class outside the archive opens many jars. */
  private static void loadOwnClasses() throws IOException, ClassNotFoundException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(Main.getHome().resolve("lib"), "crashpoint-*.jar")) {
      for (Path jar : jars) {
        try (ZipFile entries = new ZipFile(jar.toFile())) {
          for (String name : entries.stream().map(ZipEntry::getName).toList()) {
            if (name.endsWith(".class")) {
              String className = name.substring(0, name.lastIndexOf('.')).replace('/', '.');
              Class.forName(className, false, Main.class.getClassLoader());
            }
          }
        }
      }
    }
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
