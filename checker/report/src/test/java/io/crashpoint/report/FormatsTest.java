package io.crashpoint.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormatsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"0|0", "999|999", "1000|1,000", "-100|-100", "-1234567|-1,234,567"})
  void numberHasThousandsSeparators(long number, String expected) {
    assertThat(Formats.formatNumber(number)).isEqualTo(expected);
  }

  @Test
  void controlCharactersCannotReachATerminalOrXml() {
    assertThat(Formats.replaceControlCharacters("a\u001b[2J\u0000\r\ud800 \ud83d\ude00\n"))
        .isEqualTo("a?[2J??? \ud83d\ude00\n");
  }

  @Test
  void replayCommandQuotesItsArguments() {
    ReplayCommands commands =
        new ReplayCommands(
            "./crashpoint", Path.of("it's.yaml"), List.of("--library", "$(x) y.jar"));
    assertThat(commands.formatSeedCommand("s1a-_"))
        .isEqualTo("./crashpoint replay s1a-_ --config 'it'\\''s.yaml' --library '$(x) y.jar'");
  }
}
