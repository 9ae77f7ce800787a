package io.crashpoint.targets.raftserver;

import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.client.RefusedException;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.NodeSet;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A client of the HTTP API on one persistent connection. The JDK's client is not simulated. */
final class HttpKeyClient implements TargetClient {
  static final int PORT = 7100;
  static final String TOKEN = "token";

  /** Long enough to see what the server answers at its own timeout of 10 s. */
  private static final int READ_TIMEOUT_MILLIS = 12_000;

  private static final Pattern HEADER =
      Pattern.compile("content-length: (\\d+)|crashpoint-leader: http://node-(.):\\d+");

  private record Response(int status, String body) {}

  private final int node;
  private final Socket socket = new Socket();
  private final BufferedReader input;
  private int leader = NodeSet.NO_NODE;
  private boolean responsePending;

  HttpKeyClient(ProcessEnvironment environment, int node) throws IOException {
    this.node = node;
    int timeoutMillis = (int) environment.getSettings().electionTimeoutMillis();
    socket.connect(
        new InetSocketAddress(ProcessEnvironment.getHostName(node), PORT), timeoutMillis);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    input =
        new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
  }

  /** Returns whether the server on the node of {@code environment} has finished its recovery. */
  static boolean isReady(ProcessEnvironment environment) {
    try {
      HttpKeyClient client = new HttpKeyClient(environment, environment.getNodeId());
      try {
        return client.sendRequest("GET /v1/status", "").status() == 200;
      } finally {
        client.close();
      }
    } catch (IOException | RefusedException exception) {
      return false;
    }
  }

  @Override
  public @Nullable String readKey(String key) throws IOException, RefusedException {
    Response response = sendRequest("GET /v1/keys/" + key, "");
    return response.status() == 404 ? null : requireStatus(response, 200);
  }

  @Override
  public void writeKey(String key, String value) throws IOException, RefusedException {
    requireStatus(sendRequest("PUT /v1/keys/" + key, value), 200);
  }

  @Override
  public void deleteKey(String key) throws IOException, RefusedException {
    requireStatus(sendRequest("DELETE /v1/keys/" + key, ""), 200);
  }

  @Override
  public @Nullable String compareAndExchange(String key, @Nullable String expected, String value)
      throws IOException, RefusedException {
    String query = expected == null ? "?absent=true" : "?expected=" + expected;
    Response response = sendRequest("PUT /v1/keys/" + key + query, value);
    return switch (response.status()) {
      case 200 -> expected;
      case 404 -> null;
      default -> requireStatus(response, 412);
    };
  }

  @Override
  public void changeVoters(long voters) throws IOException, RefusedException {
    requireStatus(sendRequest("PUT /v1/voters", NodeSet.formatNodes(voters)), 200);
  }

  @Override
  public void requestSnapshot() throws IOException, RefusedException {
    requireStatus(sendRequest("POST /v1/snapshot", ""), 200);
  }

  @Override
  public int getLeader() {
    return leader;
  }

  @Override
  public boolean isReusable() {
    return !responsePending;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static String requireStatus(Response response, int expectedStatus) throws IOException {
    if (response.status() != expectedStatus) {
      throw new IOException("status " + response.status() + ": " + response.body().strip());
    }
    return response.body();
  }

  /** Only the status 504 leaves it open whether a failed request took effect. */
  private Response sendRequest(String methodAndTarget, String body)
      throws IOException, RefusedException {
    responsePending = true;
    String request =
        methodAndTarget
            + " HTTP/1.1\r\nHost: server\r\nAuthorization: Bearer "
            + TOKEN
            + "\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n"
            + body;
    socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
    Response response = readResponse();
    responsePending = false;
    if (response.status() == 409 || response.status() == 503 || response.status() == 507) {
      throw new RefusedException("status " + response.status() + ": " + response.body().strip());
    }
    return response;
  }

  private Response readResponse() throws IOException {
    int status = Integer.parseInt(readLine().split(" ", 3)[1]);
    CharBuffer body = CharBuffer.allocate(0);
    leader = node;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      Matcher header = HEADER.matcher(line.toLowerCase(Locale.ROOT));
      if (header.matches() && header.group(1) != null) {
        body = CharBuffer.allocate(Integer.parseInt(header.group(1)));
      } else if (header.matches()) {
        leader = NodeSet.parseNode(header.group(2));
      }
    }
    while (body.hasRemaining()) {
      if (input.read(body) < 0) {
        throw new EOFException("the connection closed inside a response");
      }
    }
    return new Response(status, body.flip().toString());
  }

  private String readLine() throws IOException {
    String line = input.readLine();
    if (line == null) {
      throw new EOFException("the connection closed before the end of a response");
    }
    return line;
  }
}
