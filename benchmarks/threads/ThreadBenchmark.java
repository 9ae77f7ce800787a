import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.threads.SimulationThreads;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Digests;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;

/**
 * Runs the seeds 0, 1, ... of a configuration on one thread, without probes. After each batch it
 * prints the cost of a run, the live heap, the thread count and a digest of all traces so far.
 *
 * <p>Arguments: INSTALLATION TARGET CONFIG BATCH_COUNT BATCH_SIZE
 */
public final class ThreadBenchmark {
  public static void main(String[] arguments) throws Exception {
    String config = Files.readString(Path.of(arguments[2]));
    FutureTask<?> batches = new FutureTask<>(() -> runBatches(arguments, config), null);
    WatchedTask.createThread(batches).start();
    batches.get();
  }

  private static void runBatches(String[] arguments, String config) {
    LoadedTarget target =
        LoadedTarget.load(TargetBundle.locate(Path.of(arguments[0]), arguments[1], List.of()));
    ScenarioFactory factory =
        new ScenarioFactory(
            ConfigReader.parse(arguments[2], config),
            target.getTarget(),
            "0");
    int batchSize = Integer.parseInt(arguments[4]);
    long digest = 0;
    int seed = 0;
    for (int batch = 0; batch < Integer.parseInt(arguments[3]); batch++) {
      long startNanos = System.nanoTime();
      long startCpuNanos = SimulationThreads.getCpuNanos();
      long eventCount = 0;
      long switchCount = 0;
      Map<String, Integer> verdicts = new TreeMap<>();
      for (int index = 0; index < batchSize; index++) {
        RunOutcome outcome =
            Simulation.runScenario(
                target, factory.createScenario(Schedule.createFresh(0, seed++)), RunListener.NONE);
        digest = Digests.combine(digest, outcome.traceDigest());
        eventCount += outcome.statistics().getEventCount();
        switchCount += outcome.statistics().getThreadSwitches().size();
        verdicts.merge(outcome.verdict().toString(), 1, Integer::sum);
      }
      double wallMillis = (System.nanoTime() - startNanos) / 1e6 / batchSize;
      double cpuMillis = (SimulationThreads.getCpuNanos() - startCpuNanos) / 1e6 / batchSize;
      System.gc();
      System.out.printf(
          "%d runs: %.1f ms wall, %.1f ms CPU, %d events and %d preemptions a run;"
              + " heap %d MiB, %d threads; digest %016x %s%n",
          seed,
          wallMillis,
          cpuMillis,
          eventCount / batchSize,
          switchCount / batchSize,
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
          ManagementFactory.getThreadMXBean().getThreadCount(),
          digest,
          verdicts);
    }
  }
}
