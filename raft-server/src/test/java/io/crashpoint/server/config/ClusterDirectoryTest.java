package io.crashpoint.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDirectoryTest {
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          2,
          new UUID(1, 2),
          List.of("A"),
          new TreeMap<>(Map.of("A", "127.0.0.1:7001", "B", "[::1]:7002")),
          ServerSettings.DEFAULTS);

  private ClusterDirectory directory;
  private String text;

  @BeforeEach
  void createCluster(@TempDir Path path) throws IOException {
    directory = new ClusterDirectory(path);
    directory.createCluster(CONFIG, null);
    text = Files.readString(directory.getConfigFile());
  }

  @Test
  void readsFileWithByteOrderMarkAndCarriageReturns() throws IOException {
    Files.writeString(
        directory.getConfigFile(),
        "\uFEFF" + text.replace("\n", "\r\n\r\n").replace("BINARY", "binary"));
    assertThat(directory.readConfig()).isEqualTo(CONFIG);
  }

  @ParameterizedTest
  @CsvSource({
    "'\"version\" : 2', '\"version\" : 3', version is 3",
    "0001-0000-000000000002, 0000-0000-000000000000, cluster_id is missing or zero",
    "0001-0000-000000000002, x, UUID",
    "retained_entries, retained, retained_entries",
    ":7001, :70001, is not HOST:PORT",
    "'\"B\"', '\"a\"', repeats a name",
    "'\"B\"', '\"node2\"', not a letter",
    "'\"[::1]:7002\"', null, null",
    "'millis\" : 1000', 'millis\" : 10', electionTimeoutMillis is 10",
    "'millis\" : 1000', 'millis\" : 1500.7', 1500.7",
    "': 2048', ': \"\"', empty String",
    "': 2048', ': null', null",
    "'\"BINARY\"', 1, TraceEncoding",
    "'\"version\" : 2,', '', version",
  })
  void namesCauseOfInvalidFile(String original, String replacement, String expectedMessage)
      throws IOException {
    Files.writeString(directory.getConfigFile(), text.replace(original, replacement));
    assertThatThrownBy(directory::readConfig)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("cluster.json:")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void appliesDefaultsOfOmittedSettings() throws IOException {
    String prefix = text.substring(0, text.lastIndexOf(',', text.indexOf("\"settings\"")));
    for (String suffix :
        List.of("}", ",\"settings\":{}}", ",\"settings\":{\"retained_entries\":2048}}")) {
      Files.writeString(directory.getConfigFile(), prefix + suffix);
      assertThat(directory.readConfig()).isEqualTo(CONFIG);
    }
  }

  @Test
  void repeatsInterruptedCreationWithNewPeerKey() throws IOException {
    String firstKey = Files.readString(directory.getPeerKeyFile());
    Files.move(directory.getConfigFile(), directory.path().resolve("creation-in-progress"));
    directory.createCluster(CONFIG, null);
    assertThat(directory.readConfig()).isEqualTo(CONFIG);
    assertThat(Files.readString(directory.getPeerKeyFile())).isNotEqualTo(firstKey);
    assertThat(directory.path().resolve("creation-in-progress")).doesNotExist();
  }

  @Test
  void neverDeletesNodeThatHasRun() throws IOException {
    Files.move(directory.getConfigFile(), directory.path().resolve("creation-in-progress"));
    Files.writeString(directory.getNodeDirectory(1).resolve("incarnation"), "1 1");
    assertThatThrownBy(() -> directory.createCluster(CONFIG, null))
        .hasMessageContaining("already exists");
    assertThat(directory.getNodeDirectory(0).resolve("hard-state")).exists();
  }

  @Test
  void neverFormatsBesideRemainsOfEarlierCluster() throws IOException {
    Files.delete(directory.getConfigFile());
    Files.delete(directory.getPeerKeyFile());
    Files.move(directory.getNodeDirectory(0), directory.path().resolve("lost"));
    assertThatThrownBy(() -> directory.createCluster(CONFIG, null))
        .hasMessageContaining("already exists");
    assertThat(directory.getNodeDirectory(0)).doesNotExist();
  }
}
