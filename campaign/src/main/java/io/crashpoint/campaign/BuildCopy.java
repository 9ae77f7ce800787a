package io.crashpoint.campaign;

import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The jars of a build that another installation lacks. An output directory with findings holds them
 * under builds/ID, so that its findings replay on any machine.
 */
public final class BuildCopy {
  private final Map<Path, Path> jarsByRelativePath = new LinkedHashMap<>();
  private final List<String> targetArguments = new ArrayList<>();

  /** {@code home} is this installation, or null if the target comes from a class path. */
  public BuildCopy(Build build, @Nullable Path home) {
    TargetBundle bundle = build.bundle();
    Path directory = Path.of("builds", build.id());
    if (!isInstalled(bundle.adapterJars(), home)) {
      targetArguments.addAll(List.of("--target", directory.toString()));
      bundle.adapterJars().forEach(jar -> addJar(directory.resolve("adapter"), jar));
      bundle.libraryJars().forEach(jar -> addJar(directory.resolve("library"), jar));
      bundle.dependencyJars().forEach(jar -> addJar(directory.resolve("dependencies"), jar));
    } else {
      // The name that the user gave may be a path into this installation.
      targetArguments.addAll(
          List.of("--target", String.valueOf(Path.of(bundle.name()).getFileName())));
      if (!isInstalled(bundle.libraryJars(), home)) {
        bundle
            .libraryJars()
            .forEach(jar -> addOption("--library", directory.resolve("library"), jar));
      }
    }
    for (int index = 0; index < bundle.earlierJars().size(); index++) {
      addOption(
          "--upgrade-from", directory.resolve("earlier-" + index), bundle.earlierJars().get(index));
    }
  }

  private static boolean isInstalled(List<Path> jars, @Nullable Path home) {
    return home != null
        && jars.stream()
            .allMatch(
                jar -> jar.toAbsolutePath().startsWith(home.toAbsolutePath().resolve("targets")));
  }

  private void addOption(String option, Path directory, Path jar) {
    targetArguments.addAll(List.of(option, addJar(directory, jar).toString()));
  }

  private Path addJar(Path directory, Path jar) {
    Path relativePath = directory.resolve(jar.getFileName());
    jarsByRelativePath.put(relativePath, jar);
    return relativePath;
  }

  ReplayCommands createCommands() {
    return new ReplayCommands("crashpoint", null, targetArguments);
  }

  public void copyJars(Path outputDirectory) throws IOException {
    for (Map.Entry<Path, Path> entry : jarsByRelativePath.entrySet()) {
      Path copy = outputDirectory.resolve(entry.getKey());
      Files.createDirectories(copy.getParent());
      Files.copy(entry.getValue(), copy, StandardCopyOption.REPLACE_EXISTING);
    }
  }
}
