package io.crashpoint.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.LibrarySettings;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.target.SettingType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LibrarySettingsTest {
  private static final LibrarySettings UNTYPED = new LibrarySettings(new TestTarget());
  private static final LibrarySettings TYPED =
      new LibrarySettings(
          new TestTarget() {
            @Override
            public Map<String, SettingType> getSettingTypes() {
              return Map.of(
                  "segment_bytes",
                  new SettingType.SizeRange(1, 1 << 20),
                  "depth",
                  new SettingType.IntegerRange(1, 4096),
                  "pre_vote",
                  SettingType.BOOLEAN,
                  "store",
                  new SettingType.OneOf(List.of("Memory", "RocksDB")));
            }
          });

  private static Profile parseProfile(String settings) {
    return ConfigReader.parse("test.yaml", "library: {" + settings + "}").profiles().get(0);
  }

  @ParameterizedTest
  @CsvSource({
    "segment_bytes: 4KiB, segment_bytes, 4096",
    "Segment-Bytes: 1.5 kb, segment_bytes, 1500",
    "depth: 1_000, depth, 1000",
    "pre_vote: FALSE, pre_vote, false",
    "pre_vote: yes, pre_vote, true",
    "store: rocksdb, store, RocksDB"
  })
  void adapterGetsTheCanonicalText(String setting, String name, String expected) {
    assertThat(TYPED.resolveChoices(parseProfile(setting))).containsEntry(name, List.of(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "depth: -1 | 'depth': expected an integer from 1 to 4096, but found '-1'",
        "depth: [4, 4097] | but found '4097'",
        "depth: 4KiB | expected an integer",
        "depth: | expected an integer",
        "segment_bytes: 2MiB | expected a size from 1 to 1MiB",
        "pre_vote: 2 | expected one of false, true, but found '2'",
        "store: disk | expected one of Memory, RocksDB",
        "dept: 1 | no library setting 'dept'",
        "pre_vote: true, prevote: false | 'pre_vote' is given twice"
      })
  void refusesAnInvalidSetting(String setting, String message) {
    assertThatThrownBy(() -> TYPED.resolveChoices(parseProfile(setting)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @Test
  void settingWithoutATypeKeepsItsTextAndIsUnchecked() {
    Profile profile = parseProfile("depth: [1, 9], segment_bytes: 128, store: rocksdb");
    assertThat(UNTYPED.resolveChoices(profile)).containsEntry("store", List.of("rocksdb"));
    assertThat(UNTYPED.listUncheckedValues(profile))
        .isEqualTo(Map.of("depth", List.of("9"), "store", List.of("rocksdb")));
    assertThat(TYPED.listUncheckedValues(profile)).isEmpty();
  }

  @Test
  void settingWithOnlyBooleanChoicesIsABoolean() {
    assertThatThrownBy(() -> UNTYPED.resolveChoices(parseProfile("pre_vote: maybe")))
        .hasMessageContaining("expected one of false, true");
  }
}
