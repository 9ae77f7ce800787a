import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.model.validation.UnorderedValidator;
import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.TraceDigest;
import io.crashpoint.trace.codec.TraceDirectoryReader;
import io.crashpoint.trace.codec.TraceDirectoryWriter;
import io.crashpoint.trace.codec.TraceEncoding;
import io.crashpoint.trace.codec.TraceManifest;
import io.crashpoint.trace.codec.TraceRecord;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/**
 * Replays the runs of a finished campaign, removes events from their traces and validates the rest.
 * Arguments: gaps|detection|speed, the campaign's output directory, the target, library jars.
 */
public final class ValidationBenchmark {
  private record Trace(
      String seed, TraceManifest manifest, List<TraceRecord> records, Violation violation) {
    List<TraceRecord> sortByNode() {
      return records.stream().sorted(Comparator.comparingInt(TraceRecord::node)).toList();
    }

    ValidationResult validate(List<TraceRecord> kept) throws IOException {
      return UnorderedValidator.validateTrace(
          manifest, sink -> kept.forEach(record -> record.sendTo(sink)));
    }
  }

  private enum GapPattern {
    NONE,
    DROP_1_PERCENT,
    DROP_10_PERCENT,
    DROP_30_PERCENT,
    NO_CRASH_RECORDS,
    LOST_TAILS,
    BURSTS,
    LOST_NOTICES,
    SILENT_NODE;

    List<TraceRecord> removeEvents(List<TraceRecord> records, SplittableRandom random) {
      boolean[] dropped = new boolean[records.size()];
      int silentNode = records.get(random.nextInt(records.size())).node();
      for (int index = 0; index < dropped.length; index++) {
        Event event = records.get(index).event();
        dropped[index] |=
            switch (this) {
              case DROP_1_PERCENT -> random.nextInt(100) < 1;
              case DROP_10_PERCENT -> random.nextInt(100) < 10;
              case DROP_30_PERCENT -> random.nextInt(100) < 30;
              case NO_CRASH_RECORDS -> event instanceof Event.Crashed;
              case LOST_NOTICES ->
                  event instanceof Event.LogDurable || event instanceof Event.VoteDurable;
              case SILENT_NODE -> records.get(index).node() == silentNode;
              default -> false;
            };
        if (this == LOST_TAILS && event instanceof Event.Crashed) {
          dropRange(records, dropped, index, random.nextInt(100), 0);
        } else if (this == BURSTS && isTransition(event) && random.nextBoolean()) {
          dropRange(records, dropped, index, random.nextInt(20), random.nextInt(20));
        }
      }
      List<TraceRecord> kept = new ArrayList<>();
      for (int index = 0; index < dropped.length; index++) {
        if (!dropped[index]) {
          kept.add(records.get(index));
        }
      }
      return kept;
    }

    /**
     * Drops events around {@code index} that belong to the same incarnation, but never its start.
     */
    private static void dropRange(
        List<TraceRecord> records, boolean[] dropped, int index, int before, int after) {
      TraceRecord center = records.get(index);
      for (int other = Math.max(0, index - before);
          other <= Math.min(index + after, dropped.length - 1);
          other++) {
        TraceRecord record = records.get(other);
        dropped[other] |=
            record.node() == center.node()
                && record.incarnation() == center.incarnation()
                && record.sequence() > 0;
      }
    }

    private static boolean isTransition(Event event) {
      return event instanceof Event.BecameLeader
          || event instanceof Event.InstallStarted
          || event instanceof Event.InstallFinished
          || event instanceof Event.LogTruncated
          || event instanceof Event.ConfigurationChanged
          || (event instanceof Event.MessageSent sent
              && sent.message().kind() == Message.Kind.VOTE_RESPONSE);
    }
  }

  private static final int WARM_ROUND_COUNT = 9;

  /** Compiling one of the validator's dispatch methods takes several times as long. */
  private static final long IDLE_COMPILER_MILLIS = 50;

  private final List<JsonNode> runs = new ArrayList<>();
  private final LoadedTarget target;
  private final ScenarioFactory factory;

  private ValidationBenchmark(Path campaign, String targetName, List<Path> libraries)
      throws IOException {
    var mapper = new ObjectMapper();
    for (String line : Files.readAllLines(campaign.resolve("runs.ndjson"))) {
      runs.add(mapper.readTree(line));
    }
    TargetBundle bundle =
        TargetBundle.locate(Path.of(System.getProperty("crashpoint.home")), targetName, libraries);
    target = LoadedTarget.load(bundle);
    String configPath = System.getenv("CONFIG");
    factory =
        new ScenarioFactory(
            configPath == null
                ? ConfigReader.createDefault()
                : ConfigReader.read(Path.of(configPath)),
            target.getTarget(), bundle.computeBuildId());
  }

  public static void main(String[] arguments) throws Exception {
    var benchmark =
        new ValidationBenchmark(
            Path.of(arguments[1]),
            arguments[2],
            Arrays.stream(arguments).skip(3).map(Path::of).toList());
    switch (arguments[0]) {
      case "gaps" -> benchmark.measureGoodTraces();
      case "detection" -> benchmark.measureDetection();
      default -> benchmark.measureSpeed();
    }
  }

  private Iterable<Trace> replayRuns(Predicate<JsonNode> filter, int limit) {
    return () ->
        runs.stream()
            .filter(filter)
            .limit(limit)
            .map(run -> replayRun(run.get("seed").asText()))
            .iterator();
  }

  private Trace replayRun(String seed) {
    return recordTrace(seed, factory.createScenario(factory.getSchedule(SeedToken.parse(seed))));
  }

  /** Each round has writes, a crash of the leader, an election and a snapshot install. */
  private Trace generateTrace(int roundCount) throws IOException {
    String round =
        """
        - elect: A
        - isolate: C
        - write: 60
        - snapshot: [A, B]
        - heal: C
        - catch_up: C
        - crash: A
        - elect: B
        - restart: A
        - write: 60
        """;
    Path file = Files.createTempFile("crashpoint-benchmark", ".yaml");
    Files.writeString(
        file,
        "version: 1\ncluster: {voters: 5}\nsnapshot: {bytes: 12KB}\nsteps:\n"
            + round.repeat(roundCount));
    var generator = new ScenarioFactory(ConfigReader.read(file), target.getTarget(), "");
    Files.delete(file);
    return recordTrace(
        roundCount + " rounds", generator.createScenario(Schedule.createFresh(0, 1)));
  }

  private Trace recordTrace(String seed, Scenario scenario) {
    List<TraceRecord> records = new ArrayList<>();
    RunListener recorder =
        new RunListener() {
          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            records.add(new TraceRecord(node, incarnation, sequence, records.size(), event));
          }
        };
    Violation violation = Simulation.runScenario(target, scenario, recorder).violation();
    var manifest =
        new TraceManifest(
            target.getTarget().getProtocolProfile(),
            Simulation.getInitialConfiguration(scenario),
            /* orderedMessageIds= */ true);
    return new Trace(seed, manifest, records, violation);
  }

  private void measureGoodTraces() throws IOException {
    var random = new SplittableRandom(1);
    Map<GapPattern, Map<Verdict, Integer>> counts = new TreeMap<>();
    for (Trace trace :
        replayRuns(run -> run.get("verdict").asText().equals("pass"), Integer.MAX_VALUE)) {
      List<TraceRecord> records = trace.sortByNode();
      for (GapPattern pattern : GapPattern.values()) {
        ValidationResult result = trace.validate(pattern.removeEvents(records, random));
        counts
            .computeIfAbsent(pattern, key -> new TreeMap<>())
            .merge(result.verdict(), 1, Integer::sum);
        if (result.verdict() == Verdict.VIOLATION) {
          System.out.println(
              "false alarm: " + trace.seed() + " " + pattern + " " + result.violations().get(0));
        } else if (result.verdict() == Verdict.INCONCLUSIVE && pattern != GapPattern.SILENT_NODE) {
          System.out.println(
              "undecided: " + pattern + " " + result.undecidedReasons().get(0) + " " + trace.seed());
        }
      }
    }
    counts.forEach((pattern, verdicts) -> System.out.println(pattern + " " + verdicts));
  }

  /**
   * Prints "CAUSE PATTERN OUTCOME COUNT" for the traces that keep the event which the complete model
   * rejected. Full-size runs are left out, because a search validates a trace thousands of times.
   */
  private void measureDetection() throws IOException {
    var random = new SplittableRandom(1);
    Map<String, Integer> counts = new TreeMap<>();
    Predicate<JsonNode> filter =
        run -> run.get("verdict").asText().equals("violation") && !run.get("full_size").asBoolean();
    for (Trace trace : replayRuns(filter, 20)) {
      if (trace.violation() == null) {
        continue;
      }
      String cause = trace.violation().rule().getId() + "/" + trace.violation().cause();
      List<TraceRecord> records = trace.sortByNode();
      for (GapPattern pattern :
          List.of(
              GapPattern.NONE,
              GapPattern.NO_CRASH_RECORDS,
              GapPattern.DROP_1_PERCENT,
              GapPattern.LOST_TAILS)) {
        boolean fixed = pattern == GapPattern.NONE || pattern == GapPattern.NO_CRASH_RECORDS;
        for (int attempt = 0; attempt < (fixed ? 1 : 10); attempt++) {
          List<TraceRecord> kept = pattern.removeEvents(records, random);
          BitSet dropped = new BitSet();
          dropped.set(0, records.size());
          kept.forEach(record -> dropped.clear((int) record.step()));
          if (!dropped.get(records.size() - 1)) {
            String outcome = classifyTrace(trace, kept, dropped);
            counts.merge(cause + " " + pattern + " " + outcome, 1, Integer::sum);
          }
        }
      }
    }
    counts.forEach((key, count) -> System.out.println(key + " " + count));
  }

  private static String classifyTrace(Trace trace, List<TraceRecord> kept, BitSet dropped)
      throws IOException {
    Verdict verdict = trace.validate(kept).verdict();
    if (verdict != Verdict.PASS && verdict != Verdict.PARTIAL_PASS) {
      return verdict == Verdict.VIOLATION ? "rejected" : "inconclusive";
    }
    String filling = new FillingSearch(trace.manifest(), trace.records(), dropped).findFilling();
    return filling == null ? "missed" : "explained:" + filling.replace(' ', '-');
  }

  /**
   * Times every trace and pattern in each round. A branch that no earlier input took discards
   * compiled code, so only rounds in which the JIT compiler is idle are warm.
   */
  private void measureSpeed() throws Exception {
    List<Trace> traces = new ArrayList<>();
    replayRuns(run -> run.get("full_size").asBoolean(), 2).forEach(traces::add);
    traces.add(generateTrace(10));
    traces.add(generateTrace(100));
    Map<String, Callable<?>> tasksByName = new LinkedHashMap<>();
    for (Trace trace : traces) {
      addTasks(trace, tasksByName);
    }
    Map<String, List<Double>> millisByName = new LinkedHashMap<>();
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    for (int warmRoundCount = 0; warmRoundCount < WARM_ROUND_COUNT; ) {
      long compilationMillis = compiler.getTotalCompilationTime();
      for (var task : tasksByName.entrySet()) {
        millisByName
            .computeIfAbsent(task.getKey(), name -> new ArrayList<>())
            .add(measureMillis(task.getValue()));
      }
      boolean idle = compiler.getTotalCompilationTime() - compilationMillis < IDLE_COMPILER_MILLIS;
      warmRoundCount = idle ? warmRoundCount + 1 : 0;
    }
    millisByName.forEach(
        (name, millis) -> {
          List<Double> warm =
              millis.stream().skip(millis.size() - WARM_ROUND_COUNT).sorted().toList();
          System.out.printf(
              "%s: CPU ms: median %.2f, maximum %.2f, maximum before warm %.2f%n",
              name,
              warm.get(WARM_ROUND_COUNT / 2),
              warm.get(WARM_ROUND_COUNT - 1),
              Collections.max(millis));
        });
  }

  private static void addTasks(Trace trace, Map<String, Callable<?>> tasksByName)
      throws IOException {
    String prefix = trace.seed() + ", " + trace.records().size() + " events, ";
    TraceManifest manifest = trace.manifest();
    tasksByName.put(
        prefix + "DIGEST",
        () -> {
          var sink = new TraceDigest();
          trace.records().forEach(record -> record.sendTo(sink));
          return sink.getDigest();
        });
    tasksByName.put(
        prefix + "ORDERED",
        () -> {
          var validator =
              new TraceValidator(manifest.profile(), manifest.initialConfiguration(), true);
          trace.records().forEach(record -> record.sendTo(validator));
          return validator.finishTrace();
        });
    var random = new SplittableRandom(1);
    List<TraceRecord> parsed = readBack(trace);
    for (GapPattern pattern : GapPattern.values()) {
      List<TraceRecord> kept = pattern.removeEvents(parsed, random);
      tasksByName.put(prefix + pattern, () -> trace.validate(kept));
    }
  }

  /** Passes the trace through files, so that its events lie in memory as they do for validate. */
  private static List<TraceRecord> readBack(Trace trace) throws IOException {
    Path directory = Files.createTempDirectory("crashpoint-benchmark");
    try (var writer =
        TraceDirectoryWriter.createOrdered(directory, trace.manifest(), TraceEncoding.BINARY)) {
      trace.records().forEach(record -> record.sendTo(writer));
    }
    List<TraceRecord> records = new ArrayList<>();
    new TraceDirectoryReader(directory)
        .readByNode(
            (node, incarnation, sequence, event) ->
                records.add(
                    new TraceRecord(node, incarnation, sequence, TraceRecord.NO_STEP, event)));
    try (var paths = Files.walk(directory)) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    }
    return records;
  }

  /** Measures CPU time, because on a busy machine wall time mostly measures preemption. */
  private static double measureMillis(Callable<?> task) throws Exception {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    task.call();
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e6;
  }
}
