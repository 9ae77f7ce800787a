package io.crashpoint.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Patroni before 3.0.3 loses acknowledged commits through its etcd3 driver. */
final class EtcdDriverTest {
  @ParameterizedTest
  @CsvSource({
    "3.0.2, 3.4.23, etcd",
    "3.0.3, 3.4.23, etcd3",
    "4.0.6, 3.6.1, etcd3",
    "3.0.2, 3.6.0, Patroni 3.0.2 is safe only with.*"
  })
  void neverPairsOldPatroniWithVersionThreeApi(
      String patroniVersion, String etcdVersion, String expected) throws IOException {
    String script =
        "source deploy/common.sh; patroni() { echo patroni %s; }; etcd() { echo etcd Version: %s; }; choose_etcd_driver"
            .formatted(patroniVersion, etcdVersion);
    Process process =
        new ProcessBuilder("bash", "-c", script)
            .directory(Path.of(System.getProperty("crashpoint.root")).toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip())
        .matches(expected);
  }
}
