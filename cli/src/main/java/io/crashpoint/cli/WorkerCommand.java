package io.crashpoint.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.worker.MemoryBudget;
import io.crashpoint.fleet.worker.TimingLog;
import io.crashpoint.fleet.worker.Worker;
import io.crashpoint.fleet.worker.WorkerSettings;
import io.crashpoint.launcher.ProcessSupervisor;
import io.crashpoint.scenario.setting.ValueType;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Executes tasks for a fleet. */
@Command(name = "worker", description = "Executes the tasks that a fleet's coordinators hand out.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class WorkerCommand implements Callable<Integer> {
  private static final String READY_FILE = "ready";

  @Mixin private CoordinatorOptions coordinators;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      defaultValue = "crashpoint-worker",
      description = "Holds unacknowledged results and cached jars (default: ${DEFAULT-VALUE}).")
  private Path directory;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Simulation threads (default: one a core). A campaign uses as many as memory allows.")
  private @Nullable String threads;

  @Option(
      names = "--run-timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "Kills and retries a run that takes longer (default: ${DEFAULT-VALUE}).")
  private String runTimeout;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      description = "An option for the JVM that executes runs. May be repeated.")
  private List<String> javaOptions = new ArrayList<>();

  @Option(
      names = "--acknowledgement-log",
      paramLabel = "FILE",
      description = "Appends the ledger's answer to each task, for fleet audit.")
  private @Nullable Path acknowledgementLog;

  @Option(
      names = "--timing-log",
      paramLabel = "FILE",
      description = "Appends the times of tasks, runs and requests, for benchmarks/fleet-time.")
  private @Nullable Path timingLog;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ProcessSupervisor.exitWithSupervisor();
    CoordinatorClient client = coordinators.createClient();
    Files.deleteIfExists(directory.resolve(READY_FILE));
    long memoryBytes = readMemoryBytes();
    MemoryBudget.checkMemory(memoryBytes);
    List<String> jvmOptions =
        new ArrayList<>(
            MemoryBudget.listHeapOptions(
                memoryBytes,
                chooseThreadCount(),
                javaOptions + System.getenv("JAVA_OPTS") + System.getenv("JAVA_TOOL_OPTIONS")));
    jvmOptions.addAll(ProcessSupervisor.listUserOptions());
    jvmOptions.addAll(javaOptions);
    try (StopSignal stopSignal = new StopSignal()) {
      Worker.runWorker(
          new WorkerSettings(
              directory,
              chooseThreadCount(),
              memoryBytes,
              CoordinatorOptions.parseDuration("--run-timeout", runTimeout),
              jvmOptions,
              acknowledgementLog,
              new TimingLog(timingLog)),
          client,
          this::announceReadiness,
          stopSignal::isReceived);
    }
    return ExitStatus.PASS;
  }

  /** Returns the container's or the machine's memory, unless -XX:MaxRAM overrides it. */
  private static long readMemoryBytes() {
    VMOption maxRam =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("MaxRAM");
    return maxRam.getOrigin() == VMOption.Origin.VM_CREATION
        ? Long.parseLong(maxRam.getValue())
        : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  private int chooseThreadCount() {
    return threads == null
        ? Runtime.getRuntime().availableProcessors()
        : Main.parseOption("--threads", threads, ValueType.createInteger(1, 4_096)).intValue();
  }

  private void announceReadiness() {
    System.out.println("connected to a coordinator");
    try {
      Files.write(directory.resolve(READY_FILE), new byte[0]);
    } catch (IOException exception) {
      System.err.println("cannot create the file ready: " + exception);
    }
  }
}
