package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.trace.codec.TraceEncoding;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends each request to a follower, so that forwarding must preserve its meaning. */
class HttpApiIT {
  /** The long election timeout keeps the leader on a loaded machine. */
  private static final ServerSettings SETTINGS =
      new ServerSettings(100, 3000, 0, 0, 0, TraceEncoding.NDJSON, 1 << 20);

  private static TestCluster cluster;
  private static int leader;
  private static int follower;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 3, SETTINGS);
    cluster.startNodes(0, 1, 2);
    leader = cluster.waitForLeader(0);
    follower = (leader + 1) % 3;
    cluster.retryRequest(follower, "PUT", "/v1/keys/ready", "");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void putsComparesAndDeletes() throws Exception {
    assertResponse(404, "does not exist", "GET", "/v1/keys/a", "");
    assertResponse(404, "does not exist", "PUT", "/v1/keys/a?expected=", "x");
    assertResponse(200, "index", "PUT", "/v1/keys/a?absent=true", "");
    assertResponse(412, "", "PUT", "/v1/keys/a?absent=true", "x");
    assertResponse(200, "index", "PUT", "/v1/keys/a?expected=", "é;1");
    assertResponse(412, "é;1", "PUT", "/v1/keys/a?expected=other", "x");
    assertResponse(200, "index", "PUT", "/v1/keys/a?expected=%C3%A9;1", "second");
    assertResponse(200, "second", "GET", "/v1/keys/a", "");
    assertResponse(200, "index", "DELETE", "/v1/keys/a", "");
    assertResponse(404, "does not exist", "GET", "/v1/keys/a", "");
    assertResponse(200, "index", "POST", "/v1/snapshot", "");
  }

  @Test
  void keepsKeysOfArbitraryBytesApart() throws Exception {
    assertThat(sendBytes(formatRequest("PUT /v1/keys/\u00ff{+}/../x", "raw"))).contains(" 200 ");
    assertResponse(200, "raw", "GET", "/v1/keys/%FF%7B%2B%7D/../x", "");
    assertResponse(404, "", "GET", "/v1/keys/%FE%7B%2B%7D/../x", "");
    assertResponse(404, "", "GET", "/v1/keys/%FF%7B%20%7D/../x", "");
  }

  @Test
  void refusesBadInputWithoutEffect() throws Exception {
    assertResponse(400, "expected=VALUE", "PUT", "/v1/keys/b?expect=1", "x");
    assertResponse(400, "expected=VALUE", "PUT", "/v1/keys/b?expected=1&absent=true", "x");
    assertResponse(400, "[expected]", "DELETE", "/v1/keys/b?expected=1", "");
    assertResponse(405, "GET, PUT or DELETE", "POST", "/v1/keys/b", "x");
    assertResponse(413, "65536", "PUT", "/v1/keys/b", "x".repeat(65_537));
    assertResponse(413, "65536", "PUT", "/v1/keys/b", "x".repeat(10_000_000));
    assertResponse(400, "1025 bytes", "PUT", "/v1/keys/" + "k".repeat(1025), "x");
    assertResponse(400, "unknown endpoint", "GET", "/", "");
    assertResponse(400, "such as A,B,D", "PUT", "/v1/voters", "");
    assertResponse(400, "A is named twice", "PUT", "/v1/voters", "A,A");
    assertResponse(400, "A is named twice", "PUT", "/v1/voters", "A,B, a");
    assertResponse(400, "such as A,B,D", "PUT", "/v1/voters", "A,,B");
    assertResponse(400, "Z has no address", "PUT", "/v1/voters", "A,Z");
    assertResponse(409, "at least 3", "PUT", "/v1/voters", "A,B");
    assertResponse(200, "[\"A\",\"B\",\"C\"]", "PUT", "/v1/voters", "\uFEFFa, b,c\r\n");
    assertThat(sendBytes("PUT /v1/keys/b HTTP/1.1\r\nContent-Length: 1\r\n\r\nx"))
        .contains(" 401 ");
    assertThat(sendBytes("PUT /v1/keys/b HTTP/1.1\r\nAuthorization: Bearer x\r\n\r\n"))
        .contains(" 401 ");
    assertThat(sendBytes(formatRequest("PUT /v1/keys/b%zz", "x"))).contains("percent-encoding");
    assertResponse(404, "", "GET", "/v1/keys/b", "");
    assertResponse(200, "index", "PUT", "/v1/keys/" + "k".repeat(1024), "x".repeat(65_536));
  }

  @Test
  void refusesPutsWhileStoreExceedsItsShareOfHeap() throws Exception {
    int keyCount = 260;
    String value = "x".repeat(65_536);
    List<Integer> statuses = new ArrayList<>();
    for (int key = 0; key < keyCount; key++) {
      statuses.add(
          cluster.sendRequest(follower, "PUT", "/v1/keys/large" + key, value).statusCode());
    }
    // 248 puts exceed 1/16 of the usable heap. Other tests may have left one value of this size.
    assertThat(statuses).containsOnly(200, 507).isSorted();
    assertThat(statuses.indexOf(507)).isBetween(247, 248);
    assertResponse(507, "delete keys", "PUT", "/v1/keys/d", "x");
    for (int key = 0; key < keyCount / 2; key++) {
      assertResponse(200, "index", "DELETE", "/v1/keys/large" + key, "");
    }
    assertResponse(200, "index", "POST", "/v1/snapshot", "");
    assertResponse(200, "index", "PUT", "/v1/keys/d", "x");
  }

  @Test
  void refusesAmbiguousTargetsAndOversizedExpectedValue() throws Exception {
    assertResponse(200, "index", "PUT", "/v1/keys/e", "a b");
    assertResponse(400, "%2B", "PUT", "/v1/keys/e?expected=a+b", "x");
    assertThat(sendBytes(formatRequest("PUT /v1/keys/e#7?absent=true", "x")))
        .contains(" 400 ", "%23");
    assertResponse(413, "65536", "PUT", "/v1/keys/e?expected=" + "x".repeat(65_537), "x");
    assertResponse(200, "a b", "GET", "/v1/keys/e", "");
  }

  @Test
  void leavesConnectionsOfLeaderFreeAfterForwardedBurst() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      List<Socket> burst = openSockets(follower, sockets);
      cluster.signalNode(leader, "STOP");
      sendOnEachSocket(burst, "GET /v1/keys/ready");
      Thread.sleep(500);
      cluster.signalNode(leader, "CONT");
      for (Socket socket : burst) {
        assertThat(socket.getInputStream().read()).isEqualTo('H');
      }
      List<Socket> clients = openSockets(leader, sockets);
      sendOnEachSocket(clients, "GET /v1/status");
      for (Socket socket : clients) {
        assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void keepsDataPrivate() throws Exception {
    for (Path path :
        List.of(
            cluster.directory.getNodeDirectory(follower), cluster.directory.getTraceDirectory())) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void leavesPausedLeaderOnceAnotherIsElected(@TempDir Path directory) throws Exception {
    try (TestCluster three =
        new TestCluster(
            directory, 3, new ServerSettings(100, 1500, 0, 0, 0, TraceEncoding.NDJSON, 1 << 20))) {
      three.startNodes(0, 1, 2);
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        three.retryRequest(nodeId, "PUT", "/v1/keys/k", "before");
      }
      three.waitUntilConfirmed(0, 1, 2);
      int leader = three.waitForLeader(0);
      int healthy = (leader + 1) % 3;
      three.signalNode(leader, "STOP");
      FutureTask<HttpResponse<String>> write =
          new FutureTask<>(() -> three.sendRequest(healthy, "PUT", "/v1/keys/k", "during"));
      new Thread(write).start();
      HttpResponse<String> read = three.sendRequest(healthy, "GET", "/v1/keys/k", "");
      assertThat(read.body()).isEqualTo("before");
      assertThat(write.get().statusCode()).isEqualTo(504);
      assertThat(write.get().body()).contains("the leader was replaced");
      assertThat(three.sendRequest(healthy, "GET", "/v1/keys/k", "").body()).isEqualTo("before");
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    String put = formatRequest("PUT /v1/keys/c", "one").replace("Connection: close\r\n", "");
    assertThat(sendBytes(put + formatRequest("GET /v1/keys/c", "")))
        .containsSubsequence(" 200 ", "index", " 200 ", "one");
  }

  @Test
  void survivesMutatedRequests() throws Exception {
    Random random = new Random(1);
    List<String> requests =
        List.of(
            formatRequest("PUT /v1/keys/fuzz%41?expected=%00x", "value"),
            formatRequest("PUT /v1/voters", "A,B,?,?,?"),
            formatRequest("GET /v1/status", ""),
            formatRequest("PUT /v1/keys/fuzz", "1\r\nx\r\n0\r\n\r\n")
                .replaceAll("Content-Length: \\d+", "Transfer-Encoding: chunked"));
    int responseCount = 0;
    for (int iteration = 0; iteration < 1500; iteration++) {
      StringBuilder request = new StringBuilder(requests.get(iteration % requests.size()));
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        int index = random.nextInt(random.nextBoolean() ? 36 : request.length());
        char character =
            random.nextBoolean()
                ? (char) random.nextInt(256)
                : "%?&#=/ \r\n".charAt(random.nextInt(9));
        request.replace(index, index + random.nextInt(2), String.valueOf(character));
      }
      String response = sendBytes(request.toString());
      assertThat(response).as("%s", request).matches("(?s)|HTTP/1.1 [24].*");
      responseCount += response.isEmpty() ? 0 : 1;
    }
    assertThat(responseCount).isGreaterThan(500);
    assertResponse(200, "", "GET", "/v1/keys/ready", "");
  }

  private static List<Socket> openSockets(int nodeId, List<Socket> allSockets) throws IOException {
    NodeAddress address = cluster.getAddress(nodeId);
    int firstIndex = allSockets.size();
    while (allSockets.size() < firstIndex + 750) {
      allSockets.add(new Socket(address.host(), address.port()));
    }
    return List.copyOf(allSockets.subList(firstIndex, allSockets.size()));
  }

  private static void sendOnEachSocket(List<Socket> sockets, String methodAndTarget)
      throws IOException {
    String request = formatRequest(methodAndTarget, "").replace("Connection: close\r\n", "");
    for (Socket socket : sockets) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
    }
  }

  private static String formatRequest(String methodAndTarget, String body) {
    return String.join(
        "\r\n",
        methodAndTarget + " HTTP/1.1",
        "Authorization: " + cluster.token.formatHeader(),
        "Connection: close",
        "Content-Length: " + body.length(),
        "",
        body);
  }

  /** Sends {@code request}, closes the sending half, and returns all that the node sends. */
  private static String sendBytes(String request) throws IOException {
    NodeAddress address = cluster.getAddress(follower);
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }

  private static void assertResponse(
      int expectedStatus, String expectedText, String method, String target, String body)
      throws Exception {
    HttpResponse<String> response = cluster.sendRequest(follower, method, target, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    assertThat(response.body()).contains(expectedText);
  }
}
