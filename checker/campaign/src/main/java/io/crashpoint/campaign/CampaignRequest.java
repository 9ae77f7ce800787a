package io.crashpoint.campaign;

import io.crashpoint.report.ReplayCommands;
import io.crashpoint.scenario.config.CampaignConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What an entry point asks of a campaign.
 *
 * @param commands formats replay commands, and holds the file that {@code config} was read from
 * @param home the installation that resolves the names of targets and mutants; null if the target
 *     comes from a class path, in which case the {@code target} key of files is not compared
 * @param baselineDirectory the output directory of an earlier campaign, or null
 * @param findingsDirectory where the files of confirmed findings are written
 * @param timeLimit bounds the search, but not the checks that follow it; or null
 * @param failFast whether to stop at the first confirmed finding that is not muted
 */
public record CampaignRequest(
    CampaignConfig config,
    ReplayCommands commands,
    @Nullable Path home,
    @Nullable Path baselineDirectory,
    Path findingsDirectory,
    int threadCount,
    @Nullable Duration timeLimit,
    boolean failFast) {
  /** Returns the directory against which the paths in {@code config} are resolved. */
  public Path getConfigDirectory() {
    Path file = commands.configFile();
    return file == null ? Path.of("") : file.resolveSibling("");
  }
}
