package io.crashpoint.fleet;

import com.sun.management.OperatingSystemMXBean;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.replica.ReplicaConfig;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.launcher.FreePorts;
import io.crashpoint.launcher.ProcessSupervisor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs coordinators and one-thread workers as child processes on loopback. */
public final class FleetLauncher {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private static final String LOOPBACK = "127.0.0.1";

  /** Where the ledger is kept. */
  public enum Store {
    SQLITE,
    REPLICATED
  }

  private final Path home;
  private final String mainClass;
  private final Path directory;

  /** {@code mainClass} provides the coordinator and worker subcommands. */
  public FleetLauncher(Path home, String mainClass, Path directory) {
    this.home = home;
    this.mainClass = mainClass;
    this.directory = directory.toAbsolutePath().normalize();
  }

  /**
   * Starts every process, and restarts those that end until this JVM exits.
   *
   * @param sources the first content of a replicated store; see {@link FleetSetup#createReplicas}
   */
  public void runFleet(
      Store store,
      int coordinatorCount,
      int workerCount,
      List<String> sources,
      Consumer<String> log)
      throws IOException, InterruptedException {
    try (ProcessSupervisor supervisor = new ProcessSupervisor(directory)) {
      checkStore(store);
      Path coordinatorDirectory = directory.resolve("config").resolve("coordinator");
      CoordinatorSettings settings =
          CoordinatorSettings.readDirectory(coordinatorDirectory, LOOPBACK, 0);
      Path certificateFile =
          settings.tls() == null
              ? null
              : coordinatorDirectory.resolve(CoordinatorSettings.CERTIFICATE_FILE);
      HttpClient httpClient = CoordinatorClient.createHttpClient(certificateFile);
      List<String> urls = new ArrayList<>();
      FleetSetup setup = new FleetSetup(directory.resolve("config"));
      List<Integer> ports =
          store == Store.REPLICATED
              ? prepareReplicas(setup, coordinatorDirectory, coordinatorCount, sources)
              : FreePorts.reservePorts(coordinatorCount);
      for (int port : ports) {
        int index = urls.size();
        List<String> arguments =
            new ArrayList<>(
                List.of(
                    "coordinator", "--data", coordinatorDirectory.toString(), "--port", "" + port));
        if (store == Store.REPLICATED) {
          arguments.addAll(
              List.of("--replica", "" + index, "--state", setup.locateReplica(index).toString()));
        }
        supervisor.startProcess(
            "coordinator",
            "coordinator-" + index,
            createProcess(List.of("-XX:+ExitOnOutOfMemoryError"), arguments));
        urls.add((certificateFile == null ? "http://" : "https://") + LOOPBACK + ":" + port);
      }
      supervisor.waitUntil(
          "every coordinator is healthy",
          START_TIMEOUT,
          () -> urls.stream().allMatch(url -> isHealthy(httpClient, url)));
      for (int index = 0; index < workerCount; index++) {
        supervisor.startProcess(
            "worker",
            "worker-" + index,
            createWorker(index, workerCount, urls, settings.workerToken(), certificateFile));
      }
      supervisor.waitUntil(
          "every worker has reached a coordinator",
          START_TIMEOUT,
          () ->
              IntStream.range(0, workerCount)
                  .allMatch(index -> Files.exists(locateWorker(index).resolve("ready"))));
      Path tokenFile = coordinatorDirectory.resolve(CoordinatorSettings.SUBMITTER_TOKEN_FILE);
      log.accept(
          "The fleet is ready. In another terminal:\n  export %s=$(cat '%s')\n  crashpoint check --coordinator %s\nThe campaigns are at %s/ (any user name; the token is the password)"
              .formatted(
                  AccessToken.ENVIRONMENT_VARIABLE,
                  tokenFile.toString().replace("'", "'\\''"),
                  String.join(" --coordinator ", urls),
                  urls.get(0)));
      supervisor.superviseProcesses(urls, tokenFile, log);
    }
  }

  /** Creates the cluster unless it exists, and returns the HTTP port of each coordinator. */
  private static List<Integer> prepareReplicas(
      FleetSetup setup, Path coordinatorDirectory, int coordinatorCount, List<String> sources)
      throws IOException, InterruptedException {
    ReplicaConfig config = ReplicaConfig.findConfig(coordinatorDirectory);
    if (config == null) {
      List<Integer> ports = FreePorts.reservePorts(2 * coordinatorCount);
      config =
          ReplicaConfig.createConfig(
              IntStream.range(0, coordinatorCount)
                  .mapToObj(
                      index ->
                          new ReplicaConfig.Member(
                              LOOPBACK, ports.get(2 * index), ports.get(2 * index + 1)))
                  .toList());
      setup.createReplicas(config, sources);
    } else if (!sources.isEmpty()) {
      throw new IllegalArgumentException("--from needs a --data directory without a ledger");
    } else if (config.replicas().size() != coordinatorCount) {
      throw new IllegalArgumentException(
          "--coordinators " + coordinatorCount + ": the store has " + config.replicas().size());
    }
    return config.replicas().stream().map(ReplicaConfig.Member::port).toList();
  }

  /** Another kind of store would start empty, and hide the campaigns in the directory. */
  private void checkStore(Store store) throws IOException {
    Path file = directory.resolve("store-kind");
    String name = store.name().toLowerCase(Locale.ROOT);
    if (Files.exists(directory.resolve("config"))
        && Files.exists(file)
        && !Files.readString(file).equals(name)) {
      throw new IllegalArgumentException(
          "--store "
              + name
              + ": "
              + directory
              + " holds a "
              + Files.readString(file)
              + " store; to import its ledger, pass --from with another --data");
    }
    AtomicFiles.replaceFile(file, name);
  }

  private ProcessBuilder createWorker(
      int index,
      int workerCount,
      List<String> urls,
      AccessToken token,
      @Nullable Path certificateFile)
      throws IOException {
    Path workerDirectory = locateWorker(index);
    Files.deleteIfExists(workerDirectory.resolve("ready"));
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "worker",
                "--threads",
                "1",
                "--data",
                workerDirectory.toString(),
                "--acknowledgement-log",
                workerDirectory.resolve("acknowledgements.ndjson").toString(),
                "--java-option=-XX:ActiveProcessorCount=1",
                "--java-option=-XX:MaxRAM=" + Math.max(2L << 30, memoryBytes / (workerCount + 1))));
    urls.forEach(url -> arguments.addAll(List.of("--coordinator", url)));
    if (certificateFile != null) {
      arguments.addAll(List.of("--certificate", certificateFile.toString()));
    }
    ProcessBuilder builder =
        createProcess(
            List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1", "-Xms32m"), arguments);
    builder.environment().put(AccessToken.ENVIRONMENT_VARIABLE, token.getValue());
    return builder;
  }

  private Path locateWorker(int index) {
    return directory.resolve("worker-" + index);
  }

  private ProcessBuilder createProcess(List<String> jvmOptions, List<String> arguments) {
    return new ProcessBuilder(
        ProcessSupervisor.createJavaCommand(
            Stream.concat(Stream.of("-Dcrashpoint.home=" + home), jvmOptions.stream()).toList(),
            mainClass,
            arguments));
  }

  private static boolean isHealthy(HttpClient httpClient, String url) {
    return httpClient
        .sendAsync(
            HttpRequest.newBuilder(URI.create(url + "/health"))
                .timeout(Duration.ofSeconds(5))
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }
}
