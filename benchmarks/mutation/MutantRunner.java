import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.LocalRunner;
import io.crashpoint.explorer.ResultStore;
import io.crashpoint.explorer.RunExecutor;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.config.CampaignConfig;
import io.crashpoint.simulator.config.ConfigReader;
import io.crashpoint.simulator.loading.LoadedTarget;
import io.crashpoint.simulator.loading.TargetBundle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs one campaign against many builds of the Raft library in one JVM, each until its first
 * violation, and prints the name, verdict, run count and detail of each. Arguments: the
 * installation, YAML keys to add to the default campaign, the thread count, and the jars.
 */
public final class MutantRunner {
  /** A campaign that exceeds this is incomplete, so a mutant that blocks cannot pass. */
  private static final Duration TIME_LIMIT = Duration.ofMinutes(30);

  private MutantRunner() {}

  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    Path home = Path.of(arguments[0]);
    CampaignConfig config =
        ConfigReader.parse("campaign", ConfigReader.createDefault().text() + arguments[1]);
    ExecutorService pool = Executors.newFixedThreadPool(Integer.parseInt(arguments[2]));
    List<Future<?>> futures = new ArrayList<>();
    for (String jar : List.of(arguments).subList(3, arguments.length)) {
      futures.add(
          pool.submit(
              () -> {
                printResult(Path.of(jar), runCampaign(home, config, Path.of(jar)));
                return null;
              }));
    }
    pool.shutdown();
    for (Future<?> future : futures) {
      future.get();
    }
  }

  private static CampaignTotals runCampaign(Path home, CampaignConfig config, Path jar)
      throws InterruptedException {
    TargetBundle bundle = TargetBundle.locate(home, "raft", List.of(jar));
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      Campaign campaign = new Campaign(bundle.name(), bundle.computeBuildId(), config);
      return new LocalRunner(campaign, new RunExecutor(campaign, target), ResultStore.NONE)
          .runCampaign(
              1,
              TIME_LIMIT,
              (totals, round, results) ->
                  totals.getRunCount(Verdict.VIOLATION) == 0
                      && totals.getRunCount(Verdict.PASS) > 0);
    }
  }

  private static void printResult(Path jar, CampaignTotals totals) {
    String detail =
        totals.getFindingGroups().isEmpty()
            ? totals.getUndecidedExamples().stream().map(RunResult::message).findFirst().orElse("")
            : totals.getFindingGroups().get(0).id();
    System.out.println(
        String.join(
            "\t",
            jar.getFileName().toString().replaceFirst("\\.jar$", ""),
            totals.getVerdict().name().toLowerCase(Locale.ROOT),
            Long.toString(totals.getCompletedCount()),
            detail.replaceAll("\\s+", " ")));
  }
}
