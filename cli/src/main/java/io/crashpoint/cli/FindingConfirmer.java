package io.crashpoint.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.Finding;
import io.crashpoint.explorer.FindingGroup;
import io.crashpoint.explorer.RunExecutor;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.Shrinker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.DoubleAdder;

/** Shrinks groups of violations, and confirms each by replaying its finding file in a fresh JVM. */
final class FindingConfirmer {
  private final Campaign campaign;
  private final RunExecutor executor;
  private final List<String> targetArguments;
  private final Path findingDirectory;
  private final DoubleAdder childCpuSeconds = new DoubleAdder();
  private final List<String> problems = new ArrayList<>();

  FindingConfirmer(
      Campaign campaign,
      RunExecutor executor,
      List<String> targetArguments,
      Path findingDirectory) {
    this.campaign = campaign;
    this.executor = executor;
    this.targetArguments = targetArguments;
    this.findingDirectory = findingDirectory;
  }

  /** Returns the confirmed findings, most severe first, and writes a file for each. */
  List<Finding> confirmGroups(List<FindingGroup> groups, int threadCount)
      throws InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(threadCount);
    List<Future<Finding>> futures =
        groups.stream().map(group -> pool.submit(() -> confirmGroup(group))).toList();
    pool.shutdown();
    List<Finding> findings = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      try {
        findings.add(futures.get(index).get());
      } catch (ExecutionException exception) {
        problems.add(
            groups.get(index).id() + " is not reported as a finding: " + exception.getCause());
      }
    }
    findings.sort(Comparator.comparing(finding -> finding.violation().rule()));
    return findings;
  }

  private Finding confirmGroup(FindingGroup group) throws IOException, InterruptedException {
    Finding finding = Shrinker.shrinkGroup(executor, group);
    Path file = Files.createDirectories(findingDirectory).resolve(group.id() + ".yaml");
    Files.writeString(file, finding.formatFile(campaign));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:-OmitStackTraceInFastThrow",
                "-Xmx" + Runtime.getRuntime().maxMemory(),
                "-Dcrashpoint.home=" + Main.getHome(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "replay",
                "--json"));
    command.addAll(targetArguments);
    command.add(file.toAbsolutePath().toString());
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    JsonNode replay = new ObjectMapper().readTree(process.getInputStream());
    childCpuSeconds.add(replay.path("cpu_seconds").asDouble());
    String expectedDigest = RunResult.formatDigest(finding.traceDigest());
    if (process.waitFor() != ExitStatus.VIOLATION
        || !replay.path("trace_digest").asText().equals(expectedDigest)) {
      throw new IllegalStateException(
          "a fresh JVM did not replay "
              + file
              + " to a violation with trace digest "
              + expectedDigest
              + ": "
              + replay);
    }
    return finding;
  }

  /** Returns why groups were not confirmed. */
  List<String> getProblems() {
    return List.copyOf(problems);
  }

  double getChildCpuSeconds() {
    return childCpuSeconds.sum();
  }
}
