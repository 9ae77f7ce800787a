package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.http.ApiClient;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads within the documented limits, on one voter with a heap of 256 MiB. */
class MemoryLimitIT {
  private static final String VALUE = "x".repeat(65_536);

  private TestCluster cluster;
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1, ServerSettings.DEFAULTS);
    cluster.startNodes(0);
    cluster.retryRequest(0, "PUT", "/v1/keys/key", VALUE);
  }

  @AfterEach
  void stopNode() throws IOException {
    cluster.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void refusesPutsWithoutSnapshotAndAfterRestart() throws Exception {
    int keyCount = 1;
    while (keyCount < 300 && putValue("key" + keyCount) == 200) {
      keyCount++;
    }
    // Without one survivor space, the heap has 247.5 MiB.
    assertThat(keyCount).isEqualTo(248);
    assertThat(putValue("other")).isEqualTo(507);
    cluster.killNodes(0);
    cluster.startNodes(0);
    cluster.retryRequest(0, "GET", "/v1/keys/key", "");
    assertThat(putValue("other")).isEqualTo(507);
    cluster.retryRequest(0, "DELETE", "/v1/keys/key1", "");
    assertThat(putValue("other")).isEqualTo(200);
  }

  @Test
  void answersLargestRequestOnEachConnection() throws Exception {
    byte[] request =
        ("PUT /v1/keys/key?expected=%s HTTP/1.1\r\nAuthorization: %s\r\nContent-Length: 65536\r\n\r\n%s")
            .formatted("%78".repeat(VALUE.length()), cluster.token.formatHeader(), VALUE)
            .getBytes(StandardCharsets.US_ASCII);
    NodeAddress address = cluster.getAddress(0);
    while (sockets.size() < 1000) {
      Socket socket = new Socket(address.host(), address.port());
      sockets.add(socket);
      socket.setSoTimeout(90_000);
      socket.getOutputStream().write(request);
    }
    List<String> statusLines = new ArrayList<>();
    for (Socket socket : sockets) {
      statusLines.add(
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII));
    }
    assertThat(statusLines)
        .contains("HTTP/1.1 200")
        .isSubsetOf("HTTP/1.1 200", "HTTP/1.1 503", "HTTP/1.1 504");
    assertThat(cluster.retryRequest(0, "GET", "/v1/keys/key", "")).isEqualTo(VALUE);
    assertThat(Files.readString(cluster.getLogFile(0))).doesNotContain("OutOfMemoryError");
  }

  /** The first case uses all permits of large requests, and the second all connections. */
  @ParameterizedTest
  @CsvSource({"26, 10000", "1100, 1"})
  void servesLargePutBesideClientsThatPauseInRequestLine(int clientCount, int keyBytes)
      throws Exception {
    byte[] prefix = ("PUT /v1/keys/" + "k".repeat(keyBytes)).getBytes(StandardCharsets.US_ASCII);
    NodeAddress address = cluster.getAddress(0);
    while (sockets.size() < clientCount) {
      Socket socket = new Socket(address.host(), address.port());
      sockets.add(socket);
      socket.getOutputStream().write(prefix);
    }
    // The node does not report that it has read the prefixes.
    Thread.sleep(500);

    String url = address.formatUrl() + "/v1/keys/key?expected=" + VALUE;
    var response =
        new ApiClient(cluster.token).sendRequest("PUT", url, VALUE, Duration.ofSeconds(90));

    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private int putValue(String key) throws Exception {
    return cluster.sendRequest(0, "PUT", "/v1/keys/" + key, VALUE).statusCode();
  }
}
