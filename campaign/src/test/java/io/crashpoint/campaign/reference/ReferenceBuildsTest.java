package io.crashpoint.campaign.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceBuildsTest {
  @TempDir Path directory;

  private TargetBundle createBundle(String name) throws IOException {
    Path jar = directory.resolve(name + ".jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry(name + ".class"));
    }
    return new TargetBundle("test", List.of(jar), List.of(jar), List.of());
  }

  private List<ReferenceBuilds.Reference> saveBuilds(
      String outputName,
      TargetBundle bundle,
      List<ReferenceBuilds.Reference> baseline,
      String... findingIds)
      throws IOException {
    Path output = Files.createDirectories(directory.resolve(outputName));
    Map<String, Path> files = new LinkedHashMap<>();
    for (String findingId : findingIds) {
      files.put(findingId, Files.writeString(output.resolve(findingId + ".yaml"), outputName));
    }
    Files.writeString(
        output.resolve(ReferenceBuilds.INDEX),
        ReferenceBuilds.saveBuilds(output, bundle, files, baseline, List.of()));
    return ReferenceBuilds.readReferences(output, output);
  }

  @Test
  void aFindingKeepsItsFirstBuildInEveryLaterOutputDirectory() throws IOException {
    TargetBundle first = createBundle("First");
    TargetBundle second = createBundle("Second");

    List<ReferenceBuilds.Reference> references =
        saveBuilds("second", second, saveBuilds("first", first, List.of(), "old"), "new", "old");

    assertThat(references)
        .allMatch(reference -> reference.directory().startsWith(directory.resolve("second")))
        .map(reference -> reference.findingId() + reference.locateBundle().computeBuildId())
        .containsExactly("old" + first.computeBuildId(), "new" + second.computeBuildId());
  }

  @Test
  void aReferenceKeepsItsLatestFindingFile() throws IOException {
    List<ReferenceBuilds.Reference> baseline =
        saveBuilds("first", createBundle("First"), List.of(), "rare", "frequent");

    assertThat(saveBuilds("second", createBundle("Second"), baseline, "frequent"))
        .map(reference -> Files.readString(reference.locateFindingFile()))
        .containsExactly("first", "second");
  }

  @Test
  void onlyBuildsWithoutAFindingAreDeleted() throws IOException {
    List<ReferenceBuilds.Reference> baseline =
        saveBuilds("output", createBundle("First"), List.of(), "old");
    Path foreignFile = Files.createFile(directory.resolve("output/builds/notes.txt"));

    saveBuilds("output", createBundle("Second"), List.of());

    assertThat(baseline.get(0).directory()).doesNotExist();
    assertThat(foreignFile).exists();
  }

  @Test
  void aMalformedIndexIsRefused() throws IOException {
    Files.writeString(directory.resolve(ReferenceBuilds.INDEX), "old\n");

    assertThatThrownBy(() -> ReferenceBuilds.readReferences(directory, directory))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("but found 'old'");
  }
}
