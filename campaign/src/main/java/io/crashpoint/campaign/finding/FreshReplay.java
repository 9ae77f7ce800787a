package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.ProcessClock;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Replays a finding file in a new JVM. The child skips the command-line parser and the optimizing
 * compiler, which would cost more than one short run does.
 */
public final class FreshReplay {
  private static final long TIMEOUT_MINUTES = 30;

  /** What the child observed. */
  record Result(String traceDigest, double cpuSeconds) {}

  private FreshReplay() {}

  /**
   * The arguments are the finding file, the result file, the target's name, and its adapter,
   * library, dependency and earlier jars as four lists of URIs.
   */
  public static void main(String[] arguments) throws IOException {
    CampaignConfig config = ConfigReader.read(Path.of(arguments[0]));
    TargetBundle bundle =
        new TargetBundle(
            arguments[2],
            splitJars(arguments[3]),
            splitJars(arguments[4]),
            splitJars(arguments[5]),
            splitJars(arguments[6]));
    LoadedTarget target = LoadedTarget.load(bundle);
    Scenario scenario = Build.createScenario(config, target);
    RunOutcome outcome = Simulation.runScenario(target, scenario, RunListener.NONE);
    Files.write(
        Path.of(arguments[1]),
        List.of(
            RunResult.formatDigest(outcome.traceDigest()),
            String.valueOf(ProcessClock.getCpuSeconds())));
    System.exit(0);
  }

  private static List<Path> splitJars(String uris) {
    return Arrays.stream(uris.split(" ", -1))
        .filter(uri -> !uri.isEmpty())
        .map(uri -> Path.of(URI.create(uri)))
        .toList();
  }

  /** A path may contain any separator, but its URI contains no space. */
  private static String joinJars(List<Path> jars) {
    return jars.stream().map(jar -> jar.toUri().toString()).collect(Collectors.joining(" "));
  }

  static Result replayFile(Path file, TargetBundle bundle)
      throws IOException, InterruptedException {
    // A result file, because a library may print to standard output.
    Path resultFile = file.resolveSibling(file.getFileName() + ".result");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.misc.unsafe.memory.access=allow",
            "-XX:-OmitStackTraceInFastThrow",
            "-XX:-UsePerfData"));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("--add-opens="))
        .forEach(command::add);
    command.add("-Xmx" + Runtime.getRuntime().maxMemory());
    String classArchive = System.getProperty("crashpoint.archive");
    if (classArchive != null) {
      command.add("-XX:SharedArchiveFile=" + classArchive);
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(
        List.of(
            FreshReplay.class.getName(),
            file.toString(),
            resultFile.toString(),
            bundle.name(),
            joinJars(bundle.adapterJars()),
            joinJars(bundle.libraryJars()),
            joinJars(bundle.dependencyJars()),
            joinJars(bundle.earlierJars())));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // These variables may select a second collector or a debugger's port.
    builder
        .environment()
        .keySet()
        .removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
    Process process = builder.start();
    try {
      if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
        throw new IllegalStateException(
            "a fresh JVM failed to replay it, or took more than " + TIMEOUT_MINUTES + " minutes");
      }
      List<String> lines = Files.readAllLines(resultFile);
      return new Result(lines.get(0), Double.parseDouble(lines.get(1)));
    } finally {
      process.destroyForcibly();
      Files.deleteIfExists(resultFile);
    }
  }
}
