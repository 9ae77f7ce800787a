package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A failure never has the exit status, or leaves the report, of a verdict. */
@Tag("long")
class FailureStatusIT {
  @TempDir Path directory;

  /** The Raft target, each of whose runs ends with an error of the JVM. */
  public static final class ExhaustedTarget extends ForwardingTarget {
    public ExhaustedTarget() throws ReflectiveOperationException {
      super(
          (Target)
              Class.forName("io.crashpoint.targets.raft.RaftTarget")
                  .getConstructor()
                  .newInstance());
    }

    @Override
    public TargetNode startNode(NodeEnvironment environment) {
      throw new OutOfMemoryError("Java heap space");
    }
  }

  /** The Raft target, whose runs exhaust the heap as the property {@code exhaustion} specifies. */
  public static final class LeakingTarget extends ForwardingTarget {
    private static Object[] retainedBlocks = {};

    public LeakingTarget() throws ReflectiveOperationException {
      super(new ExhaustedTarget());
    }

    @Override
    public TargetNode startNode(NodeEnvironment environment) {
      if ("reporting".equals(System.getProperty("exhaustion"))) {
        throw new OutOfMemoryError() {
          @Override
          public String getLocalizedMessage() {
            throw this;
          }
        };
      }
      for (int blockBytes = 1 << 20; ; blockBytes /= 32) {
        try {
          while (true) {
            retainedBlocks = new Object[] {retainedBlocks, new byte[blockBytes]};
          }
        } catch (OutOfMemoryError error) {
          if (blockBytes == 0) {
            throw error;
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"reporting", "permanent"})
  void anOutOfMemoryErrorOutsideARunEndsTheCampaign(String exhaustion) throws IOException {
    Path target = RaftVariantBundle.createBundle(directory, LeakingTarget.class);
    Launcher launcher =
        new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx256m -Dexhaustion=" + exhaustion));

    Launcher.Result result =
        launcher.runCommand(
            "check",
            "--target",
            target,
            "--runs",
            4,
            "--threads",
            1,
            "--seed",
            1,
            "--output",
            "out");

    assertThat(result.assertStatus(3).errors()).contains("error: out of memory in a heap of");
  }

  @Test
  void anOutOfMemoryErrorThatSuppressesItselfIsStillReportedAsOne() {
    OutOfMemoryError error = new OutOfMemoryError();
    Exception wrapper = catchIllegalArgumentException(() -> error.addSuppressed(error));
    CommandLine command = Main.createCommandLine("check");

    assertThatThrownBy(
            () ->
                command
                    .getExecutionExceptionHandler()
                    .handleExecutionException(wrapper, command, null))
        .isSameAs(error);
  }

  @ParameterizedTest
  @CsvSource({"long.yaml", "including.yaml"})
  void refusesMoreOperationsThanTheHeapHolds(String fileName) throws IOException {
    Files.writeString(directory.resolve("long.yaml"), "{runs: 1, traffic: {operations: 10000000}}");
    Files.writeString(directory.resolve("including.yaml"), "{runs: 1, include: [long.yaml]}");
    Launcher launcher = new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx256m"));

    assertThat(launcher.runCommand("check", fileName).assertStatus(2).errors())
        .contains("traffic.operations: 10000000 needs a heap of 14306 MiB", "has 256 MiB");
  }

  @Test
  void aRunThatExhaustsTheHeapNamesTheEstimatedSize() throws IOException {
    Files.writeString(
        directory.resolve("large.yaml"), "{runs: 1, full_size: true, traffic: {value_bytes: 1MB}}");
    Launcher launcher = new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx64m"));

    assertThat(launcher.runCommand("check", "large.yaml").assertStatus(3).output())
        .containsPattern("one run may need a heap of \\d+ MiB");
  }

  @Test
  void everyLineOfJavaOptsReachesTheJvm() {
    String options = "-Xmx1g\r\n\n-Draft.mode=fast\n-XshowSettings:properties\n";
    Launcher launcher = new Launcher(directory, Map.of("JAVA_OPTS", options));

    assertThat(launcher.runCommand("--version").assertStatus(0).errors())
        .contains("raft.mode = fast");
  }

  @ParameterizedTest
  @CsvSource({"/dev/full, 3", "printed.yaml, 0"})
  void printScenarioFailsOnAWriteError(String outputFile, int expectedStatus) throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("scenario.yaml", "scenario_seed: 1\nsteps: [settle]");
    String script = "\"$0\" replay scenario.yaml --print-scenario >" + outputFile;
    Path program = Launcher.ROOT.resolve("cli/src/main/bin/crashpoint");

    launcher
        .runProcess(List.of("bash", "-c", script, program.toString()))
        .assertStatus(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "check, 3",
    "check --fail-fast, 3",
    "replay a.yaml, 3",
    "validate trace, 3",
    "verify-target, 3",
    "cluster load, 3",
    "fleet runs, 3",
    "fleet audit, 3",
    "replay --bisect=true a.yaml, 128",
    "replay --bisect a.yaml, 128"
  })
  void aJvmThatRunsNothingGivesNoVerdict(String arguments, int expectedStatus) {
    for (String option : List.of("-Xmx2GB", "-version")) {
      new Launcher(directory, Map.of("JAVA_OPTS", option))
          .runCommand((Object[]) arguments.split(" "))
          .assertStatus(expectedStatus);
    }
  }

  @Test
  void anErrorInTheRunsForChangedCodeIsReported() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path target = RaftVariantBundle.createBundle(directory, ExhaustedTarget.class);
    Path variant = target.resolve("adapter/custom.jar");
    Path movedVariant = Files.move(variant, directory.resolve("custom.jar"));
    launcher
        .runCommand("check", "--target", target, "--runs", 4, "--output", "out")
        .assertStatus(0);
    Files.move(movedVariant, variant);

    launcher
        .runCommand(
            "check",
            "--target",
            target,
            "--library",
            Launcher.buildMutant("ack-before-log-sync"),
            "--runs",
            100,
            "--output",
            "out",
            "--baseline",
            "out")
        .assertStatus(3);

    assertThat(launcher.readSummary("out").get("verdict").asText()).isEqualTo("error");
  }

  @Test
  void aCampaignWaitsForTheJvmOfAKilledCommand() throws Exception {
    CompletableFuture<Launcher.Result> check;
    // This holds the lock for no running command, as such a JVM does.
    try (OutputDirectory output = new OutputDirectory(directory)) {
      check =
          CompletableFuture.supplyAsync(
              () ->
                  new Launcher(directory)
                      .runCommand("check", "--runs", 1, "--output", output.getPath()),
              task -> new Thread(task).start());
      Thread.sleep(3_000);
    }

    check.get().assertStatus(0);
  }

  @Test
  void aReservedOutputDirectoryRefusesAnotherCampaign() throws IOException {
    try (OutputDirectory output = new OutputDirectory(directory)) {
      output.reserveFor(ProcessHandle.current());
    }

    assertThat(
            new Launcher(directory)
                .runCommand("check", "--runs", 1, "--output", directory)
                .assertStatus(2)
                .errors())
        .contains("another campaign is writing");
  }

  @ParameterizedTest
  @CsvSource({
    "--help",
    "--version",
    "check --help",
    "generate-completion",
    "server --help",
    "cluster load --help"
  })
  void aTextThatCannotBeWrittenIsAnError(String arguments) {
    Path program = Launcher.ROOT.resolve("cli/src/main/bin/crashpoint");
    List<String> command =
        List.of("bash", "-c", "\"$0\" " + arguments + " >/dev/full", program.toString());

    assertThat(new Launcher(directory).runProcess(command).assertStatus(3).errors())
        .contains("cannot write to standard output");
  }

  @ParameterizedTest
  @CsvSource({
    "JAVA_OPTS, -Xmx1k",
    "JAVA_TOOL_OPTIONS, -Xmx1k",
    "JAVA_OPTS, -XX:MaxMetaspaceSize=200k"
  })
  void aJvmThatFailsDuringItsStartLeavesNoEarlierPass(String variable, String option)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.runCommand("check", "--runs", 1, "--output", "out").assertStatus(0);

    new Launcher(directory, Map.of(variable, option))
        .runCommand("check", "--runs", 1, "--output", "out")
        .assertStatus(3);

    assertSuperseded(launcher);
  }

  @ParameterizedTest
  @CsvSource({"kill -KILL $$, 137", "kill -TERM $PPID, 143", "kill -KILL $PPID, 137"})
  void aSignalDuringTheStartLeavesNoEarlierPass(String killCommand, int expectedStatus)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.runCommand("check", "--runs", 1, "--output", "out").assertStatus(0);
    Path java =
        launcher.writeFile(
            "jdk/bin/java",
            """
        #!/usr/bin/env bash
        [[ $* == *cli.Main* ]] || exec '%s/bin/java' "$@"
        %s
        """
                .formatted(System.getProperty("java.home"), killCommand));
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));

    new Launcher(directory, Map.of("JAVA_HOME", directory + "/jdk", "JAVA_OPTS", "-Xshare:auto"))
        .runCommand("check", "--runs", 1, "--output=out")
        .assertStatus(expectedStatus);

    assertSuperseded(launcher);
  }

  @Test
  void aMissingJavaLeavesNoEarlierPass() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.runCommand("check", "--runs", 1, "--output", "out").assertStatus(0);

    new Launcher(directory, Map.of("JAVA_HOME", directory + "/missing"))
        .runCommand("check", "--runs", 1, "--output", "out")
        .assertStatus(3);

    assertSuperseded(launcher);
  }

  @Test
  void anUndecodableArgumentLeavesNoEarlierPass() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.runCommand("check", "--runs", 1, "--output", "out").assertStatus(0);
    Path program = Launcher.ROOT.resolve("cli/src/main/bin/crashpoint");

    launcher
        .runProcess(List.of("bash", "-c", "\"$0\" check $'\\xff' --output out", program.toString()))
        .assertStatus(2);

    assertSuperseded(launcher);
  }

  private void assertSuperseded(Launcher launcher) throws IOException {
    assertThat(directory.resolve("out"))
        .isDirectoryNotContaining("glob:**/{summary.json,junit.xml,report.html}");
    assertThat(launcher.readSummary("out/superseded").get("verdict").asText()).isEqualTo("pass");
  }

  /** The time until the limits apply depends on the machine, so this reads them from the JVM. */
  @ParameterizedTest
  @CsvSource({"-Xmx1g, 80", "-XX:GCTimeLimit=90, 90"})
  void theCollectorHasLowerOverheadLimits(String option, int expectedTimePercent) {
    Launcher launcher =
        new Launcher(directory, Map.of("JAVA_OPTS", "-XX:+PrintFlagsFinal " + option));

    assertThat(launcher.runCommand("check", "--version").assertStatus(0).output())
        .containsPattern(" UseParallelGC += true ")
        .containsPattern(" UseGCOverheadLimit += true ")
        .containsPattern(" GCTimeLimit += " + expectedTimePercent + " ")
        .containsPattern(" GCHeapFreeLimit += 20 ");
  }
}
