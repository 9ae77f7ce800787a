package io.crashpoint.campaign.library;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedBuildsTest {
  @TempDir Path directory;

  private TargetBundle createBundle(String name) throws IOException {
    Path jar = directory.resolve(name + ".jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry(name + ".class"));
    }
    return new TargetBundle("test", List.of(jar), List.of(jar), List.of());
  }

  @Test
  void keepsTheBuildsOfThisAndThePreviousCampaign() throws IOException {
    Path summary = directory.resolve("summary.json");
    List<String> buildIds = new ArrayList<>();
    Path builds = Files.createDirectory(directory.resolve("builds"));
    Files.createFile(builds.resolve("notes.txt"));
    for (String name : List.of("First", "Second", "Third")) {
      TargetBundle bundle = createBundle(name);
      Map<String, Path> jars = SavedBuilds.listJars(bundle);
      SavedBuilds.deleteOtherBuilds(directory, jars.keySet(), summary);
      for (String path : jars.keySet()) {
        OutputDirectory.writeFile(directory.resolve(path), Files.readAllBytes(jars.get(path)));
      }
      buildIds.add(bundle.computeBuildId());
      Files.writeString(summary, "{\"build\": \"" + bundle.computeBuildId() + "\"}");
    }

    assertThat(builds.toFile().list())
        .containsExactlyInAnyOrder("notes.txt", buildIds.get(1), buildIds.get(2));
  }
}
