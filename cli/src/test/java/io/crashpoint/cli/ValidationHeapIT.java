package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ValidationHeapIT {
  private static final int WRITE_COUNT = 40_000;

  @TempDir Path directory;

  @Test
  void longTraceWithoutAnOrderFitsInTheDocumentedHeap() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            traffic: {clients: 48, read_percent: 0}
            snapshot: {interval: 10000}
            library: {segment_bytes: 65536, max_batch_entries: 256}
            steps: [{write: %s}]
            """
                .formatted(WRITE_COUNT));
    launcher.runCommand("replay", script, "--trace-output", "trace").assertStatus(0);
    long messageCount = 0;
    for (String node : List.of("A", "B", "C")) {
      Path file = directory.resolve("trace/" + node + ".ndjson");
      List<String> lines = Files.readAllLines(file);
      messageCount += lines.stream().filter(line -> line.contains("\"message_id\"")).count();
      Files.write(
          file, lines.stream().map(line -> line.replaceFirst("\"step\":\\d+,", "")).toList());
    }
    long heapMebibytes = 24 + ((50 * messageCount + 400L * WRITE_COUNT) >> 20);

    new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx" + heapMebibytes + "m"))
        .runCommand("validate", "trace")
        .assertStatus(0);
  }
}
