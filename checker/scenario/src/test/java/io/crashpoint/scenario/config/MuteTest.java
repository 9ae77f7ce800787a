package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MuteTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "unsynced-write in Log.append | true",
        "* | true",
        "unsynced-* in Log.* | true",
        "*Log*append* | true",
        "unsynced-write | false",
        "write* | false",
        "*Log | false",
        "* in Log.appen. | false",
        "*append*Log* | false",
        "*append*append | false",
        "UNSYNCED* | false"
      })
  void patternMatchesTheWholeSignature(String pattern, boolean expected) {
    Policy policy = parseMute("signature: '" + pattern + "', ");
    assertThat(policy.isMuted(pattern, "unsynced-write in Log.append", LocalDate.of(2027, 1, 1)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "id: a, signature: b, "})
  void needsEitherAnIdOrASignature(String fields) {
    assertThatThrownBy(() -> parseMute(fields))
        .hasMessageContaining("exactly one of the keys id and signature");
  }

  private static Policy parseMute(String fields) {
    return ConfigReader.parse("test", "muted: [{" + fields + "reason: known, until: 2027-01-01}]")
        .policy();
  }

  @Test
  void theMuteOfAnEarlierBuildsBugDoesNotMatchItsReturn() {
    String plain = "unsynced-write of log in Log.append";
    String earlier = plain + Signatures.EARLIER_BUILD_SUFFIX;

    assertThat(new Mute(Mute.Key.SIGNATURE, earlier, "", LocalDate.MAX).matchesFinding("", plain))
        .isFalse();
    assertThat(
            new Mute(Mute.Key.ID, Signatures.computeId(plain), "", LocalDate.MAX)
                .matchesFinding("", earlier))
        .isTrue();
  }
}
