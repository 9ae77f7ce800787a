package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.ClassPaths;
import io.crashpoint.explorer.execution.HeapEstimate;
import io.crashpoint.sandbox.runtime.TargetProperties;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The child JVMs that replay the findings of one build with {@link FreshReplay}. A replay takes an
 * idle JVM or starts one, so many threads may share the pool.
 */
public final class ReplayJvmPool implements AutoCloseable {
  private static final long REPLAY_TIMEOUT_MINUTES = 30;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final int MIN_JVM_COUNT = 2;

  /** Confirmation takes about this share of a campaign's first minutes. */
  private static final int CORES_PER_JVM = 4;

  /** What a JVM needs besides its run. */
  private static final long JVM_BYTES = 512 << 20;

  /** A new JVM costs as much as three replays, and an idle one holds a few hundred megabytes. */
  private static final long IDLE_TIMEOUT_SECONDS = 180;

  /** {@code cpuSeconds} includes the JVM's start if this replay was its first. */
  record Result(String traceDigest, double cpuSeconds) {}

  /** A JVM between two replays, which has used {@code cpuSeconds} so far. */
  private record IdleJvm(Process process, double cpuSeconds) {}

  private final Build build;
  private final Semaphore jvmPermits;
  private final Deque<IdleJvm> idleJvms = new ConcurrentLinkedDeque<>();

  public ReplayJvmPool(Build build, int maxJvmCount) {
    this.build = build;
    jvmPermits = new Semaphore(maxJvmCount, true);
  }

  /**
   * Returns how many JVMs keep up with a campaign on {@code coreCount} cores. Beyond the first two,
   * they fit in half of {@code heapBytes}, which the launcher leaves free beside that heap.
   */
  public static int chooseJvmCount(HeapEstimate run, int coreCount, long heapBytes) {
    long fittingCount = heapBytes / 2 / (JVM_BYTES + run.runBytes());
    return (int) Math.max(MIN_JVM_COUNT, Math.min(coreCount / CORES_PER_JVM, fittingCount));
  }

  /**
   * Repeats the replay if its JVM ends without a result, as after a kill or a long pause. A replay
   * without the system properties {@code omittedNames} has a JVM of its own.
   */
  Result replayFile(Path file, List<String> omittedNames, BooleanSupplier overdue)
      throws IOException {
    jvmPermits.acquireUninterruptibly();
    try {
      for (int attempt = 1; ; attempt++) {
        try {
          return attemptReplay(file, omittedNames, overdue);
        } catch (IOException exception) {
          if (overdue.getAsBoolean()) {
            throw new CancellationException("the replay outlasted the time limit");
          }
          if (attempt == MAX_ATTEMPT_COUNT) {
            throw exception;
          }
        }
      }
    } finally {
      jvmPermits.release();
    }
  }

  private Result attemptReplay(Path file, List<String> omittedNames, BooleanSupplier overdue)
      throws IOException {
    IdleJvm jvm = omittedNames.isEmpty() ? idleJvms.poll() : null;
    if (jvm == null || !jvm.process().isAlive()) {
      jvm = new IdleJvm(startProcess(omittedNames), 0);
    }
    Process process = jvm.process();
    CompletableFuture<Void> timeout =
        CompletableFuture.runAsync(
            process::destroyForcibly,
            CompletableFuture.delayedExecutor(REPLAY_TIMEOUT_MINUTES, TimeUnit.MINUTES));
    stopWhenOverdue(process, overdue, timeout);
    try {
      FreshReplay.writeRequest(process.getOutputStream(), file, build.target(), omittedNames);
      String[] fields = readResult(process.inputReader(StandardCharsets.UTF_8)).split(" ", 2);
      double cpuSeconds = Double.parseDouble(fields[1]);
      if (omittedNames.isEmpty()) {
        releaseJvm(new IdleJvm(process, cpuSeconds));
      } else {
        stopProcess(process);
      }
      return new Result(fields[0], cpuSeconds - jvm.cpuSeconds());
    } catch (IOException | RuntimeException exception) {
      stopProcess(process);
      throw exception;
    } finally {
      timeout.cancel(false);
    }
  }

  /** Polls {@code overdue} until {@code replayEnd} is done. */
  private static void stopWhenOverdue(
      Process process, BooleanSupplier overdue, Future<?> replayEnd) {
    if (replayEnd.isDone()) {
      return;
    }
    if (overdue.getAsBoolean()) {
      process.destroyForcibly();
    } else {
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
          .execute(() -> stopWhenOverdue(process, overdue, replayEnd));
    }
  }

  private static String readResult(BufferedReader output) throws IOException {
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.startsWith(FreshReplay.RESULT_PREFIX)) {
        return line.substring(FreshReplay.RESULT_PREFIX.length());
      }
    }
    throw new IOException(
        "a fresh JVM failed to replay it, or took more than "
            + REPLAY_TIMEOUT_MINUTES
            + " minutes");
  }

  private void releaseJvm(IdleJvm jvm) {
    idleJvms.push(jvm);
    CompletableFuture.delayedExecutor(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (idleJvms.remove(jvm)) {
                stopProcess(jvm.process());
              }
            });
  }

  /** The child skips the optimizing compiler, which would cost more than its few short runs. */
  private Process startProcess(List<String> omittedNames) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:C1MaxInlineSize=12",
            // Each replay loads the library again, and must soon leave the interpreter.
            "-XX:Tier0InvokeNotifyFreqLog=5",
            "-XX:Tier3InvocationThreshold=60",
            "-XX:Tier3MinInvocationThreshold=30",
            "-XX:Tier3CompileThreshold=600",
            "-XX:Tier3BackEdgeThreshold=5000",
            "-XX:Tier3LoadFeedback=1000",
            "-XX:-UseDynamicNumberOfCompilerThreads",
            "-XX:+UseSerialGC",
            "-XX:InitialRAMPercentage=0",
            "-XX:NewSize=32m",
            "-XX:-ShrinkHeapInSteps",
            // The JVM that shrank the finding has verified the same classes.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-BytecodeVerificationRemote",
            "-XX:MetaspaceSize=128m",
            "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.misc.unsafe.memory.access=allow",
            "-XX:-OmitStackTraceInFastThrow",
            "-XX:-UsePerfData"));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(
            option ->
                option.matches(
                    "--add-(exports|opens)=.*|--enable-preview|-XX:\\+UseTransparentHugePages"))
        .filter(option -> !command.contains(option))
        .forEach(command::add);
    // --add-modules may also name a module of the module path, which the child lacks.
    ModuleLayer.boot().modules().stream()
        .map(Module::getName)
        .filter(name -> name.startsWith("jdk.incubator."))
        .forEach(name -> command.add("--add-modules=" + name));
    // A target lists these names. Their values, which may be secret, come with each request.
    TargetProperties.listLibraryNames().stream()
        .filter(name -> !omittedNames.contains(name))
        .forEach(name -> command.add("-D" + name));
    command.add("-Xmx" + Runtime.getRuntime().maxMemory());
    String classArchive = System.getProperty("crashpoint.archive");
    if (classArchive != null) {
      command.add("-XX:SharedArchiveFile=" + classArchive);
    }
    command.add("-cp");
    command.add(
        ClassPaths.listEntries(FreshReplay.class).stream()
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator)));
    command.add(FreshReplay.class.getName());
    command.addAll(FreshReplay.formatArguments(build.bundle()));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    // These variables may select a second collector or a debugger's port.
    builder
        .environment()
        .keySet()
        .removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
    return builder.start();
  }

  private static void stopProcess(Process process) {
    process.destroyForcibly().onExit().join();
  }

  /** Stops the idle JVMs. */
  @Override
  public void close() {
    for (IdleJvm jvm = idleJvms.poll(); jvm != null; jvm = idleJvms.poll()) {
      stopProcess(jvm.process());
    }
  }
}
