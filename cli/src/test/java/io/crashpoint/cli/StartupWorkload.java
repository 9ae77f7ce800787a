package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.target.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;

/** Builds a target whose workload has no state, and runs a test's code when a node opens it. */
final class StartupWorkload {
  private StartupWorkload() {}

  /**
   * Returns a copy of {@code targetName} with a workload that declares {@code members}, among them
   * {@code runStartup(Path)}. Its jar also gets the files in the subdirectory "sources".
   */
  static Path buildTarget(Path directory, String targetName, String members) throws IOException {
    Path sources = directory.resolve("sources");
    Path services = Files.createDirectories(sources.resolve("META-INF/services"));
    Files.writeString(services.resolve(Workload.class.getName()), "app.TestWorkload");
    Path source =
        Files.writeString(
            Files.createDirectories(sources.resolve("app")).resolve("TestWorkload.java"),
            """
            package app;
            import io.crashpoint.target.workload.*;
            import java.io.*;
            import java.nio.file.*;
            import java.util.*;
            import java.util.concurrent.*;
            public final class TestWorkload implements Workload, WorkloadState {
              %s
              static long openedIndex;
              long appliedIndex = openedIndex;
              public byte[] createCommand(java.util.random.RandomGenerator random, int size) { return new byte[1]; }
              public WorkloadState openState(Path directory) {
                openedIndex = 0;
                try { runStartup(Files.createDirectories(directory)); }
                catch (Exception exception) { throw new IllegalStateException(exception); }
                return new TestWorkload();
              }
              public long getAppliedIndex() { return appliedIndex; }
              public void applyCommand(long index, byte[] command) { appliedIndex = index; }
              public void writeSnapshot(OutputStream output) throws IOException { output.write(0); }
              public void restoreSnapshot(long index, InputStream input) throws IOException { input.read(); appliedIndex = index; }
              public long computeDigest() { return 0; }
            }
            """
                .formatted(members));
    Path target = directory.resolve("target");
    Path installedTarget = Launcher.ROOT.resolve("build/targets/" + targetName);
    new Launcher(directory)
        .runProcess(List.of("cp", "-RL", installedTarget.toString(), target.toString()))
        .assertStatus(0);
    runTool("javac", "--release", "17", "-proc:none", source.toString());
    runTool(
        "jar", "cf", target.resolve("adapter/test.jar").toString(), "-C", sources.toString(), ".");
    return target;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
