package io.crashpoint.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.crashpoint.campaign.output.DurableFiles;
import io.crashpoint.campaign.output.FileManifest;
import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class OutputDirectoryTest {
  private static final String FINDING = "findings/double-vote-000001.yaml";
  private static final String JAR = "builds/0123456789abcdef/library/library.jar";
  private static final List<String> NAMES = List.of("summary.json", "junit.xml", FINDING, JAR);

  @TempDir Path directory;

  @Test
  void keepsTheFinishedCampaignThroughInterruptedOnes() throws IOException {
    runCampaign(directory, "finished", NAMES);
    assertThat(OutputDirectory.locateBaseline(directory, directory)).isEqualTo(directory);

    interruptCampaign();
    interruptCampaign();

    assertThat(directory.resolve("summary.json")).doesNotExist();
    assertThat(readBaseline(directory)).isEqualTo("finished");
  }

  @Test
  void movesEarlierFindingsButNotTheInputOrOtherFiles() throws IOException {
    String earlier = "findings/double-vote-000002.yaml";
    runCampaign(directory, "first", List.of("summary.json", FINDING, earlier));
    Path other = Files.createFile(directory.resolve("findings/notes.yaml"));

    interruptCampaign(directory.resolve(FINDING));

    assertThat(List.of(directory.resolve(FINDING), directory.resolve(earlier), other))
        .filteredOn(Files::exists)
        .containsExactly(directory.resolve(FINDING), other);
    assertThat(directory.resolve("previous/" + earlier)).exists();
    assertThat(directory.resolve("previous/" + FINDING)).exists();
  }

  /** previous/ is the baseline, so it takes no file of a campaign without a summary. */
  @Test
  void movesFindingsWithoutASummaryButNotTheInputOrOtherFiles() throws IOException {
    interruptCampaign();
    Path input = Files.createFile(directory.resolve(FINDING));
    Path earlier =
        Files.writeString(directory.resolve("findings/double-vote-000002.yaml"), "earlier");
    Path other = Files.createFile(directory.resolve("findings/notes.yaml"));

    interruptCampaign(input);

    assertThat(List.of(input, earlier, other))
        .filteredOn(Files::exists)
        .containsExactly(input, other);
    assertThat(readContents(directory)).containsOnlyOnce("earlier");
    assertThat(directory)
        .isDirectoryRecursivelyContaining("glob:**/replaced-*/findings/double-vote-000002.yaml")
        .isDirectoryNotContaining("glob:**/previous");
  }

  @Test
  void keepsAnEditedInputThatANewFindingReplaces() throws IOException {
    runCampaign(directory, "first", NAMES);
    Path input = Files.writeString(directory.resolve(FINDING), "edited");

    for (String content : List.of("second", "third", "fourth")) {
      runCampaign(directory, content, NAMES, input);
    }

    assertThat(readContents(directory)).contains("edited");
  }

  @Test
  void refusesToReplaceAnInputInPrevious() throws IOException {
    runCampaign(directory, "first", NAMES);
    runCampaign(directory, "second", List.of("summary.json"));
    Path previous = directory.resolve("previous");

    for (Path input : List.of(previous, previous.resolve(FINDING), previous.resolve(JAR))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> interruptCampaign(input))
          .withMessageContaining("its own input " + input);
    }

    assertThat(readBaseline(previous)).isEqualTo("first");
    assertThat(directory.resolve("summary.json")).hasContent("second");
  }

  @Test
  void acceptsAnInputInPreviousThatIsNotReplaced() throws IOException {
    runCampaign(directory, "first", NAMES);
    Path foreignJar = directory.resolve("previous/library.jar");
    writeForeignFile(foreignJar, "foreign");

    interruptCampaign(foreignJar);
    interruptCampaign(directory.resolve("previous"));

    assertThat(foreignJar).exists();
    assertThat(readBaseline(directory)).isEqualTo("first");
  }

  @Test
  void movesJarsFromAnotherFileSystem(@TempDir(factory = SharedMemoryFactory.class) Path volume)
      throws IOException {
    Files.createSymbolicLink(directory.resolve("builds"), volume);
    runCampaign(directory, "first", NAMES);
    runCampaign(directory, "second", NAMES);
    assertThat(readBaseline(directory.resolve("previous"))).isEqualTo("first");

    Files.writeString(directory.resolve(JAR), "edited");
    runCampaign(directory, "third", NAMES);
    assertThat(readContents(directory)).contains("edited");

    interruptCampaign(directory.resolve(JAR));
    assertThat(directory.resolve(JAR)).hasContent("third");
  }

  /** Creates a directory on the tmpfs of Linux, which is not the default temporary file system. */
  static final class SharedMemoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "crashpoint-test");
    }
  }

  @Test
  void previousHoldsOnlyTheFilesOfOneCampaign() throws IOException {
    runCampaign(directory, "first", List.of("summary.json", "lines.txt", FINDING, JAR));
    runCampaign(directory, "second", List.of("summary.json"));
    runCampaign(directory, "third", List.of("summary.json"));

    assertThat(directory.resolve("previous").toFile().list())
        .containsExactlyInAnyOrder("summary.json", "runs.ndjson", "crashpoint.manifest");
    assertThat(directory).isDirectoryNotContaining("glob:**/replaced-*");
  }

  @Test
  void aReportWithoutAManifestStaysTheBaselineAndIsNeverDeleted() throws IOException {
    String content = "{\"build\": \"0123456789abcdef\", \"findings\": []}";
    for (String name : NAMES) {
      writeForeignFile(directory.resolve(name), content);
    }
    writeForeignFile(directory.resolve("runs.ndjson"), content);

    interruptCampaign();
    assertThat(readBaseline(directory)).isEqualTo(content);

    runCampaign(directory, "second", NAMES);
    runCampaign(directory, "third", NAMES);
    assertThat(readContents(directory)).filteredOn(content::equals).hasSize(NAMES.size() + 1);
  }

  @Test
  void aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile() throws IOException {
    List<DiskState> states = new ArrayList<>();
    AtomicReference<SimulatedDisk> disk = new AtomicReference<>();
    disk.set(
        new SimulatedDisk(
            DiskImage.EMPTY,
            call -> {
              if (call.kind().isMutation()) {
                states.add(disk.get().captureState());
              }
              return null;
            }));
    Path output = disk.get().getRoot().resolve("out");
    List<String> foreignNames =
        List.of(
            "builds/2027010812000001/service.tar",
            "previous/report.html",
            "report.html",
            "previous/junit.xml");
    runCampaign(output, "first", NAMES);
    runCampaign(output, "second", NAMES);
    for (String name : foreignNames) {
      writeForeignFile(output.resolve(name), name);
    }
    states.clear();
    // The start script does this, without a sync.
    Path superseded = Files.createDirectory(output.resolve(FileManifest.SUPERSEDED));
    for (String name : List.of("summary.json", "junit.xml", "report.html")) {
      Files.move(output.resolve(name), superseded.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
    runCampaign(output, "third", NAMES);
    states.add(disk.get().captureState());

    assertThat(states).hasSizeGreaterThan(50);
    for (int index = 0; index < states.size(); index++) {
      for (Loss loss : List.of(Loss.NONE, Loss.ALL, Loss.createRandom(index))) {
        DiskImage image = states.get(index).createImage(DiskModel.PORTABLE, loss);
        Path crashed = new SimulatedDisk(image, CallInterceptor.NONE).getRoot().resolve("out");
        assertThat(readBaseline(crashed))
            .isIn("third", index == states.size() - 1 ? "third" : "second");

        runCampaign(crashed, "fourth", NAMES);

        assertThat(readBaseline(crashed)).isEqualTo("fourth");
        assertThat(readBaseline(crashed.resolve("previous"))).isIn("second", "third");
        assertThat(readContents(crashed))
            .as("call %d, loss %s", index, loss)
            .containsAll(foreignNames);
      }
    }
  }

  private void interruptCampaign(Path... inputFiles) throws IOException {
    try (OutputDirectory output = new OutputDirectory(directory)) {
      output.startCampaign(List.of(inputFiles));
      output.appendRuns(List.of("interrupted").iterator());
    }
  }

  /** Writes {@code content} to runs.ndjson, and to each file of {@code names}. */
  private static void runCampaign(Path path, String content, List<String> names, Path... inputFiles)
      throws IOException {
    try (OutputDirectory output = new OutputDirectory(path)) {
      output.startCampaign(List.of(inputFiles));
      output.appendRuns(List.of(content).iterator());
      output.writeFiles(
          names.stream()
              .collect(
                  Collectors.toMap(
                      name -> name, name -> content.getBytes(StandardCharsets.UTF_8))));
    }
  }

  /** Asserts that all files of the baseline are of one campaign, and returns their content. */
  private static String readBaseline(Path path) throws IOException {
    Path baseline = OutputDirectory.locateBaseline(path, path);
    String content = Files.readString(baseline.resolve("runs.ndjson")).strip();
    for (String name : NAMES) {
      assertThat(Files.readString(FileManifest.locateFile(baseline, name)))
          .as(name)
          .isEqualTo(content);
    }
    return content;
  }

  private static void writeForeignFile(Path file, String content) throws IOException {
    DurableFiles.writeFile(
        file,
        new ByteArrayInputStream(content.getBytes(StandardCharsets.UTF_8)),
        "foreign.partial");
  }

  private static List<String> readContents(Path path) throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(path)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.add(Files.readString(file));
      }
    }
    return contents;
  }

  @Test
  void anInterruptedCampaignStandsForItsBaselineUntilItFinishes() throws IOException {
    Path lastNight = directory.resolve("last-night");
    Path tonight = directory.resolve("tonight");
    runCampaign(lastNight, "earlier", NAMES);

    for (Path baseline : List.of(lastNight, tonight)) {
      Path located = OutputDirectory.locateBaseline(baseline, tonight);
      try (OutputDirectory output = new OutputDirectory(tonight)) {
        output.startCampaign(List.of(located));
        output.copyBaseline(located);
      }
      Path copy = OutputDirectory.locateBaseline(tonight, directory.resolve("tomorrow"));
      assertThat(copy.resolve(FINDING)).hasSameBinaryContentAs(lastNight.resolve(FINDING));
      assertThat(copy.resolve("summary.json"))
          .hasSameBinaryContentAs(lastNight.resolve("summary.json"));
    }

    runCampaign(tonight, "finished", NAMES);
    assertThat(OutputDirectory.locateBaseline(tonight, directory.resolve("tomorrow")))
        .isEqualTo(tonight);
    assertThat(tonight.resolve("unfinished-campaign-baseline")).doesNotExist();
  }
}
