package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.FreePorts;
import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.validation.UnorderedValidator;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.http.ApiClient;
import io.crashpoint.trace.codec.TraceDirectoryReader;
import io.crashpoint.transport.NodeAddress;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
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

  /** Lets the build in {@code home} create the cluster, with further options of {@code init}. */
  TestCluster(String home, Path path, int voterCount, ServerSettings settings, String... options)
      throws Exception {
    directory = new ClusterDirectory(path);
    List<String> arguments = new ArrayList<>(List.of("cluster", "init", "--data", path.toString()));
    arguments.addAll(List.of(options));
    FreePorts.reservePorts(voterCount).forEach(port -> arguments.add("127.0.0.1:" + port));
    if (home.equals(HOME)) {
      runCommand(0, arguments.toArray());
    } else {
      assertThat(createProcess(home, arguments).start().waitFor()).isZero();
    }
    ClusterConfig defaults = directory.readConfig();
    config =
        new ClusterConfig(
            defaults.version(),
            defaults.clusterId(),
            defaults.initialVoters(),
            defaults.nodes(),
            settings);
    directory.writeConfig(config);
    if (!home.equals(HOME)) {
      // An earlier release refuses a setting that it does not have.
      File file = path.resolve("cluster.json").toFile();
      ObjectMapper mapper = new ObjectMapper();
      JsonNode json = mapper.readTree(file);
      json.withObject("/settings").remove("segment_bytes");
      mapper.writeValue(file, json);
    }
    token = AccessToken.readFile(directory.getTokenFile());
    client = new ApiClient(token);
  }

  private TestCluster(TestCluster original, Path path) throws IOException {
    directory = new ClusterDirectory(path);
    Files.copy(original.directory.getTokenFile(), directory.getTokenFile());
    Files.copy(original.directory.getPeerKeyFile(), directory.getPeerKeyFile());
    token = original.token;
    client = original.client;
    config = original.config;
    for (int nodeId : original.config.getAddresses().keySet()) {
      addNode(nodeId);
    }
  }

  /** Returns this cluster in the empty directory {@code path}, on other ports and without disks. */
  TestCluster cloneConfiguration(Path path) throws IOException {
    return new TestCluster(this, path);
  }

  /** Runs a command in this process, and returns its error message. */
  static String runCommand(int expectedStatus, Object... arguments) {
    StringWriter errors = new StringWriter();
    int status =
        Main.createCommandLine()
            .setErr(new PrintWriter(errors, true))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    assertThat(status).as("exit status after %s", errors).isEqualTo(expectedStatus);
    return errors.toString();
  }

  /** Creates a cluster in {@code path} from {@code backupFile}, with this one's settings. */
  TestCluster restoreCluster(Path backupFile, Path path, int voterCount) throws Exception {
    return new TestCluster(
        HOME, path, voterCount, config.settings(), "--from", backupFile.toString());
  }

  /** Returns the build directory of {@code release}, such as 0.1.0. */
  static String getHome(String release) {
    String releases = System.getProperty("crashpoint.releases");
    return Path.of(
            Objects.requireNonNull(releases, "crashpoint.releases is not set"), release, "build")
        .toString();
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
    setPort(nodeId, FreePorts.reservePorts(1).get(0));
  }

  void setPort(int nodeId, int port) throws IOException {
    SortedMap<String, String> nodes = new TreeMap<>(config.nodes());
    nodes.put(NodeNames.formatName(nodeId), "127.0.0.1:" + port);
    config = config.withNodes(nodes);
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

  /** Sends SIGTERM, on which a node saves the tail of its trace. */
  void terminateNodes(int... nodeIds) throws InterruptedException {
    for (int nodeId : nodeIds) {
      Process process = processes.remove(nodeId);
      process.destroy();
      assertThat(process.waitFor()).as("exit status of %d", nodeId).isEqualTo(143);
    }
  }

  void signalNode(int nodeId, String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + processes.get(nodeId).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Copies the directory of a running node, which is paused meanwhile. */
  void copyNodeData(int nodeId, Path target) throws IOException, InterruptedException {
    signalNode(nodeId, "STOP");
    copyTree(directory.getNodeDirectory(nodeId), target);
    signalNode(nodeId, "CONT");
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  void restoreFileCopy(int nodeId, Path copy) throws IOException {
    deleteNodeData(nodeId);
    Files.move(copy, directory.getNodeDirectory(nodeId));
  }

  /** Restores {@code copy} without the files by which the server would detect it. */
  void restoreVolumeSnapshot(int nodeId, Path copy) throws IOException {
    Files.deleteIfExists(copy.resolve("marker-state"));

    restoreFileCopy(nodeId, copy);
  }

  void assertStartRefused(int nodeId, String expectedMessage) throws Exception {
    startNodes(nodeId);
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

  /** Asserts that none of the running {@code nodeIds} answers a read for six election timeouts. */
  void assertUnavailable(String target, int... nodeIds) throws Exception {
    for (int nodeId : nodeIds) {
      waitForStatus(nodeId, "it runs", status -> true);
    }
    for (int count = 0; count < 6; count++) {
      Thread.sleep(config.settings().electionTimeoutMillis());
      for (int nodeId : nodeIds) {
        assertThat(sendRequest(nodeId, "GET", target, "").statusCode()).isEqualTo(503);
      }
    }
  }

  void waitForProgress(int nodeId) throws Exception {
    long lastIndex = waitForStatus(nodeId, "it runs", status -> true).get("last_index").asLong();
    waitForStatus(
        nodeId,
        "it applied new entries",
        status -> status.get("applied_index").asLong() >= lastIndex + PROGRESS_ENTRY_COUNT);
  }

  ValidationResult validateTrace() throws IOException {
    TraceDirectoryReader reader = new TraceDirectoryReader(directory.getTraceDirectory());
    return UnorderedValidator.validateTrace(reader.getManifest(), reader::readByNode);
  }

  void assertTracePasses() throws IOException {
    ValidationResult result = validateTrace();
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
