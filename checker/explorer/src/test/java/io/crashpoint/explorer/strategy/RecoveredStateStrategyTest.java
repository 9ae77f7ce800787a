package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.scenario.seed.Schedule;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveredStateStrategyTest {
  private static final String STEPS = "steps: [{elect: A}, {write: 4}, {snapshot: all}]\n";

  @Test
  void probesKnownContextsAgainButProposesNoKnownState() {
    RunExecutor executor =
        createExecutor(CORRECT, STEPS + "faults: {io_errors: 0}\nsearch: {probes: 10000}");
    RunResult first = executeFirstRun(executor);
    assertThat(first.corpusCandidates())
        .isNotEmpty()
        .extracting(candidate -> candidate.stateKey().stateHash())
        .doesNotHaveDuplicates();
    SearchState coverage = new SearchState();
    Arrays.stream(first.probedKeys()).forEach(coverage::addKey);
    first
        .corpusCandidates()
        .forEach(candidate -> coverage.addKey(candidate.stateKey().toFeature().toKey()));

    assertThat(executeFirstRun(executor).computeDigest()).isEqualTo(first.computeDigest());
    RunResult later = executor.executeRun(new RunTask(0, Schedule.createFresh(0, 1), 0), coverage);
    assertThat(later.corpusCandidates()).noneMatch(first.corpusCandidates()::contains);
    assertThat(listContexts(later)).isNotEmpty().hasSameElementsAs(listContexts(first));
  }

  private static List<Long> listContexts(RunResult result) {
    return Arrays.stream(result.probedKeys())
        .filter(key -> Feature.getKind(key) == Feature.Kind.CRASH_CONTEXT)
        .boxed()
        .toList();
  }

  @Test
  void prefersTheLeastProbedContext() {
    String text = STEPS + "faults: {io_errors: 0}\nsearch: {probes: %d}";
    List<Long> contexts =
        listContexts(executeFirstRun(createExecutor(CORRECT, text.formatted(1000))));
    RunExecutor executor = createExecutor(CORRECT, text.formatted(1));
    int hitCount = 0;
    for (long rareContext : contexts) {
      SearchState state = new SearchState();
      for (long context : contexts) {
        Collections.nCopies(context == rareContext ? 1 : 120, context).forEach(state::addKey);
      }
      RunResult result =
          executor.executeRun(
              new RunTask(rareContext & 0xffff, Schedule.createFresh(0, 1), 0), state);
      assertThat(listContexts(result)).hasSize(1);
      hitCount += listContexts(result).contains(rareContext) ? 1 : 0;
    }
    assertThat(contexts).hasSizeGreaterThan(10);
    assertThat(hitCount).isGreaterThan(contexts.size() / 2);
  }

  @Test
  void aLongLogBoundsTheRecoveries() {
    String text = "steps: [{burst: {count: 65000, nodes: A}}]";
    Schedule schedule = Schedule.createFresh(0, 1);
    SearchBudget budget =
        SearchBudget.createBudget(
            CORRECT.getTarget(),
            TestResults.createCampaign(text).config(),
            schedule,
            createExecutor(CORRECT, text).getScenarioFactory().createScenario(schedule));
    assertThat(budget.maxRecoveryCount()).isBetween(1L, 4L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void theProbeCountBoundsTheRecoveries(int probeCount) {
    RunResult result =
        executeFirstRun(
            createExecutor(
                CORRECT,
                STEPS
                    + "disk: {model: process}\nsearch: {second_crashes: false, probes: "
                    + probeCount
                    + "}"));
    assertThat(result.crashPoints().recoveries()).isBetween((long) probeCount, 4L * probeCount);
  }

  @Test
  void theRandomStrategyOnlyCountsCrashPoints() {
    RunResult result = executeFirstRun(createExecutor(CORRECT, STEPS + "strategy: random"));
    assertThat(result.crashPoints().seen()).isPositive();
    assertThat(result.crashPoints().recoveries()).isZero();
    assertThat(result.corpusCandidates()).isEmpty();
    assertThat(result.probedKeys()).isEmpty();
  }
}
