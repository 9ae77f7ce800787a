package io.crashpoint.cli;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.finding.FindingId;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.generation.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Replays a finding file in a new JVM. The child skips the command-line parser and the optimizing
 * compiler, which would cost more than one short run does.
 */
public final class FreshReplay {
  private static final long TIMEOUT_MINUTES = 30;

  /** What the child observed; {@code findingId} is empty without a violation. */
  record Result(String findingId, String traceDigest, double cpuSeconds) {}

  private FreshReplay() {}

  /**
   * The arguments are the finding file, the result file, the target's name and its library jars.
   */
  public static void main(String[] arguments) throws IOException {
    CampaignConfig config = ConfigReader.read(Path.of(arguments[0]));
    TargetBundle bundle =
        TargetBundle.locate(
            Main.getHome(), arguments[2], Arrays.stream(arguments).skip(3).map(Path::of).toList());
    LoadedTarget target = LoadedTarget.load(bundle);
    Scenario scenario = createScenario(config, target);
    RunOutcome outcome = Simulation.runScenario(target, scenario, RunListener.NONE);
    Files.write(
        Path.of(arguments[1]),
        List.of(
            FindingId.compute(outcome),
            RunResult.formatDigest(outcome.traceDigest()),
            String.valueOf(Main.getCpuSeconds())));
    System.exit(ExitStatus.PASS);
  }

  /** Returns the one scenario of a finding or scenario file. */
  static Scenario createScenario(CampaignConfig config, LoadedTarget target) {
    return new ScenarioFactory(config, target.getTarget(), "")
        .createScenario(Schedule.createFresh(0, config.getLong(Option.SEED)));
  }

  static Result replayFile(Path file, String targetName, List<Path> libraryOverrides)
      throws IOException, InterruptedException {
    // A result file, because a library may print to standard output.
    Path resultFile = file.resolveSibling(file.getFileName() + ".result");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-XX:-OmitStackTraceInFastThrow",
            "-XX:-UsePerfData"));
    command.add("-Xmx" + Runtime.getRuntime().maxMemory());
    String classArchive = System.getProperty("crashpoint.archive");
    if (classArchive != null) {
      command.add("-XX:SharedArchiveFile=" + classArchive);
    }
    command.addAll(
        List.of(
            "-Dcrashpoint.home=" + Main.getHome(), "-cp", System.getProperty("java.class.path")));
    command.addAll(
        List.of(FreshReplay.class.getName(), file.toString(), resultFile.toString(), targetName));
    libraryOverrides.forEach(jar -> command.add(jar.toString()));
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
      if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)
          || process.exitValue() != ExitStatus.PASS) {
        throw new IllegalStateException(
            "a fresh JVM failed to replay it, or took more than " + TIMEOUT_MINUTES + " minutes");
      }
      List<String> lines = Files.readAllLines(resultFile);
      return new Result(lines.get(0), lines.get(1), Double.parseDouble(lines.get(2)));
    } finally {
      process.destroyForcibly();
      Files.deleteIfExists(resultFile);
    }
  }
}
