package io.crashpoint.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReplayCommandsTest {
  @Test
  void explainCommandChangesOnlyTheSubcommand() {
    ReplayCommands commands =
        new ReplayCommands(
            "a replay b/crashpoint",
            null,
            List.of(),
            new TreeMap<>(Map.of("key", "it's a replay c")));
    String replay = commands.formatFileCommand(Path.of("d replay e.yaml"));

    assertThat(ReplayCommands.formatExplainCommand(replay))
        .isEqualTo(replay.replace("crashpoint' replay", "crashpoint' explain"))
        .isNotEqualTo(replay);
  }
}
