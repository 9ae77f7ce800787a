import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.CampaignTotals.UndecidedRun;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Scanner;

/**
 * Reads paths of builds of the Raft library from standard input, and runs one campaign against each
 * until a run does not pass. Prints one line for each: verdict, run count and detail. Arguments: the
 * installation, and YAML keys to add to the default campaign.
 *
 * <p>Mutants run one at a time, because one that exhausts the heap would fail its neighbours.
 */
public final class MutantRunner {
  /** A campaign that exceeds this is incomplete, so a mutant that blocks cannot pass. */
  private static final Duration TIME_LIMIT = Duration.ofMinutes(30);

  private MutantRunner() {}

  public static void main(String[] arguments) throws InterruptedException {
    Path home = Path.of(arguments[0]);
    CampaignConfig config =
        ConfigReader.parse("campaign", ConfigReader.createDefault().text() + arguments[1]);
    Scanner input = new Scanner(System.in, StandardCharsets.UTF_8);
    while (input.hasNextLine()) {
      printResult(runCampaign(home, config, Path.of(input.nextLine())));
    }
  }

  private static CampaignTotals runCampaign(Path home, CampaignConfig config, Path jar)
      throws InterruptedException {
    TargetBundle bundle = TargetBundle.locate(home, "raft", List.of(jar));
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      Campaign campaign = new Campaign(bundle.name(), bundle.computeBuildId(), config);
      long endNanos = System.nanoTime() + TIME_LIMIT.toNanos();
      return new SearchTaskRunner(config, new RunExecutor(campaign, target))
          .runSearch(
              new SearchTaskRunner.Host() {
                private boolean failed;

                @Override
                public boolean isStopRequested() {
                  return failed || System.nanoTime() - endNanos > 0;
                }

                @Override
                public boolean isOverdue() {
                  return System.nanoTime() - endNanos > TIME_LIMIT.toNanos();
                }

                @Override
                public void onRunListed(RunResult result) {
                  failed |= result.verdict() != Verdict.PASS;
                }
              });
    }
  }

  private static void printResult(CampaignTotals totals) {
    String detail =
        totals.getFindingGroups().isEmpty()
            ? totals.getUndecidedExamples().stream()
                .map(UndecidedRun::message)
                .findFirst()
                .orElse("")
            : totals.getFindingGroups().get(0).id();
    System.out.println(
        String.join(
            "\t",
            totals.getVerdict().name().toLowerCase(Locale.ROOT),
            Long.toString(totals.getCompletedCount()),
            detail.replaceAll("\\s+", " ")));
  }
}
