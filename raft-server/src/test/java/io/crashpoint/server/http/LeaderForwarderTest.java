package io.crashpoint.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.RaftNode;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.transport.ForwardingProofs;
import io.crashpoint.transport.NodeAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderForwarderTest {
  @ParameterizedTest
  @CsvSource({"200, no proof of peer-key", "404, no proof of peer-key", "401, retry"})
  void listenerThatReplacesLeaderGetsNoTokenAndCannotAnswer(
      int status, String expectedMessage, @TempDir Path path) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      var nodes = new TreeMap<>(Map.of("B", "127.0.0.1:" + listener.getLocalPort()));
      var config = new ClusterConfig(1, null, List.of("B"), nodes, ServerSettings.DEFAULTS);
      var addresses = new AddressResolver(new ClusterDirectory(path), config);
      var node =
          (RaftNode)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {RaftNode.class},
                  (proxy, method, arguments) -> new CompletableFuture<>());
      var forwarder =
          new LeaderForwarder(
              0, node, addresses, peerId -> new ForwardingProofs("first", "second"));
      var request = new ApiRequest("PUT", "/v1/keys/key", new byte[0], false);
      var answer = forwarder.forwardRequest(request, 1, Duration.ofSeconds(60));

      try (Socket socket = listener.accept()) {
        var reader =
            new BufferedReader(
                new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
        assertThat(reader.lines().takeWhile(line -> !line.isEmpty()).toList())
            .contains("Crashpoint-Forwarded: first")
            .noneMatch(line -> line.startsWith("Authorization") || line.contains("second"));
        String response =
            "HTTP/1.1 "
                + status
                + " OK\r\nCrashpoint-Forwarded: first\r\nContent-Length: 0\r\n\r\n";
        socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));

        assertThatThrownBy(answer::join).hasMessageContaining(expectedMessage);
      }
    }
  }

  /** The first socket stays open and silent, like that of a machine that lost its power. */
  @Test
  void idleConnectionIsNotReusedAfterThePeerReconnects() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      listener.setSoTimeout(10_000);
      var address = new NodeAddress("127.0.0.1", listener.getLocalPort());
      var connections = new LeaderConnections();
      var request = new ApiRequest("GET", "/v1/keys/key", new byte[0], true);
      var response = connections.sendRequest(address, request, "first");

      try (Socket first = listener.accept()) {
        answerRequest(first);
        assertThat(response.join().status()).isEqualTo(200);
        response = connections.sendRequest(address, request, "first");
        answerRequest(first);
        assertThat(response.join().status()).isEqualTo(200);

        response = connections.sendRequest(address, request, "second");
        assertThat(first.getInputStream().read()).isEqualTo(-1);
        try (Socket second = listener.accept()) {
          answerRequest(second);
          assertThat(response.join().status()).isEqualTo(200);
        }
      }
    }
  }

  private static void answerRequest(Socket socket) throws IOException {
    socket.setSoTimeout(10_000);
    var reader =
        new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
    assertThat(reader.lines().takeWhile(line -> !line.isEmpty()).toList()).isNotEmpty();
    String response = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
  }

  @Test
  void sendsNothingToListenerWithoutPeerKey(@TempDir Path path) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      var nodes = new TreeMap<>(Map.of("B", "127.0.0.1:" + listener.getLocalPort()));
      var config = new ClusterConfig(1, null, List.of("B"), nodes, ServerSettings.DEFAULTS);
      var addresses = new AddressResolver(new ClusterDirectory(path), config);
      var forwarder = new LeaderForwarder(0, null, addresses, peerId -> null);
      var request = new ApiRequest("PUT", "/v1/keys/key", new byte[0], false);

      assertThatThrownBy(() -> forwarder.forwardRequest(request, 1, Duration.ofSeconds(10)).join())
          .hasCauseInstanceOf(ConnectException.class);
    }
  }
}
