package io.crashpoint.cli;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.LibraryProperties;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the build to check. */
final class TargetOptions {
  private static final String DEFAULT_TARGET = "raft";

  @Option(
      names = "--target",
      paramLabel = "NAME",
      description =
          "A bundled target, or the directory of your own (default: the file's target, or raft).")
  private @Nullable String target;

  @Option(
      names = "--library",
      paramLabel = "JAR",
      description =
          "A jar, or a directory of jars, that replaces all of the target's library jars. May be"
              + " repeated.")
  private List<Path> libraries = new ArrayList<>();

  @Option(
      names = "--upgrade-from",
      paramLabel = "JAR",
      description =
          "The library jar of an earlier build, on which half of the runs start. Repeat it for each jar of each build.")
  private List<Path> earlierLibraries = new ArrayList<>();

  String getTargetName(CampaignConfig config) {
    return target != null ? target : Objects.requireNonNullElse(config.target(), DEFAULT_TARGET);
  }

  TargetBundle locateBundle(CampaignConfig config) {
    return TargetBundle.locate(Main.getHome(), getTargetName(config), libraries)
        .withEarlierJars(earlierLibraries);
  }

  /**
   * Refuses a target's name that is neither bundled nor a directory. Unlike a missing jar, that is
   * no property of the commit that git bisect has checked out.
   */
  void checkTargetExists(CampaignConfig config) {
    String name = getTargetName(config);
    if (!Files.isDirectory(Path.of(name))) {
      var unused = TargetBundle.locate(Main.getHome(), name, List.of());
    }
  }

  Build loadBuild(CampaignConfig config) {
    return Build.loadBuild(locateBundle(config));
  }

  ReplayCommands createReplayCommands(@Nullable Path configFile) {
    return new ReplayCommands(
        System.getProperty("crashpoint.program", "crashpoint"),
        configFile,
        toArguments(),
        LibraryProperties.readProperties());
  }

  /** Returns these options as command-line arguments. */
  List<String> toArguments() {
    List<String> arguments =
        new ArrayList<>(target == null ? List.of() : List.of("--target", target));
    libraries.forEach(library -> arguments.addAll(List.of("--library", library.toString())));
    earlierLibraries.forEach(jar -> arguments.addAll(List.of("--upgrade-from", jar.toString())));
    return arguments;
  }
}
