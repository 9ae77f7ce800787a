package io.crashpoint.campaign.corpus;

import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.coverage.LibraryLines;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.recording.RunStatistics;
import io.crashpoint.simulator.run.RunProgress;
import io.crashpoint.triage.finding.CodeLocation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Favours the library's lines that changed since an earlier build. Some sample scenarios run on a
 * copy of the library that counts the executions of those lines; the scenarios that execute them
 * most are then repeated with other timings.
 *
 * <p>The copy has a class loader of its own and its runs are sequential, so the choice depends only
 * on the campaign's inputs, even if the library has static caches, unless a time limit ends them.
 */
public final class ChangedCode {
  public static final String FILE_NAME = "lines.txt";
  private static final String HEADER = "crashpoint line hashes, version 1";
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{16}");

  /** One in this many scenarios is repeated. */
  private static final int SELECTION_DIVISOR = 4;

  private static final int VARIANT_COUNT = 50;

  /**
   * {@code counts} has the executions of each changed line, by its hash.
   *
   * @param failed whether the run ended with a violation or an error
   */
  private record Sample(
      Schedule schedule, Map<Long, Long> counts, long eventCount, long work, boolean failed) {}

  private ChangedCode() {}

  /** Returns the content of the file from which a later campaign learns what has changed. */
  public static String formatLines(TargetBundle bundle) throws IOException {
    return LibraryLines.hashLines(bundle.libraryJars()).stream()
        .map(hash -> HexFormat.of().toHexDigits(hash))
        .collect(Collectors.joining("\n", HEADER + "\n", "\n"));
  }

  /** Returns "Class.method" of each method with a line that is not among {@code knownHashes}. */
  public static SortedSet<String> listChangedMethods(TargetBundle bundle, Set<Long> knownHashes)
      throws IOException {
    if (knownHashes.isEmpty()) {
      return new TreeSet<>();
    }
    return LibraryLines.listChangedMethods(bundle.libraryJars(), knownHashes).stream()
        .map(method -> CodeLocation.convertFrame(method).formatTopLevelMethod())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns those of {@code schedules} that fail, and timing variants of those that execute changed
   * lines most.
   *
   * @param maxWork no further schedule runs after this much {@link RunStatistics#getWork work}
   * @param timeout ends the samples, and discards the one in progress
   */
  static List<Schedule> chooseVariants(
      TargetBundle bundle,
      Set<Long> knownHashes,
      ScenarioFactory factory,
      List<Schedule> schedules,
      long maxWork,
      Duration timeout)
      throws IOException {
    long startNanos = System.nanoTime();
    BooleanSupplier overdue = () -> System.nanoTime() - startNanos > timeout.toNanos();
    if (schedules.isEmpty() || knownHashes.isEmpty()) {
      return List.of();
    }
    Path jar = Files.createTempFile("crashpoint-changed-classes", ".jar");
    try {
      if (!LibraryLines.writeChangedClasses(bundle.libraryJars(), knownHashes, jar)) {
        return List.of();
      }
      // The first jar that has a class provides it.
      List<Path> jars = Stream.concat(Stream.of(jar), bundle.libraryJars().stream()).toList();
      try (LoadedTarget target =
          LoadedTarget.load(
              new TargetBundle(
                  bundle.name(),
                  bundle.adapterJars(),
                  jars,
                  bundle.dependencyJars(),
                  bundle.earlierJars()))) {
        return listVariants(runSamples(target, factory, schedules, maxWork, overdue));
      }
    } finally {
      Files.delete(jar);
    }
  }

  /** Returns the line hashes in {@code baselineDirectory}; none if its campaign wrote none. */
  public static Set<Long> readHashes(Path baselineDirectory) throws IOException {
    Path file = baselineDirectory.resolve(FILE_NAME);
    if (!Files.isRegularFile(file)) {
      return Set.of();
    }
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      return lines
          .filter(HASH.asMatchPredicate())
          .map(HexFormat::fromHexDigitsToLong)
          .collect(Collectors.toSet());
    }
  }

  private static List<Sample> runSamples(
      LoadedTarget target,
      ScenarioFactory factory,
      List<Schedule> schedules,
      long maxWork,
      BooleanSupplier overdue) {
    List<Sample> samples = new ArrayList<>();
    Runnable endIfOverdue =
        () -> {
          if (overdue.getAsBoolean()) {
            throw new CancellationException("the samples of changed code outlasted their timeout");
          }
        };
    for (Schedule schedule : schedules) {
      if (samples.stream().mapToLong(Sample::work).sum() > maxWork || overdue.getAsBoolean()) {
        break;
      }
      try (RunProgress unused = new RunProgress(endIfOverdue)) {
        samples.add(
            WatchedTask.callWatched(
                "the run of seed " + factory.formatSeed(schedule),
                () -> runSample(target, factory, schedule)));
      } catch (CancellationException timeout) {
        break;
      } catch (RuntimeException | Error failure) {
        // The campaign repeats this run, and reports its error. Further samples may each block.
        samples.add(new Sample(schedule, Map.of(), 0, 0, /* failed= */ true));
        break;
      }
    }
    return samples;
  }

  private static Sample runSample(LoadedTarget target, ScenarioFactory factory, Schedule schedule) {
    Map<Long, Long> counts = new HashMap<>();
    CoverageRecorder.getCurrent().setLineListener(hash -> counts.merge(hash, 1L, Long::sum));
    try {
      RunOutcome outcome =
          Simulation.runScenario(target, factory.createScenario(schedule), RunListener.NONE);
      return new Sample(
          schedule,
          counts,
          outcome.statistics().getEventCount(),
          outcome.statistics().getWork(),
          outcome.violation() != null);
    } finally {
      CoverageRecorder.getCurrent().setLineListener(null);
    }
  }

  /** Each line has the same weight, so a rare one counts as much as one that runs all the time. */
  private static List<Schedule> listVariants(List<Sample> samples) {
    Map<Long, Long> totals = new HashMap<>();
    samples.forEach(
        sample -> sample.counts().forEach((hash, count) -> totals.merge(hash, count, Long::sum)));
    List<Sample> selected =
        samples.stream()
            .filter(sample -> !sample.counts().isEmpty())
            .sorted(
                Comparator.comparingDouble(
                    sample -> -computeShare(sample, totals) / sample.eventCount()))
            .limit((samples.size() + SELECTION_DIVISOR - 1) / SELECTION_DIVISOR)
            .toList();
    List<Schedule> variants =
        new ArrayList<>(samples.stream().filter(Sample::failed).map(Sample::schedule).toList());
    for (int number = 1; number <= VARIANT_COUNT; number++) {
      for (Sample sample : selected) {
        variants.add(sample.schedule().createTimingVariant(number));
      }
    }
    return variants;
  }

  private static double computeShare(Sample sample, Map<Long, Long> totals) {
    return sample.counts().entrySet().stream()
        .mapToDouble(count -> (double) count.getValue() / totals.getOrDefault(count.getKey(), 1L))
        .sum();
  }
}
