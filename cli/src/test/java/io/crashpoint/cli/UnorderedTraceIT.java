package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnorderedTraceIT {
  @TempDir Path directory;

  /** No sequence number shows that a file ends early, but the receipts of its peers do. */
  @Test
  void exportedRunWithoutStepsPassesUnlessAFileEndsEarly() throws IOException {
    Path scenario = directory.resolve("scenario.yaml");
    Files.writeString(
        scenario,
        "cluster: {voters: 3}\ntraffic: {clients: 4, read_percent: 50}\nsteps: [{elect: A}, {write: 40}, settle]\n");
    Path trace = directory.resolve("trace");
    Launcher launcher = new Launcher(directory);
    launcher.runCommand("replay", scenario, "--trace-output", trace).assertStatus(0);
    try (Stream<Path> files = Files.list(trace)) {
      for (Path file : files.toList()) {
        Files.writeString(file, Files.readString(file).replaceAll("\"step\":\\d+,", ""));
      }
    }
    launcher.runCommand("validate", trace).assertStatus(ExitStatus.PASS);

    List<String> lines = Files.readAllLines(trace.resolve("B.ndjson"));
    Files.write(trace.resolve("B.ndjson"), lines.subList(0, lines.size() * 3 / 4));
    launcher.runCommand("validate", trace).assertStatus(ExitStatus.QUALIFIED_PASS);
  }
}
