package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.distribution.Generator;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Generation;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DivergentHistoryIT {
  /** About one run in 40 shows the bug, so no seed matters. */
  private static final int MAX_RUN_COUNT = 1_000;

  private static LoadedTarget loadTarget(Path... libraries) {
    return LoadedTarget.load(TargetBundle.locate(Main.getHome(), "raft", List.of(libraries)));
  }

  private static Verdict runScenario(LoadedTarget target, Scenario scenario) {
    return Simulation.runScenario(target, scenario, RunListener.NONE).verdict();
  }

  @Test
  void historiesOverwriteAnEntryAndRestoreIt() throws IOException {
    Path jar = Launcher.buildMutant("deep/tuning/overwritten-entry-never-accepted-again");
    try (LoadedTarget mutant = loadTarget(jar);
        LoadedTarget good = loadTarget()) {
      ScenarioFactory factory =
          new ScenarioFactory(ConfigReader.createDefault(), mutant.getTarget(), "build");
      Generation generation = new Generation(Generator.HISTORIES, false, 0);

      Optional<Scenario> violating =
          LongStream.range(0, MAX_RUN_COUNT)
              .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed, generation)))
              .filter(scenario -> runScenario(mutant, scenario) == Verdict.VIOLATION)
              .findFirst();

      assertThat(violating).isPresent();
      assertThat(runScenario(good, violating.get())).isEqualTo(Verdict.PASS);
    }
  }
}
