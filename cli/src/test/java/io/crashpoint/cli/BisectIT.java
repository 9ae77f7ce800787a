package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BisectIT {
  private static final String HEADER = "finding: {rule: durable-entry-lost}\nscenario_seed: 1\n";

  @TempDir Path directory;

  @Test
  void aFaultStepThatFindsNoCallDoesNotSkipAGoodCommit() throws IOException {
    runBisect(HEADER + "steps: [{crash: B}, {crash: {nodes: C, at_call: 500}}]").assertStatus(0);
  }

  @Test
  void surplusAddressedFaultsDoNotSkipAGoodCommit() throws IOException {
    String faults =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                occurrence ->
                    "{node: B, phase: follower, role: log/N.log, call: data-sync, occurrence: %d, kind: slow-call}"
                        .formatted(occurrence))
            .toList()
            .toString();

    runBisect(HEADER + "steps: [elect]\naddressed_faults: " + faults).assertStatus(0);
  }

  @Test
  void badUsageAborts() throws IOException {
    runBisect("steps: [elect]").assertStatus(128);
    runBisect(HEADER + "steps: [elect]", "--target", "rafft").assertStatus(128);
    runBisect(HEADER + "steps: [elect]", "--snapshot-bytes", "banana").assertStatus(128);
  }

  @Test
  void aBuildThatIsMissingOrHasNoMemoryIsSkipped() throws IOException {
    Path target = RaftVariantBundle.createBundle(directory, FailureStatusIT.ExhaustedTarget.class);

    runBisect(HEADER + "steps: [elect]", "--library", "absent.jar").assertStatus(125);
    runBisect(HEADER + "steps: [elect]", "--target", target).assertStatus(125);
  }

  private Launcher.Result runBisect(String text, Object... options) throws IOException {
    Launcher launcher = new Launcher(directory);
    Stream<Object> command =
        Stream.of("replay", "--bisect", launcher.writeFile("finding.yaml", text));
    return launcher.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }
}
