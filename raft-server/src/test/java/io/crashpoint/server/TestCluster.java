package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.FreePorts;
import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.validation.UnorderedValidator;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.NodeAddress;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.http.ApiClient;
import io.crashpoint.trace.codec.TraceDirectoryReader;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Server processes on loopback, which a test starts and kills one by one. */
final class TestCluster implements AutoCloseable {
  static final String HOME = System.getProperty("crashpoint.home");
  static final int PROGRESS_ENTRY_COUNT = 200;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  final ClusterDirectory directory;
  final AccessToken token;
  private final ApiClient client;
  private final SortedMap<Integer, Process> processes = new TreeMap<>();
  private ClusterConfig config;

  TestCluster(Path path, int voterCount, ServerSettings settings) throws Exception {
    this(HOME, path, voterCount, settings);
  }

  /** Lets the build in {@code home} create the cluster. */
  TestCluster(String home, Path path, int voterCount, ServerSettings settings) throws Exception {
    ClusterConfig defaults =
        ClusterInitCommand.createConfig(
            voterCount,
            FreePorts.reservePorts(voterCount).stream().map(port -> "127.0.0.1:" + port).toList());
    config = new ClusterConfig(1, defaults.initialVoters(), defaults.nodes(), settings);
    directory = new ClusterDirectory(path);
    if (home.equals(HOME)) {
      directory.createCluster(config);
    } else {
      ProcessBuilder builder =
          createProcess(home, List.of("cluster", "init", "--data", path.toString()));
      builder.command().addAll(config.nodes().values());
      assertThat(builder.start().waitFor()).isZero();
      directory.writeConfig(config);
    }
    token = AccessToken.readFile(directory.getTokenFile());
    client = new ApiClient(token);
  }

  /** Returns the build directory of {@code release}, such as 0.1.0. */
  static String getHome(String release) {
    String releases = System.getProperty("crashpoint.releases");
    return Path.of(
            Objects.requireNonNull(releases, "crashpoint.releases is not set"), release, "build")
        .toString();
  }

  /** Builds the server of 0.3.0 with the current library in {@code home}, like an embedder. */
  static String createEmbeddingHome(Path home) throws IOException {
    Path jarDirectory = Files.createDirectories(home.resolve("server"));
    for (String source : List.of(getHome("0.3.0"), HOME)) {
      try (Stream<Path> jars = Files.list(Path.of(source, "server"))) {
        for (Path jar : jars.toList()) {
          boolean library =
              jar.getFileName().toString().matches("crashpoint-raft(-[0-9].*)?\\.jar");
          if (library == source.equals(HOME)) {
            Files.copy(jar, jarDirectory.resolve(jar.getFileName()));
          }
        }
      }
    }
    return home.toString();
  }

  /** Returns a builder that runs the packaged service with {@code arguments}. */
  static ProcessBuilder createProcess(String... arguments) {
    return createProcess(HOME, List.of(arguments));
  }

  private static ProcessBuilder createProcess(String home, List<String> arguments) {
    String jvmOptions = "-Xmx256m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC";
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("java.home") + "/bin/java");
    command.addAll(List.of(jvmOptions.split(" ")));
    command.addAll(List.of("-cp", home + "/server/*"));
    command.add(Main.class.getName());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("JAVA_OPTS", jvmOptions);
    builder.environment().remove(AccessToken.ENVIRONMENT_VARIABLE);
    return builder;
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time spent waiting until " + description)
          .isLessThan(TIMEOUT);
      Thread.sleep(50);
    }
  }

  /** Adds an address to cluster.json, and formats nothing. */
  void addNode(int nodeId) throws IOException {
    SortedMap<String, String> nodes = new TreeMap<>(config.nodes());
    nodes.put(NodeNames.formatName(nodeId), "127.0.0.1:" + FreePorts.reservePorts(1).get(0));
    config = new ClusterConfig(1, config.initialVoters(), nodes, config.settings());
    directory.writeConfig(config);
  }

  void startNodes(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      startNode(HOME, nodeId, List.of());
    }
  }

  /** Starts a node of the build in {@code home}. */
  void startNode(String home, int nodeId, List<String> options) throws IOException {
    String name = NodeNames.formatName(nodeId);
    ProcessBuilder builder =
        createProcess(
            home, List.of("server", "--data", directory.path().toString(), "--node", name));
    builder.command().addAll(options);
    builder.redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(nodeId).toFile()));
    processes.put(nodeId, builder.start());
  }

  Path getLogFile(int nodeId) {
    return directory.path().resolve(NodeNames.formatName(nodeId) + ".log");
  }

  /** Sends SIGKILL to nodes that must still be running. */
  void killNodes(int... nodeIds) throws InterruptedException {
    Arrays.stream(nodeIds).forEach(nodeId -> processes.get(nodeId).destroyForcibly());
    for (int nodeId : nodeIds) {
      assertThat(processes.remove(nodeId).waitFor()).as("exit status of %d", nodeId).isEqualTo(137);
    }
  }

  void signalNode(int nodeId, String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + processes.get(nodeId).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Copies the directory of a running node, which is paused meanwhile. */
  void copyNodeData(int nodeId, Path target) throws IOException, InterruptedException {
    signalNode(nodeId, "STOP");
    Path source = directory.getNodeDirectory(nodeId);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
    signalNode(nodeId, "CONT");
  }

  void restoreFileCopy(int nodeId, Path copy) throws IOException {
    deleteNodeData(nodeId);
    Files.move(copy, directory.getNodeDirectory(nodeId));
  }

  /** Restores {@code copy} without the files by which the server would detect it. */
  void restoreVolumeSnapshot(int nodeId, Path copy) throws IOException {
    Files.deleteIfExists(copy.resolve("marker-state"));
    Files.deleteIfExists(directory.path().resolve(NodeNames.formatName(nodeId) + ".identified"));
    restoreFileCopy(nodeId, copy);
  }

  void assertStartRefused(int nodeId, String option, String expectedMessage) throws Exception {
    startNode(HOME, nodeId, List.of(option));
    waitUntil(
        "the node exits or serves",
        () -> !processes.get(nodeId).isAlive() || client.findStatus(getAddress(nodeId)) != null);
    assertThat(Files.readString(getLogFile(nodeId))).contains(expectedMessage);
    assertThat(processes.get(nodeId).exitValue()).isEqualTo(Main.BAD_INPUT_STATUS);
  }

  void deleteNodeData(int nodeId) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.getNodeDirectory(nodeId))) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  NodeAddress getAddress(int nodeId) {
    return config.getAddresses().get(nodeId);
  }

  List<String> getUrls() {
    return config.getAddresses().values().stream().map(NodeAddress::formatUrl).toList();
  }

  HttpResponse<String> sendRequest(int nodeId, String method, String target, String body)
      throws IOException, InterruptedException {
    return client.sendRequest(method, getAddress(nodeId).formatUrl() + target, body, TIMEOUT);
  }

  /** Repeats an idempotent request until it returns 200, and returns that response's body. */
  String retryRequest(int nodeId, String method, String target, String body) throws Exception {
    waitForStatus(nodeId, "it has recovered", status -> true);
    AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
    waitUntil(
        method + " " + target + " succeeds",
        () -> {
          response.set(sendRequest(nodeId, method, target, body));
          return response.get().statusCode() == 200;
        });
    return response.get().body();
  }

  void waitUntilConfirmed(int... nodeIds) throws Exception {
    for (int nodeId : nodeIds) {
      waitForStatus(
          nodeId,
          "it is confirmed",
          status -> status.get("storage_status").asText().equals("confirmed"));
    }
  }

  void waitForProgress(int nodeId) throws Exception {
    long lastIndex = waitForStatus(nodeId, "it runs", status -> true).get("last_index").asLong();
    waitForStatus(
        nodeId,
        "it applied new entries",
        status -> status.get("applied_index").asLong() >= lastIndex + PROGRESS_ENTRY_COUNT);
  }

  void assertTracePasses() throws IOException {
    TraceDirectoryReader reader = new TraceDirectoryReader(directory.getTraceDirectory());
    ValidationResult result =
        UnorderedValidator.validateTrace(reader.getManifest(), reader::readByNode);
    assertThat(result.verdict()).as("%s", result).isEqualTo(Verdict.PARTIAL_PASS);
  }

  JsonNode waitForStatus(int nodeId, String description, Predicate<JsonNode> condition)
      throws Exception {
    AtomicReference<JsonNode> status = new AtomicReference<>();
    waitUntil(
        "node " + nodeId + " reports that " + description,
        () -> {
          status.set(client.findStatus(getAddress(nodeId)));
          return status.get() != null && condition.test(status.get());
        });
    return status.get();
  }

  /** Returns the leader that {@code nodeId} follows. */
  int waitForLeader(int nodeId) throws Exception {
    JsonNode status = waitForStatus(nodeId, "it has a leader", json -> json.hasNonNull("leader"));
    return NodeNames.parseName(status.get("leader").asText());
  }

  @Override
  public void close() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }
}
