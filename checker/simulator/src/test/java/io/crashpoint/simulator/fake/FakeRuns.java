package io.crashpoint.simulator.fake;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.rewriting.InterceptionPolicy;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Creates and runs scenarios of the {@link FakeTarget}. */
public final class FakeRuns {
  public static final LoadedTarget TARGET = loadTarget();

  private static final String DEFAULTS =
      """
      cluster: {voters: 1, spares: 1}
      snapshot: {bytes: 1KB, interval: 0}
      clock: {election_timeout: 200ms, heartbeat_interval: 50ms}
      """;

  private FakeRuns() {}

  /** Returns the factory of a configuration with one voter, one spare and {@code yaml}. */
  public static ScenarioFactory createFactory(String yaml) {
    return new ScenarioFactory(
        ConfigReader.parse("test.yaml", DEFAULTS + yaml), TARGET.getTarget(), "0");
  }

  public static Scenario createScenario(String yaml) {
    return createFactory(yaml).createScenario(Schedule.createFresh(0, 1));
  }

  public static RunContext createContext(String yaml) {
    return RunContext.create(TARGET, createScenario(yaml), new PagePool(0));
  }

  public static RunOutcome runScenario(Scenario scenario) {
    return Simulation.runScenario(TARGET, scenario, RunListener.NONE);
  }

  public static RunOutcome runScript(String yaml) {
    return runScenario(createScenario(yaml));
  }

  /** Calls {@code startHook} at the end of each start of a node. */
  public static RunOutcome runScript(String yaml, Consumer<NodeEnvironment> startHook) {
    return Simulation.runScenario(
        TARGET.withTarget(new FakeTarget(startHook)), createScenario(yaml), RunListener.NONE);
  }

  /** Makes a storage call every 1,000 s. */
  public static void repeatWrite(NodeEnvironment environment) {
    try {
      Files.writeString(environment.getDataDirectory().resolve("download"), "chunk");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    environment.getProtocolExecutor().schedule(() -> repeatWrite(environment), 1_000_000);
  }

  private static LoadedTarget loadTarget() {
    return loadTarget("", List.of());
  }

  /** Loads the fake adapter with the interception {@code policy}, and a library of classes. */
  public static LoadedTarget loadTarget(String policy, List<Class<?>> libraryClasses) {
    return loadAdapter(List.of(FakeTarget.class, FakeNode.class), policy, libraryClasses);
  }

  /** The first of {@code adapterClasses} is the target. */
  public static LoadedTarget loadAdapter(
      List<Class<?>> adapterClasses, String policy, List<Class<?>> libraryClasses) {
    return LoadedTarget.load(createBundle(adapterClasses, policy, libraryClasses));
  }

  public static TargetBundle createBundle(
      List<Class<?>> adapterClasses, String policy, List<Class<?>> libraryClasses) {
    Path adapter =
        writeJar(
            adapterClasses,
            Map.of(
                "META-INF/services/" + Target.class.getName(),
                adapterClasses.get(0).getName(),
                InterceptionPolicy.RESOURCE_NAME,
                policy));
    Path library = writeJar(libraryClasses, Map.of());
    return new TargetBundle("fake", List.of(adapter), List.of(library), List.of());
  }

  private static Path writeJar(List<Class<?>> classes, Map<String, String> resources) {
    try {
      Path jar = Files.createTempFile("fake-target", ".jar");
      jar.toFile().deleteOnExit();
      try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
        for (Map.Entry<String, String> resource : resources.entrySet()) {
          output.putNextEntry(new ZipEntry(resource.getKey()));
          output.write(resource.getValue().getBytes(StandardCharsets.UTF_8));
        }
        for (Class<?> type : classes) {
          String name = type.getName().replace('.', '/') + ".class";
          output.putNextEntry(new ZipEntry(name));
          try (InputStream classFile = type.getResourceAsStream("/" + name)) {
            classFile.transferTo(output);
          }
        }
      }
      return jar;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
