package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.CampaignStatus;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each option of a command that may attach to a campaign takes effect, or is refused. */
final class RepeatedSubmissionIT {
  @TempDir private Path directory;

  /** The fleet has no worker, so each command leaves its campaign queued. */
  private static Launcher.Result runCheck(TestFleet fleet, String... arguments) {
    return fleet
        .getLauncher()
        .runCommand(
            Stream.concat(
                    Stream.of(
                        "check", "--contact-timeout", "1ms", "--coordinator", fleet.getUrls()),
                    Stream.of(arguments))
                .toArray());
  }

  @Test
  void appliesPriorityAndFileNameAndRefusesOptionsOfAttach() throws Exception {
    try (TestFleet fleet = new TestFleet(directory)) {
      fleet.startFleet("sqlite", 1, 0);
      fleet.getLauncher().writeFile("first.yaml", "steps: [elect]");
      fleet.getLauncher().writeFile("second.yaml", "steps: [elect]");

      runCheck(fleet, "first.yaml").assertStatus(3);
      runCheck(fleet, "first.yaml", "--priority", "7").assertStatus(3);
      assertThat(fleet.listCampaigns()).extracting(CampaignStatus::priority).containsExactly(7);

      runCheck(fleet, "second.yaml").assertStatus(3);
      assertThat(fleet.listCampaigns())
          .extracting(campaign -> campaign.labels().get("configuration"))
          .containsExactly("first.yaml", "second.yaml");

      String id = fleet.listCampaigns().get(0).id();
      assertThat(runCheck(fleet, "--attach", id, "--priority", "2").assertStatus(2).errors())
          .contains("takes no --priority");
      assertThat(runCheck(fleet, "--attach", id, "first.yaml").assertStatus(2).errors())
          .contains("takes no CONFIG.yaml");
    }
  }
}
