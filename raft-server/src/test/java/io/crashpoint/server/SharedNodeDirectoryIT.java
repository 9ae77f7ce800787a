package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedNodeDirectoryIT {
  @Test
  void secondServerIsRefusedBeforeItWrites(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory.resolve("first"), 1, ServerSettings.DEFAULTS);
        TestCluster other =
            cluster.cloneConfiguration(Files.createDirectory(directory.resolve("second")))) {
      Files.createSymbolicLink(directory.resolve("second/A"), directory.resolve("first/A"));
      cluster.startNodes(0);
      cluster.waitUntilConfirmed(0);

      other.assertStartRefused(0, "is already running");

      assertThat(cluster.retryRequest(0, "PUT", "/v1/keys/key", "value")).contains("index");
    }
  }
}
