package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A campaign checks, saves and replays the build that the user named, and no correct decoy. */
@Tag("long")
class CheckedInputsIT {
  @TempDir Path directory;
  private Launcher launcher;
  private Path correctJar;
  private Path faultyJar;

  /** The Raft target, whose nodes cannot start with the system property raft.mode. */
  public static final class PropertyTarget extends ForwardingTarget {
    public PropertyTarget() throws ReflectiveOperationException {
      super(
          (Target)
              Class.forName("io.crashpoint.targets.raft.RaftTarget")
                  .getConstructor()
                  .newInstance());
    }

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      if ("it's \"on\"".equals(System.getProperty("raft.mode"))) {
        throw new IOException("unsupported raft.mode");
      }
      return super.startNode(environment);
    }
  }

  @BeforeEach
  void createFaultyBundle() throws IOException {
    launcher = new Launcher(directory);
    launcher.writeFile("crash.yaml", BaselineChainIT.LOG_CRASH);
    TargetBundle bundled = TargetBundle.locate(Main.getHome(), "raft", List.of());
    correctJar = bundled.libraryJars().get(0);
    Files.copy(
        bundled.adapterJars().get(0),
        Files.createDirectories(directory.resolve("raft/adapter")).resolve("adapter.jar"));
    faultyJar =
        Files.copy(
            Launcher.buildMutant("ack-before-log-sync"),
            Files.createDirectories(directory.resolve("raft/library")).resolve("library.jar"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "crash.yaml --target ./raft",
        "target.yaml",
        "crash.yaml --library raft/library",
        "crash.yaml --library raft/library/library.jar"
      })
  void eachWayToNameABuildAndEachPrintedCommandShowsItsBug(String arguments) throws IOException {
    launcher.writeFile("target.yaml", BaselineChainIT.LOG_CRASH + "target: raft/");

    launcher.runCommand((Object[]) ("check --output out " + arguments).split(" ")).assertStatus(1);

    assertPrintedCommandsViolate();
  }

  @Test
  void thePageOfAnEditedInstallationReplaysElsewhereAndFromPrevious() throws IOException {
    Path home = Files.createDirectory(directory.resolve("home"));
    Files.createSymbolicLink(home.resolve("lib"), Main.getHome().resolve("lib"));
    Files.move(
        directory.resolve("raft"), Files.createDirectory(home.resolve("targets")).resolve("raft"));
    new Launcher(
            directory,
            Map.of(
                "CRASHPOINT_HOME",
                home.toString(),
                "JAVA_OPTS",
                "-Xshare:auto -XX:TieredStopAtLevel=1"))
        .runCommand("check", "crash.yaml", "--output", "out")
        .assertStatus(1);
    launcher.runCommand("check", "crash.yaml", "--output", "out").assertStatus(0);

    assertPageCommandViolates(directory.resolve("out/previous"));
  }

  @Test
  void aJarThatIsRebuiltDuringTheCampaignIsNeitherCheckedNorSaved() throws IOException {
    Object[] arguments = {"check", "crash.yaml", "--library", faultyJar, "--output", "out"};
    // The campaign's two JVMs are started separately, which fixes the instant of the rebuild.
    new Launcher(directory, Map.of("JAVA_OPTS", "-Dcrashpoint.restartCpuSeconds=-1"))
        .runCommand(arguments)
        .assertStatus(ExitStatus.RESTART);
    Files.write(faultyJar, Files.readAllBytes(correctJar));

    new Launcher(directory, Map.of("JAVA_OPTS", "-Dcrashpoint.restarted=true"))
        .runCommand(arguments)
        .assertStatus(1);

    assertPrintedCommandsViolate();
  }

  @Test
  void aSystemPropertyReachesTheChildJvmAndThePrintedCommands() throws IOException {
    Path target = RaftVariantBundle.createBundle(directory, PropertyTarget.class);

    new Launcher(
            directory,
            Map.of(
                "JAVA_TOOL_OPTIONS", "-Draft.mode=\"it's \"'\"on\"' -Dhttps.proxyPassword=secret"))
        .runCommand("check", "crash.yaml", "--fail-fast", "--target", target, "--output", "out")
        .assertStatus(1);

    assertPrintedCommandsViolate();
    assertThat(directory.resolve("out/report.html")).content().doesNotContain("secret");
  }

  @Test
  void aCopyOfTheLibraryOnTheModulePathIsNotChecked() {
    new Launcher(
            directory,
            Map.of("JAVA_OPTS", "--add-modules=ALL-MODULE-PATH --module-path=" + correctJar))
        .runCommand("replay", "crash.yaml", "--library", faultyJar)
        .assertStatus(1);
  }

  @Test
  void theChildJvmGetsAnApiJarThatIsOnlyOnTheModulePath() throws IOException {
    Map<Boolean, String> paths;
    try (Stream<Path> jars = Files.list(Main.getHome().resolve("lib"))) {
      paths =
          jars.map(Path::toString)
              .collect(
                  Collectors.partitioningBy(
                      jar -> jar.contains("crashpoint-target-api"), Collectors.joining(":")));
    }
    String options =
        "-Xshare:auto --add-modules=ALL-MODULE-PATH -p "
            + paths.get(true)
            + " -cp "
            + paths.get(false);

    new Launcher(directory, Map.of("JAVA_OPTS", options))
        .runCommand("check", "crash.yaml", "--library", faultyJar)
        .assertStatus(1);
  }

  @Test
  void aSavedFindingMayNameItsTargetByTheAdapterClassAsJUnitDoes() throws IOException {
    launcher.writeFile(
        "saved.yaml",
        BaselineChainIT.LOG_CRASH
            + Launcher.CURRENT_VERSION
            + "finding: {id: saved}\ntarget: io.crashpoint.targets.raft.RaftTarget");
    launcher.writeFile("gate.yaml", BaselineChainIT.IDLE + "saved_findings: saved.yaml");

    launcher.runCommand("check", "gate.yaml", "--target", "./raft").assertStatus(1);
  }

  /** The class path of a JUnit test always has them. */
  @Test
  void theCheckersOwnJarsAmongTheDependenciesChangeNoRun() throws IOException {
    Path bundle = directory.resolve("bundle");
    launcher
        .runProcess(List.of("cp", "-RL", Main.getHome() + "/targets/ratis", bundle.toString()))
        .assertStatus(0);
    try (var jars = Files.newDirectoryStream(Main.getHome().resolve("lib"), "crashpoint-*")) {
      for (Path jar : jars) {
        Files.copy(jar, bundle.resolve("dependencies/checker-" + jar.getFileName()));
      }
    }
    Path file = launcher.writeFile("settle.yaml", "scenario_seed: 1\nsteps: [settle]");

    assertThat(launcher.runCommand("replay", file, "--target", bundle).assertStatus(0).output())
        .isEqualTo(launcher.runCommand("replay", file, "--target", "ratis").output());
  }

  @Test
  void anAppleDoubleFileInTheLibraryIsNoClass() throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(faultyJar)) {
      Files.writeString(jar.getPath("io/crashpoint/raft/._RaftNode.class"), "resource fork");
    }

    launcher.runCommand("check", "crash.yaml", "--library", faultyJar).assertStatus(1);
  }

  @Test
  void aKilledChildJvmIsReplaced() throws Exception {
    CompletableFuture<Launcher.Result> check =
        CompletableFuture.supplyAsync(
            () -> launcher.runCommand("check", "crash.yaml", "--library", faultyJar));
    Optional<ProcessHandle> child = Optional.empty();
    while (child.isEmpty() && !check.isDone()) {
      Thread.sleep(5);
      child =
          ProcessHandle.current()
              .descendants()
              .filter(
                  process -> process.info().commandLine().orElse("").contains(faultyJar.toString()))
              .flatMap(ProcessHandle::children)
              .filter(
                  process -> process.info().commandLine().orElse("").contains("-XX:-UsePerfData"))
              .findFirst();
    }

    assertThat(child.orElseThrow().destroyForcibly()).isTrue();

    check.get().assertStatus(1);
  }

  private void assertPrintedCommandsViolate() throws IOException {
    String command = launcher.readSummary("out").requiredAt("/findings/0/replay").asText();
    launcher.runProcess(List.of("bash", "-c", command)).assertStatus(1);
    assertPageCommandViolates(directory.resolve("out"));
  }

  private static void assertPageCommandViolates(Path output) throws IOException {
    Matcher link =
        Pattern.compile("href=\"(findings/.*?)\"")
            .matcher(Files.readString(output.resolve("report.html")));
    assertThat(link.find()).isTrue();
    Matcher matcher =
        Pattern.compile("<pre class=\"command\">(.*?)</pre>")
            .matcher(Files.readString(output.resolve(link.group(1))));
    assertThat(matcher.find()).isTrue();
    new Launcher(output)
        .runProcess(
            List.of(
                "bash",
                "-c",
                "PATH=$0:$PATH; " + matcher.group(1),
                Launcher.ROOT.resolve("cli/src/main/bin").toString()))
        .assertStatus(1);
  }
}
