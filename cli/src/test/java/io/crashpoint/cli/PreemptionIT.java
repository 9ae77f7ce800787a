package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreemptionIT {
  private static final String OUTPUT = "output";

  @Test
  void defaultCampaignFindsARaceAndReplaysItsSwitches(@TempDir Path directory) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("checksum-instance-shared-between-threads");
    String output =
        launcher
            .runCommand(
                "check",
                "--library",
                mutant,
                "--fail-fast",
                "--seed",
                1,
                "--threads",
                2,
                "--output",
                OUTPUT)
            .assertStatus(1)
            .output();
    JsonNode finding = launcher.readSummary(OUTPUT).at("/findings/0");
    String file = OUTPUT + "/findings/" + finding.get("id").asText() + ".yaml";

    assertThat(output).contains("preempted", "us at Encoding.computeChecksum(Encoding.java:");
    assertThat(finding.get("repair").asText())
        .startsWith("no preemption at ")
        .contains("Encoding.computeChecksum");
    assertThat(finding.at("/suspected_locations").valueStream().limit(3))
        .anyMatch(location -> location.get("method").asText().equals("computeChecksum"));
    assertThat(directory.resolve(file)).content().containsPattern("kept_switches: \"?s[0-9a-f]+");
    for (String source : List.of(finding.get("seed").asText(), file)) {
      Launcher.Result result =
          launcher.runCommand("replay", source, "--library", mutant, "--json").assertStatus(1);
      assertThat(result.parseOutput().get("trace_digest")).isEqualTo(finding.get("trace_digest"));
    }
  }
}
