package io.crashpoint.server.realfiles;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;

/** A process that runs the scenario with B on real files, and stops before one storage call. */
final class MirroredRun {
  static final int NODE_B = 1;
  static final String STOP_LINE = "stopped before the call";

  private MirroredRun() {}

  /** The arguments are the profile index, B's real directory and the address of the call. */
  public static void main(String[] arguments) {
    LoadedTarget loaded = loadTarget();
    Target mirroredTarget =
        Delegates.createProxy(
            Target.class,
            loaded.getTarget(),
            (name, values, delegateCall) -> {
              if (values != null
                  && values[0] instanceof NodeEnvironment environment
                  && environment.getNodeId() == NODE_B) {
                values[0] = mirrorDirectory(environment, Path.of(arguments[1]));
              }
              return delegateCall.call();
            });
    Simulation.runScenario(
        loaded.withTarget(mirroredTarget),
        createScenario(loaded, Integer.parseInt(arguments[0])),
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (point.address().toString().equals(arguments[2])) {
              System.out.println(STOP_LINE);
              // The parent sends SIGKILL. Input ends only if the parent itself has ended.
              new Scanner(System.in).hasNext();
              Runtime.getRuntime().halt(1);
            }
          }
        });
  }

  static LoadedTarget loadTarget() {
    Path home = Path.of(System.getProperty("crashpoint.home"));
    return LoadedTarget.load(TargetBundle.locate(home, "raft", List.of()));
  }

  static CampaignConfig readConfig() {
    return ConfigReader.read(
        Path.of(System.getProperty("crashpoint.root"), "examples", "retained-voter.yaml"));
  }

  static Scenario createScenario(LoadedTarget target, int profileIndex) {
    return new ScenarioFactory(readConfig(), target.getTarget(), "0")
        .createScenario(Schedule.createFresh(profileIndex, profileIndex + 1));
  }

  private static NodeEnvironment mirrorDirectory(NodeEnvironment environment, Path realDirectory) {
    Path simulatedRoot = environment.getDataDirectory();
    Path root = new MirroredProvider(simulatedRoot, realDirectory).wrapPath(simulatedRoot);
    return Delegates.createProxy(
        NodeEnvironment.class,
        environment,
        (name, arguments, delegateCall) ->
            name.equals("getDataDirectory") ? root : delegateCall.call());
  }
}
