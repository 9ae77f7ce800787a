package io.crashpoint.cli;

import static io.crashpoint.cli.WorkloadExample.assertPass;
import static io.crashpoint.cli.WorkloadExample.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.cli.WorkloadExample.Edit;
import io.crashpoint.model.Rule;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.simulator.RunOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The example with results, queries and retries, and correct and faulty variants of it. */
@Tag("long")
class ServiceWorkloadIT {
  private static final WorkloadExample STOCK =
      new WorkloadExample("service-workload", "stock/Stock.java");
  private static final WorkloadExample COUNTERS =
      new WorkloadExample("durable-workload", "counters/Counters.java");
  private static final String TRAFFIC = "traffic: {clients: 4, read_percent: 40}, ";
  private static final String WRITES = "{write: 200}";
  private static final String QUERY =
      "return formatCount(Long.parseLong(new String(query, UTF_8)));";
  private static final String DUPLICATE = "situations.add(\"duplicate\");";
  private static final Edit FIX = new Edit("writeMap(Map.of(),", "writeMap(sequencesByClient,");

  /** Has the same number in every process, with a count of zeros that differs between them. */
  private static final String PADDED_COUNT =
      "(\"0\".repeat(Stock.class.hashCode() & 0xfff) + countsByClient.getOrDefault(%s, 0L)).getBytes(UTF_8);";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"raft", "ratis", "sofajraft", "microraft", "jgroups-raft", "kafka"})
  void passesQueriesAndRetriesOnEveryLibrary(String target) throws IOException {
    RunOutcome outcome = runSteps(target, WRITES, FIX);

    assertPass(outcome);
    assertThat(outcome.statistics().getPreconditions())
        .contains(
            Precondition.WORKLOAD_RESULT, Precondition.WORKLOAD_QUERY, Precondition.WORKLOAD_RETRY);
    assertThat(outcome.statistics().getWorkloadGoals()).contains("stock/duplicate");
  }

  /** Each restart has a chance of about one half to precede a retry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsRetryAfterRestoreOnlyIfSnapshotOmitsSequences(boolean isFixed) throws IOException {
    String cycle = "{write: 6}, {catch_up: all}, {snapshot: all}, {crash: all}, {wait: 2s}, ";
    String steps = cycle.repeat(30) + "{write: 6}";

    if (isFixed) {
      assertPass(runSteps("raft", steps, FIX));
    } else {
      assertViolation(runSteps("raft", steps), Rule.WRONG_WORKLOAD_STATE, "after apply");
    }
  }

  @Test
  void reportsRetryThatEveryNodeAppliesAgain() throws IOException {
    Edit edit = new Edit(DUPLICATE, "countsByClient.merge(clientId, -1L, Long::sum);");

    assertViolation(
        runSteps("raft", WRITES, FIX, edit),
        Rule.WRONG_WORKLOAD_RESULT,
        "changed the state, although it is a retry");
  }

  @Test
  void reportsRetryThatReturnsAnotherResult() throws IOException {
    Edit edit = new Edit(DUPLICATE, "appliedIndex = index; return \"known\".getBytes(UTF_8);");

    assertViolation(
        runSteps("raft", WRITES, FIX, edit),
        Rule.WRONG_WORKLOAD_RESULT,
        "returned \"known\", but its first copy");
  }

  @Test
  void reportsResultThatDiffersBetweenProcesses() throws IOException {
    Edit edit =
        new Edit("return formatCount(clientId);", "return " + PADDED_COUNT.formatted("clientId"));

    assertViolation(
        runSteps("raft", WRITES, FIX, edit), Rule.WRONG_WORKLOAD_RESULT, "the command at applied");
  }

  /** Kafka has no linearizable reads, so its queries follow a write. */
  @ParameterizedTest
  @ValueSource(strings = {"raft", "kafka"})
  void reportsQueryThatDiffersBetweenProcesses(String target) throws IOException {
    Edit edit =
        new Edit(QUERY, "return " + PADDED_COUNT.formatted("Long.valueOf(new String(query))"));

    assertViolation(runSteps(target, WRITES, FIX, edit), Rule.WRONG_WORKLOAD_RESULT, "the query");
  }

  /** B answers after the leader has applied later commands, and its result names its index. */
  @Test
  void passesQueryAtIndexThatAnotherNodeHasPassed() throws IOException {
    Edit edit =
        new Edit(
            QUERY,
            "return (\"0\".repeat((int) appliedIndex) + countsByClient.getOrDefault(Long.valueOf(new String(query)), 0L)).getBytes(UTF_8);");
    String cycle =
        "{write: {count: 40, wait: false}}, {burst: {count: 3, nodes: B, reads: true}}, {wait: 1s}, ";

    RunOutcome outcome =
        runSteps(
            "sofajraft",
            "{elect: A}, {slow_down: {nodes: B, delay: 5ms, duration: 30s}}, "
                + cycle.repeat(5)
                + "{write: 1}",
            FIX,
            edit);

    assertPass(outcome);
  }

  /** B never leads, so no client's query reaches it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsQueryCacheOfFollowerUnlessRestoreClearsIt(boolean isCleared) throws IOException {
    String restore = "long index, InputStream input) throws IOException {";
    Edit[] edits = {
      FIX,
      new Edit(
          "private long appliedIndex;",
          "long appliedIndex; Map<Long, byte[]> cache = new TreeMap<>();"),
      new Edit(
          QUERY,
          "return cache.computeIfAbsent(Long.valueOf(new String(query)), this::formatCount);"),
      new Edit(
          "return formatCount(clientId);",
          "cache.replace(clientId, formatCount(clientId)); return formatCount(clientId);"),
      new Edit(restore, restore + (isCleared ? "cache.clear();" : ""))
    };
    String cycle =
        "{write: 40}, {catch_up: B}, {isolate: B}, {write: 60}, {snapshot: [A, C]}, {wait: 1s}, {heal: B}, {catch_up: B}, ";

    RunOutcome outcome = runSteps("raft", "{elect: A}, " + cycle + "{write: 1}", edits);

    if (isCleared) {
      assertPass(outcome);
      assertThat(outcome.statistics().getInstallCount()).isPositive();
    } else {
      assertViolation(outcome, Rule.WRONG_WORKLOAD_RESULT, "the query");
    }
  }

  /** A state has a session for each client, so each digest would cost as much as the burst. */
  @Test
  void burstCreatesABoundedNumberOfClients() throws IOException {
    Edit edit = new Edit("countReservedItems() > CAPACITY) {", "sequencesByClient.size() > 200) {");

    assertPass(
        runSteps("raft", "{elect: A}, {burst: {count: 1000, nodes: A}}, {write: 20}", FIX, edit));
  }

  @Test
  void reportsInvariantOfState() throws IOException {
    Edit edit = new Edit("countReservedItems() + amount > CAPACITY", "amount > CAPACITY");

    assertViolation(
        runSteps("raft", WRITES, FIX, edit), Rule.WORKLOAD_INVARIANT, "items are reserved, of 20");
  }

  @Test
  void reportsInvariantOfClient() throws IOException {
    Edit edit = new Edit(QUERY, "return \"99\".getBytes(UTF_8);");

    assertViolation(runSteps("raft", WRITES, FIX, edit), Rule.WORKLOAD_INVARIANT, "and now 99");
  }

  @Test
  @Tag("long")
  void findingNamesOnlyTheProfileWhoseWorkloadHasTheBug() throws IOException {
    STOCK.buildTarget(directory, "raft", FIX);
    COUNTERS.buildTarget(directory, "raft");

    Launcher.Result result =
        checkCampaign(
            """
            profiles:
              - {name: sales, traffic: {workload: Stock}}
              - {name: metrics, traffic: {workload: CounterWorkload}}
              - {name: platform, traffic: {workload: key-value}}
            """);

    assertThat(result.assertStatus(1).output()).contains("behind its flush in counterworkload");
    assertThat(new Launcher(directory).readSummary("out").at("/findings").findValues("profiles"))
        .isNotEmpty()
        .allSatisfy(profiles -> assertThat(profiles).hasToString("[\"metrics\"]"));
    assertThat(checkCampaign("").assertStatus(2).errors())
        .contains("traffic.workload is 'default'", "[counterworkload, stock]");
  }

  @ParameterizedTest
  @CsvSource({"Stock/Duplicate, 0", "stock/absent, 3", "other/duplicate, 3", "duplicate, 2"})
  void requiredGoalMustBeReached(String name, int expectedStatus) throws IOException {
    STOCK.buildTarget(directory, "raft", FIX);

    checkCampaign("require: {workload_situations: [" + name + "]}").assertStatus(expectedStatus);
  }

  @Test
  void serverWithItsOwnSnapshotsRefusesWorkload() throws IOException {
    STOCK.buildTarget(directory, "zookeeper", FIX);

    assertThat(checkCampaign("").assertStatus(2).errors()).contains("cannot run a workload");
  }

  private Launcher.Result checkCampaign(String lines) throws IOException {
    Files.writeString(
        directory.resolve("night.yaml"),
        """
        runs: 9
        strategy: random
        steps: [{write: 60}, {catch_up: B}, {snapshot: B}, {wait: 1s}, {crash: B}]
        """
            + lines);
    return new Launcher(directory)
        .runCommand(
            "check", "night.yaml", "--target", "./target", "--threads", 1, "--output", "out");
  }

  private RunOutcome runSteps(String target, String steps, Edit... edits) throws IOException {
    return STOCK.runScript(directory, target, TRAFFIC + WorkloadExample.formatScript(steps), edits);
  }
}
