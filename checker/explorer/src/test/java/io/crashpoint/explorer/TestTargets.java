package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.targets.raft.RaftTarget;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The Raft library, alone or with a storage bug beside it. */
public final class TestTargets {
  public static final TargetBundle BUNDLE =
      new TargetBundle(
          "raft",
          List.of(locateJar(RaftTarget.class)),
          List.of(locateJar(RaftNode.class)),
          List.of());
  public static final LoadedTarget CORRECT = LoadedTarget.load(BUNDLE);

  /** Storage code that runs at each start of a node. */
  public interface StartHook {
    void accessFiles(Path directory) throws IOException;
  }

  private TestTargets() {}

  public static LoadedTarget addStartHook(StartHook hook) {
    return CORRECT.withTarget(
        new ForwardingTarget(CORRECT.getTarget()) {
          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            hook.accessFiles(environment.getDataDirectory());
            return super.startNode(environment);
          }
        });
  }

  /**
   * Creates {@code name} in place, so a crash before its sync leaves a file that the next start
   * refuses.
   */
  public static void createUnsafely(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.exists(file)) {
      Files.writeString(file, name);
      syncPath(file);
      syncPath(directory);
    } else if (!Files.readString(file).equals(name)) {
      throw new IOException(name + " is incomplete");
    }
  }

  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Loads the library with {@code workload}, whose jar is written into {@code directory}. */
  public static LoadedTarget loadWorkload(Class<?> workload, Path directory) throws IOException {
    Path jar = directory.resolve("workload.jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("META-INF/services/" + Workload.class.getName()));
      output.write(workload.getName().getBytes(StandardCharsets.UTF_8));
      for (Class<?> member : workload.getNestMembers()) {
        String name = member.getName().replace('.', '/') + ".class";
        output.putNextEntry(new ZipEntry(name));
        try (InputStream classFile = member.getResourceAsStream("/" + name)) {
          classFile.transferTo(output);
        }
      }
    }
    return LoadedTarget.load(
        new TargetBundle(
            "raft", List.of(BUNDLE.adapterJars().get(0), jar), BUNDLE.libraryJars(), List.of()));
  }

  public static RunExecutor createExecutor(LoadedTarget target, String config) {
    return new RunExecutor(TestResults.createCampaign(config), target);
  }

  /** Executes a campaign's first run. */
  public static RunResult executeFirstRun(RunExecutor executor) {
    return executor.executeRun(new RunTask(0, Schedule.createFresh(0, 1), 0), new SearchState());
  }

  public static Schedule parseSeed(RunExecutor executor, String seed) {
    return executor.getScenarioFactory().getSchedule(SeedToken.parse(seed));
  }

  /** Runs {@code seed} with no strategy. */
  public static RunOutcome replaySeed(RunExecutor executor, String seed) {
    return Simulation.runScenario(
        executor.getTarget(),
        executor.getScenarioFactory().createScenario(parseSeed(executor, seed)),
        RunListener.NONE);
  }

  private static Path locateJar(Class<?> type) {
    try {
      Path source = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (!Files.isDirectory(source)) {
        return source;
      }
      Path jar = Files.createTempFile("explorer-test", ".jar");
      jar.toFile().deleteOnExit();
      assertThat(
              ToolProvider.findFirst("jar")
                  .orElseThrow()
                  .run(System.out, System.err, "cf", jar.toString(), "-C", source.toString(), "."))
          .isZero();
      return jar;
    } catch (IOException | URISyntaxException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
