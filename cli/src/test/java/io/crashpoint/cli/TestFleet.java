package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.task.CheckerId;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Real fleet processes in a test's directory. Closing it ends every process that it started. */
final class TestFleet implements AutoCloseable {
  /** Few probes make short tasks, so that there are many exchanges for faults to hit. */
  static final String SHORT_TASKS = "search: {probes: 4}\n";

  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final List<Process> processes = new ArrayList<>();
  private final List<FaultProxy> proxies = new ArrayList<>();
  private final Map<String, String> environment =
      new HashMap<>(
          Map.of(
              "JAVA_OPTS",
              "-Xmx600m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
              "CRASHPOINT_HOME",
              System.getProperty("crashpoint.home")));

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private List<String> urls;
  private CoordinatorClient client;
  private long runCount;

  TestFleet(Path directory) {
    this.directory = directory;
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time until " + description)
          .isLessThan(TIMEOUT);
      Thread.sleep(100);
    }
  }

  static void sendSignal(String signal, List<ProcessHandle> targets) throws Exception {
    String pids =
        targets.stream()
            .filter(ProcessHandle::isAlive)
            .map(target -> " " + target.pid())
            .collect(Collectors.joining());
    new ProcessBuilder("bash", "-c", "kill -" + signal + pids).start().waitFor();
  }

  static List<ProcessHandle> listTree(ProcessHandle root) {
    return Stream.concat(Stream.of(root), root.descendants()).toList();
  }

  /** Runs {@code fleet up} in the subdirectory fleet, and waits until it is ready. */
  Process startFleet(String store, int coordinatorCount, int workerCount, Object... options)
      throws Exception {
    Stream<Object> arguments =
        Stream.of(
            "fleet",
            "up",
            "--data",
            "fleet",
            "--store",
            store,
            "--coordinators",
            coordinatorCount,
            "--workers",
            workerCount);
    Process process =
        startCommand("up", Stream.concat(arguments, Arrays.stream(options)).toArray());
    waitUntil(
        "the fleet is ready",
        () -> Files.exists(directory.resolve("fleet/processes.json")) || !process.isAlive());
    assertThat(process.isAlive()).as(readLog("up")).isTrue();
    List<String> startedUrls = new ArrayList<>();
    readProcessFile().get("urls").forEach(url -> startedUrls.add(url.asText()));
    useCoordinators(startedUrls, Path.of(readProcessFile().get("token_file").asText()));
    return process;
  }

  void useCoordinators(List<String> coordinatorUrls, Path tokenFile) throws IOException {
    urls = coordinatorUrls;
    environment.put("CRASHPOINT_TOKEN", Files.readString(tokenFile));
    client =
        new CoordinatorClient(
            Arrays.stream(getUrls().split(",")).map(URI::create).toList(),
            AccessToken.readOrCreateFile(tokenFile),
            null,
            CheckerId.computeId(
                List.of(
                    Path.of(System.getProperty("crashpoint.home"), "lib").toFile().listFiles())));
  }

  CoordinatorClient getClient() {
    return client;
  }

  HttpResponse<String> sendRequest(int coordinatorIndex, String path, String token)
      throws Exception {
    return httpClient.send(
        HttpRequest.newBuilder(URI.create(urls.get(coordinatorIndex) + path))
            .header("Authorization", "Bearer " + token.strip())
            .timeout(Duration.ofSeconds(10))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Returns the indexes of the coordinators that answer {@code path} with 200 and {@code text}. */
  private List<Integer> listCoordinators(String path, String text) throws Exception {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < urls.size(); index++) {
      try {
        HttpResponse<String> response =
            sendRequest(index, path, environment.get("CRASHPOINT_TOKEN"));
        if (response.statusCode() == 200 && response.body().contains(text)) {
          indexes.add(index);
        }
      } catch (IOException restarting) {
        continue;
      }
    }
    return indexes;
  }

  int findLeader() throws Exception {
    List<Integer> indexes = new ArrayList<>();
    waitUntil(
        "a coordinator leads",
        () -> indexes.addAll(listCoordinators("/metrics", "replica_leader 1")));
    return indexes.get(0);
  }

  void waitUntilHealthy() throws Exception {
    waitUntil(
        "all coordinators are healthy",
        () -> listCoordinators("/health", "").size() == urls.size());
  }

  Process startCommand(String logName, Object... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(
                        Stream.of(Launcher.ROOT.resolve("cli/src/main/bin/crashpoint")),
                        Arrays.stream(arguments))
                    .map(String::valueOf)
                    .toList())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(logName + ".log").toFile()));
    builder.environment().putAll(environment);
    processes.add(builder.start());
    return processes.get(processes.size() - 1);
  }

  /** Returns a new proxy for each coordinator. */
  List<FaultProxy> createProxies() throws IOException {
    List<FaultProxy> created = new ArrayList<>();
    for (String url : getUrls().split(",")) {
      created.add(new FaultProxy(URI.create(url)));
    }
    proxies.addAll(created);
    return created;
  }

  Process startWorker(String name, List<FaultProxy> route) throws IOException {
    return startCommand(
        name,
        "worker",
        "--threads",
        1,
        "--data",
        name,
        "--acknowledgement-log",
        name + ".ndjson",
        "--coordinator",
        route.stream().map(FaultProxy::getUrl).collect(Collectors.joining(",")));
  }

  /** Starts a campaign of {@link #SHORT_TASKS} on the fleet, with its reports in remote/. */
  Process startCampaign(int runCount) throws IOException {
    return startCampaign("runs: " + runCount);
  }

  Process startCampaign(String settings) throws IOException {
    getLauncher().writeFile("campaign.yaml", SHORT_TASKS + settings);
    return startCommand(
        "check", "check", "campaign.yaml", "--output", "remote", "--coordinator", getUrls());
  }

  /**
   * Waits until the ledger has merged more results three times, so that it has committed since the
   * call.
   */
  void waitForProgress() throws Exception {
    long previousCount = -1;
    for (int step = 0; step < 4; step++) {
      long exceededCount = previousCount;
      waitUntil(
          "the campaign has more than " + exceededCount + " results",
          () -> updateRunCount() > exceededCount);
      previousCount = runCount;
    }
  }

  /** Returns the number of the newest campaign's merged runs, or -1 if the ledger does not tell. */
  private long updateRunCount() throws InterruptedException {
    try {
      runCount =
          client.listCampaigns().stream()
              .mapToLong(status -> status.progress().runCount())
              .reduce(-1, (older, newer) -> newer);
      return runCount;
    } catch (IOException unavailable) {
      return -1;
    }
  }

  List<CampaignStatus> listCampaigns() throws Exception {
    return client.retryRequest(TIMEOUT, client::listCampaigns);
  }

  long countRuns(String outputDirectory) throws IOException {
    Path file = directory.resolve(outputDirectory).resolve("runs.ndjson");
    return Files.exists(file) ? Files.readAllLines(file).size() : 0;
  }

  /**
   * Asserts that the campaign passes, has one process's digest, and agrees with the workers' logs.
   */
  JsonNode finishAndAuditCampaign(Process check, String... workerNames) throws Exception {
    proxies.forEach(proxy -> proxy.setMode(FaultProxy.Mode.FORWARD));
    allowLocalCampaigns();
    Launcher launcher = getLauncher();
    // A long local campaign refuses the heap of the fleet's processes.
    new Launcher(directory)
        .runCommand("check", "campaign.yaml", "--output", "local", "--threads", 2)
        .assertStatus(0);
    waitUntil("the campaign ends", () -> !check.isAlive());
    assertThat(check.exitValue()).as(readLog("check")).isZero();
    assertThat(launcher.readSummary("remote").get("campaign_digest"))
        .isEqualTo(launcher.readSummary("local").get("campaign_digest"));
    assertThat(directory.resolve("remote/runs.ndjson"))
        .hasSameTextualContentAs(directory.resolve("local/runs.ndjson"));
    JsonNode audit =
        launcher
            .runCommand(
                Stream.concat(
                        Stream.of(
                            "fleet", "audit", "--coordinator", getUrls(), readCampaignId("check")),
                        Arrays.stream(workerNames).map(name -> name + ".ndjson"))
                    .toArray())
            .assertStatus(0)
            .parseOutput();
    String campaignId = readCampaignId("check");
    assertThat(
            client
                .retryRequest(TIMEOUT, () -> client.fetchStatus(campaignId))
                .progress()
                .runCount())
        .isEqualTo(countRuns("local"));
    return audit;
  }

  String readCampaignId(String logName) throws IOException {
    return Pattern.compile("campaign ([0-9a-f]{12})")
        .matcher(readLog(logName))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  String readLog(String logName) throws IOException {
    return Files.readString(directory.resolve(logName + ".log"));
  }

  /**
   * Later commands get the heap that a check needs to make runs itself, and a fleet's client does
   * not.
   */
  void allowLocalCampaigns() {
    environment.put("JAVA_OPTS", "-Xmx800m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
  }

  Launcher getLauncher() {
    return new Launcher(directory, environment);
  }

  String getUrls() {
    return String.join(",", urls);
  }

  /** Returns the process that {@code fleet up} lists under {@code name}, and its descendants. */
  List<ProcessHandle> listProcesses(String name) throws IOException {
    JsonNode entry =
        readProcessFile().get("processes").findParents("name").stream()
            .filter(process -> process.get("name").asText().equals(name))
            .findFirst()
            .orElseThrow();
    return ProcessHandle.of(entry.get("pid").asLong()).map(TestFleet::listTree).orElse(List.of());
  }

  private JsonNode readProcessFile() throws IOException {
    return new ObjectMapper().readTree(directory.resolve("fleet/processes.json").toFile());
  }

  @Override
  public void close() throws Exception {
    List<ProcessHandle> all =
        processes.stream()
            .filter(Process::isAlive)
            .flatMap(process -> listTree(process.toHandle()).stream())
            .toList();
    sendSignal("CONT", all);
    processes.forEach(Process::destroy);
    for (Process process : processes) {
      process.waitFor(20, TimeUnit.SECONDS);
    }
    all.forEach(ProcessHandle::destroyForcibly);
    for (FaultProxy proxy : proxies) {
      proxy.close();
    }
  }
}
