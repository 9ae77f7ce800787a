package io.crashpoint.simulator.fake;

import io.crashpoint.target.Capability;
import io.crashpoint.target.InvalidSettingException;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.client.RefusedException;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.target.server.ServerTarget;
import io.crashpoint.trace.Configuration;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;

/** A key-value server whose node A holds all data. Other nodes forward their requests to it. */
public class FakeServer implements ServerTarget {
  private static final int PORT = 7000;
  private static final int MAX_REQUEST_LENGTH = 40;
  private static final String REFUSAL = "!";
  private static final Map<String, String> FIRST_ADDRESSES = new TreeMap<>();
  private static int readCount;
  private static int probeCount;

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(Map.of("bug", List.of("none")));
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(Capability.SINGLE_VOTER);
  }

  @Override
  public boolean needsSynchronizedClocks() {
    return true;
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration voters) throws IOException {
    Files.createFile(environment.getDataDirectory().resolve("log"));
  }

  @Override
  public AutoCloseable startServer(NodeEnvironment environment) throws IOException {
    String bug = environment.getSettings().getLibrarySetting("bug");
    environment.writeLog("starts at " + System.currentTimeMillis());
    Path log = environment.getDataDirectory().resolve("log");
    if (bug.equals("no-restart") && Files.size(log) > 0) {
      throw new IOException("the log is not empty");
    }
    ServerSocket listener = new ServerSocket();
    listener.setReuseAddress(true);
    listener.bind(new InetSocketAddress(PORT));
    new Thread(
            () -> {
              while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                  socket.setSoTimeout(100);
                  String request = new DataInputStream(socket.getInputStream()).readUTF();
                  String response =
                      environment.getNodeId() == 0
                          ? applyRequest(log, request, bug)
                          : forwardRequest(request, environment.getNodeId() == 2 ? bug : "none");
                  new DataOutputStream(socket.getOutputStream()).writeUTF(response);
                } catch (IOException exception) {
                  environment.writeLog(exception + "\n");
                }
              }
            })
        .start();
    return listener;
  }

  private static String forwardRequest(String request, String bug) throws IOException {
    if (bug.equals("voter-refuses")) {
      return REFUSAL;
    }
    boolean stale =
        bug.equals("voter-is-stale") && request.startsWith("once") && !request.endsWith(";");
    if (bug.equals("isolated-voter-is-stale") && !isLeaderReachable()) {
      return request.endsWith(";") ? REFUSAL : "";
    }
    return stale ? "" : sendRequest(ProcessEnvironment.getHostName(0), request);
  }

  private static boolean isLeaderReachable() {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(ProcessEnvironment.getHostName(0), PORT), 20);
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  /** A request is a key to read, or "KEY VALUE;". A crash may leave a part of a record. */
  private static String applyRequest(Path log, String request, String bug) throws IOException {
    if (bug.equals("missing-class")) {
      try {
        throw new NoClassDefFoundError("codec/Names");
      } catch (Throwable exception) {
        return REFUSAL;
      }
    }
    if (bug.equals("probes-once-and-refuses")) {
      if (++probeCount == 1) {
        applyRequest(log, request, "missing-class");
      }
      return REFUSAL;
    }
    if (bug.equals("task-lacks-class-once")) {
      if (++probeCount == 1) {
        new FutureTask<Void>(
                () -> {
                  throw new NoClassDefFoundError("codec/Names");
                })
            .run();
      }
      return REFUSAL;
    }
    boolean oversized = bug.contains("size-limit") && request.length() > MAX_REQUEST_LENGTH;
    if (oversized && bug.equals("size-limit")) {
      return REFUSAL;
    }
    if (bug.equals("ignores-old-deletes") && request.matches("once\\S* ;")) {
      return "";
    }
    if (request.endsWith(";")) {
      Files.writeString(
          log,
          "\n" + request,
          StandardOpenOption.APPEND,
          bug.equals("no-sync") ? StandardOpenOption.WRITE : StandardOpenOption.SYNC);
      return oversized ? REFUSAL : "";
    }
    if (bug.equals("one-read-is-stale") && request.equals("shared-0") && ++readCount == 5) {
      return "";
    }
    if (bug.equals("no-reads")) {
      throw new IOException("reads are off");
    }
    return Files.readAllLines(log).stream()
        .filter(line -> line.startsWith(request + " ") && line.endsWith(";"))
        .map(line -> line.substring(request.length() + 1, line.length() - 1))
        .reduce("", (older, newer) -> newer);
  }

  static String sendRequest(String host, String request) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, PORT), 500);
      socket.setSoTimeout(500);
      new DataOutputStream(socket.getOutputStream()).writeUTF(request);
      return new DataInputStream(socket.getInputStream()).readUTF();
    }
  }

  @Override
  public TargetClient openClient(ProcessEnvironment environment, int node) throws IOException {
    if (environment.getSettings().getLibrarySetting("bug").equals("invalid-client-setting")) {
      throw new InvalidSettingException("client_pool_size", "3", "at least 4");
    }
    String host = ProcessEnvironment.getHostName(node);
    FIRST_ADDRESSES.putIfAbsent(host, InetAddress.getByName(host).getHostAddress());
    boolean cached = environment.getSettings().getLibrarySetting("bug").equals("cached-address");
    return new Client(cached ? FIRST_ADDRESSES.get(host) : host);
  }

  /** The same server with more capabilities. Its client implements no operator's call. */
  public static final class Promising extends FakeServer {
    @Override
    public Set<Capability> getCapabilities() {
      return Set.of(
          Capability.SINGLE_VOTER,
          Capability.EVERY_VOTER_SERVES,
          Capability.CLEAN_STOP,
          Capability.LEADERSHIP_TRANSFER,
          Capability.CLIENT_VOTER_CHANGES);
    }
  }

  /** The same server, whose client acknowledges each voter change without making it. */
  public static final class IgnoringChanges extends FakeServer {
    @Override
    public Set<Capability> getCapabilities() {
      return Set.of(Capability.SMALL_GROUPS, Capability.CLIENT_VOTER_CHANGES);
    }

    @Override
    public TargetClient openClient(ProcessEnvironment environment, int node) throws IOException {
      return new IgnoringClient(super.openClient(environment, node));
    }
  }

  /** Ignores a voter change. */
  public record IgnoringClient(TargetClient client) implements TargetClient {
    @Override
    public String readKey(String key) throws Exception {
      return client.readKey(key);
    }

    @Override
    public void writeKey(String key, String value) throws Exception {
      client.writeKey(key, value);
    }

    @Override
    public void changeVoters(long voters) {}
  }

  /** Opens a connection for each call. */
  public record Client(String host) implements TargetClient {
    @Override
    public String readKey(String key) throws IOException, RefusedException {
      String value = callServer(key);
      return value.isEmpty() ? null : value;
    }

    @Override
    public void writeKey(String key, String value) throws IOException, RefusedException {
      callServer(key + " " + value + ";");
    }

    @Override
    public void deleteKey(String key) throws IOException, RefusedException {
      writeKey(key, "");
    }

    private String callServer(String request) throws IOException, RefusedException {
      String response = sendRequest(host, request);
      if (response.equals(REFUSAL)) {
        throw new RefusedException("refused " + request);
      }
      return response;
    }
  }
}
