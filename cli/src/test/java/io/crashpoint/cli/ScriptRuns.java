package io.crashpoint.cli;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.nio.file.Path;
import java.util.List;

/** Runs scripts in the test's JVM. A script is the content of a YAML flow mapping. */
final class ScriptRuns {
  private ScriptRuns() {}

  /** Runs {@code script} on the Raft library, or on the build of it in {@code libraryJars}. */
  static RunOutcome runScript(String script, Path... libraryJars) {
    try (Build build = loadBuild("raft", libraryJars)) {
      return runScript(build, script);
    }
  }

  static RunOutcome runScript(Build build, String script) {
    Scenario scenario = build.createScenario(ConfigReader.parse("script.yaml", "{" + script + "}"));
    return Simulation.runScenario(build.target(), scenario, RunListener.NONE);
  }

  static Build loadBuild(String target, Path... libraryJars) {
    return Build.loadBuild(TargetBundle.locate(Main.getHome(), target, List.of(libraryJars)));
  }
}
