package io.crashpoint.fleet;

import com.sun.management.OperatingSystemMXBean;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.launcher.FreePorts;
import io.crashpoint.launcher.ProcessSupervisor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a store, coordinators and one-thread workers as child processes on loopback. The store is
 * started by the scripts in deploy/, as on real machines.
 */
public final class FleetLauncher {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** An only member reads all its data when it stops. Without that checksum, it refuses a copy. */
  private static final Duration POSTGRES_STOP_TIMEOUT = Duration.ofHours(1);

  private static final String LOOPBACK = "127.0.0.1";
  private static final int PORTS_PER_MEMBER = 4;

  /** Where the ledger is kept. */
  public enum Store {
    SQLITE,
    POSTGRES,
    POSTGRES_HA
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

  /** Starts every process, and restarts those that end until this JVM exits. */
  public void runFleet(Store store, int coordinatorCount, int workerCount, Consumer<String> log)
      throws IOException, InterruptedException {
    try (ProcessSupervisor supervisor = new ProcessSupervisor(directory)) {
      checkStore(store);
      if (store != Store.SQLITE) {
        startPostgres(supervisor, store == Store.POSTGRES ? 1 : 3);
      }
      Path coordinatorDirectory = directory.resolve("config").resolve("coordinator");
      CoordinatorSettings settings =
          CoordinatorSettings.readDirectory(coordinatorDirectory, LOOPBACK, 0);
      List<String> urls = new ArrayList<>();
      for (int port : FreePorts.reservePorts(coordinatorCount)) {
        supervisor.startProcess(
            "coordinator",
            "coordinator-" + urls.size(),
            createProcess(
                List.of("-XX:+ExitOnOutOfMemoryError"),
                List.of(
                    "coordinator",
                    "--data",
                    coordinatorDirectory.toString(),
                    "--port",
                    Integer.toString(port))));
        urls.add("http://" + LOOPBACK + ":" + port);
      }
      supervisor.waitUntil(
          "every coordinator is healthy",
          START_TIMEOUT,
          () -> urls.stream().allMatch(FleetLauncher::isHealthy));
      for (int index = 0; index < workerCount; index++) {
        supervisor.startProcess(
            "worker",
            "worker-" + index,
            createWorker(index, workerCount, urls, settings.workerToken()));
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

  /** Another kind of store would start empty, and hide the campaigns in the directory. */
  private void checkStore(Store store) throws IOException {
    Path file = directory.resolve("store-kind");
    String name = store.name().toLowerCase(Locale.ROOT).replace('_', '-');
    if (Files.exists(directory.resolve("config"))
        && Files.exists(file)
        && !Files.readString(file).equals(name)) {
      throw new IllegalArgumentException(
          "--store " + name + ": " + directory + " holds a " + Files.readString(file) + " store");
    }
    AtomicFiles.replaceFile(file, name);
  }

  private void startPostgres(ProcessSupervisor supervisor, int memberCount)
      throws IOException, InterruptedException {
    runScript("check-store-host", List.of(Integer.toString(memberCount), directory.toString()));
    Path configDirectory = directory.resolve("config");
    if (!Files.exists(configDirectory)) {
      List<String> ports =
          FreePorts.reservePorts(memberCount * PORTS_PER_MEMBER).stream()
              .map(String::valueOf)
              .toList();
      runScript(
          "create-config",
          List.of(
              configDirectory.toString(),
              IntStream.range(0, memberCount)
                  .mapToObj(
                      index ->
                          LOOPBACK
                              + ":"
                              + String.join(
                                  ":",
                                  ports.subList(
                                      index * PORTS_PER_MEMBER, (index + 1) * PORTS_PER_MEMBER)))
                  .collect(Collectors.joining(","))));
    }
    for (int index = 0; index < memberCount; index++) {
      for (String role : memberCount == 1 ? List.of("postgres") : List.of("etcd", "patroni")) {
        supervisor.startProcess(
            role,
            role + "-" + index,
            createScript(
                "run-" + role,
                List.of(
                    configDirectory.resolve("store").toString(),
                    Integer.toString(index),
                    directory.resolve("store-" + index).toString())),
            memberCount == 1 ? POSTGRES_STOP_TIMEOUT : ProcessSupervisor.STOP_TIMEOUT);
      }
    }
    supervisor.waitUntil(
        "the store accepts durable commits",
        START_TIMEOUT,
        () -> {
          try {
            return createScript(
                        "check-store-ready", List.of(configDirectory.resolve("store").toString()))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join()
                    .exitValue()
                == 0;
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  private ProcessBuilder createWorker(
      int index, int workerCount, List<String> urls, AccessToken token) throws IOException {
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

  private ProcessBuilder createScript(String name, List<String> arguments) {
    return new ProcessBuilder(
        Stream.concat(
                Stream.of("bash", home.resolve("deploy").resolve(name).toString()),
                arguments.stream())
            .toList());
  }

  private void runScript(String name, List<String> arguments)
      throws IOException, InterruptedException {
    Process process = createScript(name, arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IllegalArgumentException(output.strip());
    }
  }

  private static boolean isHealthy(String url) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection) URI.create(url + "/health").toURL().openConnection();
      connection.setReadTimeout(5_000);
      return connection.getResponseCode() == 200;
    } catch (IOException exception) {
      return false;
    }
  }
}
