package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.ProcessClock;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.RewrittenClasses;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.runtime.TargetProperties;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;

/**
 * The main class of a JVM that replays finding files, each in a new class loader. It reads requests
 * from standard input, and ends with that input.
 */
public final class FreshReplay {
  /** Precedes the trace digest and the JVM's CPU seconds. The JVM may print other text. */
  static final String RESULT_PREFIX = "crashpoint-replay-result ";

  private static final int REQUEST_MARKER = 1;

  private static final long MAX_IDLE_HEAP_BYTES = 200 << 20;

  private FreshReplay() {}

  /** The {@code arguments} are those of {@link #formatArguments}. */
  public static void main(String[] arguments) throws InterruptedException {
    TargetBundle bundle =
        new TargetBundle(
            arguments[0],
            splitJars(arguments[1]),
            splitJars(arguments[2]),
            splitJars(arguments[3]),
            splitJars(arguments[4]));
    Thread thread = WatchedTask.createThread(() -> serveRequests(bundle));
    // A library's own threads must not keep the JVM alive after a failure.
    thread.setUncaughtExceptionHandler(
        (failed, failure) -> {
          try {
            failed.getThreadGroup().uncaughtException(failed, failure);
          } finally {
            System.exit(1);
          }
        });
    thread.start();
    thread.join();
    System.exit(0);
  }

  private static void serveRequests(TargetBundle bundle) {
    DataInputStream input = new DataInputStream(System.in);
    PrintStream output = System.out;
    try {
      while (input.read() == REQUEST_MARKER) {
        String digest = RunResult.formatDigest(executeRequest(bundle, input));
        output.println();
        output.println(RESULT_PREFIX + digest + " " + ProcessClock.getCpuSeconds());
        // An idle JVM must not hold the memory of a large run, which the campaign may need.
        if (Runtime.getRuntime().totalMemory() > MAX_IDLE_HEAP_BYTES) {
          System.gc();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Requests a replay of the finding {@code file}, on the build of {@code target}. The request has
   * every system property except {@code omittedNames}.
   */
  static void writeRequest(
      OutputStream stream, Path file, LoadedTarget target, List<String> omittedNames)
      throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    output.write(REQUEST_MARKER);
    output.writeUTF(file.toUri().toString());
    ByteArrayOutputStream properties = new ByteArrayOutputStream();
    Properties values = copyStringProperties();
    omittedNames.forEach(values::remove);
    values.store(properties, null);
    output.writeInt(properties.size());
    properties.writeTo(output);
    target.getRewrittenClasses().writeClasses(output);
    output.flush();
  }

  /** The library may read any system property, and a test may set one without a -D option. */
  private static Properties copyStringProperties() {
    Properties copy = new Properties();
    for (String name : System.getProperties().stringPropertyNames()) {
      Optional.ofNullable(TargetProperties.getJvmValue(name))
          .ifPresent(value -> copy.setProperty(name, value));
    }
    return copy;
  }

  private static long executeRequest(TargetBundle bundle, DataInputStream input)
      throws IOException {
    Path file = Path.of(URI.create(input.readUTF()));
    System.getProperties().load(new ByteArrayInputStream(input.readNBytes(input.readInt())));
    try (LoadedTarget target = LoadedTarget.load(bundle, RewrittenClasses.readClasses(input))) {
      Scenario scenario = Build.createScenario(ConfigReader.read(file), target);
      return Simulation.runScenario(target, scenario, RunListener.NONE).traceDigest();
    }
  }

  /** Returns the target's name, and its adapter, library, dependency and earlier jars. */
  static List<String> formatArguments(TargetBundle bundle) {
    return List.of(
        bundle.name(),
        joinJars(bundle.adapterJars()),
        joinJars(bundle.libraryJars()),
        joinJars(bundle.dependencyJars()),
        joinJars(bundle.earlierJars()));
  }

  private static List<Path> splitJars(String uris) {
    return Arrays.stream(uris.split(" ", -1))
        .filter(uri -> !uri.isEmpty())
        .map(uri -> Path.of(URI.create(uri)))
        .toList();
  }

  /** A path may contain any separator, but its URI contains no space. */
  private static String joinJars(List<Path> jars) {
    return jars.stream().map(jar -> jar.toUri().toString()).collect(Collectors.joining(" "));
  }
}
