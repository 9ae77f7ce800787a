import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.CoverageGoal;
import java.nio.file.Path;
import java.util.List;

/** Runs the search of the default campaign, without shrinking, and prints how far its runs get. */
public final class MaskReach {
  private MaskReach() {}

  /** The arguments are the build directory, the target, the run count and the seed. */
  public static void main(String[] arguments) {
    Build build =
        Build.loadBuild(TargetBundle.locate(Path.of(arguments[0]), arguments[1], List.of()));
    CampaignConfig config =
        ConfigReader.createDefault()
            .withOption(Option.RUNS, Long.parseLong(arguments[2]))
            .withOption(Option.SEED, Long.parseLong(arguments[3]));
    CampaignTotals totals =
        new SearchTaskRunner(config, new RunExecutor(build.createCampaign(config), build.target()))
            .runSearch(new SearchTaskRunner.Host() {});
    totals
        .getFindingGroups()
        .forEach(group -> System.out.println(group.runCount() + "\t" + group.signature()));
    System.out.printf(
        "%s: %d runs, %d with an install, %d masked, %d violated, %d undecided, %d signatures%n",
        arguments[1],
        totals.getCompletedCount(),
        totals.getReachCount(CoverageGoal.INSTALL),
        totals.getMaskedCount(),
        totals.getRunCount(Verdict.VIOLATION),
        totals.getRunCount(Verdict.INCONCLUSIVE) + totals.getRunCount(Verdict.ERROR),
        totals.getFindingGroups().size());
    totals.getUndecidedExamples().forEach(System.out::println);
    System.exit(0);
  }
}
