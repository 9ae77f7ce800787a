package io.crashpoint.campaign.gate;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.LibrarySettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.UnaryOperator;

/**
 * The old build with which a campaign compares its findings.
 *
 * @param oldBuildId the build id of {@code oldBundle}
 * @param knownIds the findings that the baseline has recorded on that build
 * @param changedMethods the methods with a line that the old build does not have
 */
public record Gate(
    TargetBundle oldBundle,
    String oldBuildId,
    SortedSet<String> knownIds,
    SortedSet<String> changedMethods) {

  /**
   * Returns the old build of {@code bundle}.
   *
   * @param paths one target directory, or the jars and directories of jars of the old library
   * @throws IllegalArgumentException if they are no build of the library of {@code bundle}
   */
  public static TargetBundle locateOldBundle(TargetBundle bundle, List<Path> paths) {
    try {
      if (paths.stream().noneMatch(path -> Files.isDirectory(path.resolve("adapter")))) {
        return bundle.withLibraryPaths(paths);
      }
      if (paths.size() > 1) {
        throw new IllegalArgumentException("a target directory cannot be combined with " + paths);
      }
      TargetBundle old =
          TargetBundle.locate(Path.of(""), paths.get(0).toAbsolutePath().toString(), List.of());
      var unused = bundle.withLibraryJars(old.libraryJars());
      return old.withEarlierJars(bundle.earlierJars());
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("the old build: " + exception.getMessage(), exception);
    }
  }

  public Gate mapJars(UnaryOperator<Path> mapper) {
    return new Gate(oldBundle.mapJars(mapper), oldBuildId, knownIds, changedMethods);
  }

  /** Returns {@code config} without the library settings that {@code oldBuild} does not have. */
  public static CampaignConfig adaptConfig(CampaignConfig config, Build oldBuild) {
    Set<String> names = oldBuild.target().getTarget().getSettingChoices().keySet();
    return config.retainLibrarySettings(
        name -> LibrarySettings.findSpelling(names, name).isPresent());
  }
}
