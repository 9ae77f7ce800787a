package io.crashpoint.campaign;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.report.Formats;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A library with a known bug. If a campaign's own profiles cannot catch it, a pass means nothing.
 *
 * @param source a jar, or a patch in the mutant catalogue of a source checkout
 */
public record Canary(String name, Path source) {
  private static final long MAX_RUN_COUNT = 1_000;

  /** Finds {@code name}: a jar's path relative to the campaign's file, or a mutant's name. */
  static Canary locateCanary(String name, CampaignRequest request) {
    Path home = request.home();
    List<Path> candidates;
    if (name.endsWith(".jar")) {
      candidates = List.of(request.getConfigDirectory().resolve(name));
    } else if (home == null) {
      throw new ConfigException(
          "require.canary: expected the path of a jar, but found '"
              + name
              + "'; only the crashpoint command has the mutant catalogue");
    } else {
      candidates =
          List.of(
              home.resolve("mutants/" + name + ".jar"),
              home.resolveSibling("mutants/" + name + ".patch"));
    }
    return new Canary(
        name,
        candidates.stream()
            .filter(Files::isRegularFile)
            .findFirst()
            .orElseThrow(
                () -> new ConfigException("require.canary: none of " + candidates + " exists")));
  }

  /** Runs {@code campaignConfig} on the canary, on this thread, until its first violation. */
  public Check checkCampaign(TargetBundle bundle, CampaignConfig campaignConfig)
      throws InterruptedException {
    CampaignConfig config =
        campaignConfig.withCorpus(List.of()).withOption(Option.RUNS, MAX_RUN_COUNT);

    try (Build build = Build.loadBuild(bundle.withLibraryJars(List.of(buildJar())))) {
      CampaignTotals totals =
          new SearchTaskRunner(
                  config, new RunExecutor(build.createCampaign(config), build.target()))
              .runSearch(
                  new SearchTaskRunner.Host() {
                    @Override
                    public boolean isFinal(RunFinding finding) {
                      return true;
                    }
                  });
      if (totals.getFindingGroups().isEmpty()) {
        return Check.createRequirement(
            "canary",
            false,
            name + " was not caught in " + Formats.formatCount(totals.getCompletedCount(), "run"));
      }
      FindingGroup group = totals.getFindingGroups().get(0);
      return Check.createRequirement(
          "canary",
          true,
          name
              + " was caught by "
              + group.violation().rule().getId()
              + " after "
              + Formats.formatCount(group.firstRunId() + 1, "run"));
    } catch (IOException | IllegalArgumentException exception) {
      return new Check(
          "canary", Verdict.ERROR, name + " could not be run: " + exception.getMessage());
    }
  }

  /** Returns the jar, which it first builds if {@code source} is a patch. */
  public Path buildJar() throws IOException, InterruptedException {
    if (source.toString().endsWith(".jar")) {
      return source;
    }
    Process process =
        new ProcessBuilder(source.resolveSibling("build").toString(), source.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String jar =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException(source + " does not build");
    }
    return Path.of(jar);
  }
}
