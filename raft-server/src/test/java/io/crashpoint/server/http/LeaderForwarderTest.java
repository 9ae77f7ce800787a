package io.crashpoint.server.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.ServerSettings;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderForwarderTest {
  @Test
  void sendsNothingToListenerWithoutPeerKey(@TempDir Path path) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      var nodes = new TreeMap<>(Map.of("B", "127.0.0.1:" + listener.getLocalPort()));
      var config = new ClusterConfig(1, List.of("B"), nodes, ServerSettings.DEFAULTS);
      var addresses = new AddressResolver(new ClusterDirectory(path), config);
      AccessToken token = AccessToken.readOrCreateFile(path.resolve("token"));
      var forwarder = new LeaderForwarder(0, null, addresses, token, peerId -> false);
      var request = new ApiRequest("PUT", "/v1/keys/key", new byte[0], false);

      assertThatThrownBy(() -> forwarder.forwardRequest(request, 1, Duration.ofSeconds(10)).join())
          .hasCauseInstanceOf(ConnectException.class);
    }
  }
}
