package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.simulator.RunOutcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sizes that the adapters declare in {@code getAcceptedCommandBytes} are accepted. */
class AcceptedCommandSizeIT {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ratis | 4194176 | attach_state_machine_data: true",
        "ratis | 3968 | attach_state_machine_data: true, log_appender_buffer_byte-limit: 4096",
        "ratis | 10000 | log_appender_buffer_byte-limit: 4096",
        "kafka | 8388480 | ''"
      })
  void requiresOnlySizesThatTheSettingsAllow(String target, int commandBytes, String library) {
    String script =
        "library: {%s}, steps: [{elect: A}, {write: 3}, {write_sized: {bytes: %d, optional: true}}]"
            .formatted(library, commandBytes);
    try (Build build = ScriptRuns.loadBuild(target)) {
      RunOutcome outcome = ScriptRuns.runScript(build, script);

      assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
      assertThat(outcome.statistics().getPreconditions()).contains(Precondition.ACCEPTED_SIZE);
    }
  }
}
