import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prints, for each JAR, the index of the first of the default campaign's seeds that violates with it
 * and not with the good library, or -1. It also runs on the jars of release 0.4.0.
 *
 * <p>Arguments: BUILD_DIRECTORY SEEDS_FILE JAR...
 */
public final class MutantAttributor {
  private MutantAttributor() {}

  public static void main(String[] arguments) throws IOException {
    Path home = Path.of(arguments[0]);
    LoadedTarget good = LoadedTarget.load(TargetBundle.locate(home, "raft", List.of()));
    ScenarioFactory factory =
        new ScenarioFactory(ConfigReader.createDefault(), good.getTarget(), "benchmark");
    List<Scenario> scenarios =
        Files.readAllLines(Path.of(arguments[1])).stream()
            .map(seed -> factory.createScenario(SeedToken.parse(seed).schedule()))
            .toList();
    for (String jar : List.of(arguments).subList(2, arguments.length)) {
      try (LoadedTarget mutant =
          LoadedTarget.load(TargetBundle.locate(home, "raft", List.of(Path.of(jar))))) {
        System.out.println(
            IntStream.range(0, scenarios.size())
                .filter(index -> isViolated(mutant, scenarios.get(index)))
                .filter(index -> !isViolated(good, scenarios.get(index)))
                .findFirst()
                .orElse(-1));
      }
    }
  }

  private static boolean isViolated(LoadedTarget target, Scenario scenario) {
    return Simulation.runScenario(target, scenario, RunListener.NONE).violation() != null;
  }
}
