package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * -Dcrashpoint.search=NODES,TERMS,CRASHES,STEPS sets other bounds for the searches with all guards.
 */
class ModelSearchTest {
  private static ModelSearch.Bounds parseBounds(String text, ModelSearch.Mode mode) {
    int[] values = Arrays.stream(text.split(",")).mapToInt(Integer::parseInt).toArray();
    return new ModelSearch.Bounds(values[0], values[1], values[2], values[3], mode);
  }

  @Test
  void keepsThePromisesWithAllGuards() {
    ModelSearch.Result result =
        new ModelSearch(
                parseBounds(
                    System.getProperty("crashpoint.search", "4,2,1,8"), ModelSearch.Mode.CRASH),
                Set.of())
            .searchStates();
    System.out.println(result);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.reachedSteps())
        .contains(
            "changeToJoint",
            "changeToNew",
            "elect",
            "finishInstall",
            "recoverLog",
            "recoverSnapshot");
  }

  @Test
  void keepsThePromisesThroughThreeTerms() {
    assertThat(
            new ModelSearch(parseBounds("3,3,0,8", ModelSearch.Mode.CRASH), Set.of())
                .searchStates()
                .counterexample())
        .isEmpty();
  }

  @Test
  void keepsThePromisesWithAJointChangeBeforeTheFirstCommit() {
    ModelSearch.Bounds bounds =
        parseBounds(
            System.getProperty("crashpoint.search", "4,3,0,8"), ModelSearch.Mode.COMPETING_CHANGES);
    ModelSearch.Result result = new ModelSearch(bounds, Set.of()).searchStates();
    System.out.println(result);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.reachedSteps()).contains("changeToJointBeforeCommit", "changeToNew");
    assertThat(
            new ModelSearch(bounds, Set.of(Rule.UNSAFE_MEMBERSHIP_CHANGE))
                .searchStates()
                .counterexample())
        .last()
        .asString()
        .startsWith("promise 1");
  }

  @Test
  void keepsThePromisesWhenALeaderReplacesAVote() {
    ModelSearch.Result result =
        new ModelSearch(
                parseBounds(
                    System.getProperty("crashpoint.search", "3,2,1,7"),
                    ModelSearch.Mode.VOTE_REPLACEMENT),
                Set.of())
            .searchStates();
    System.out.println(result);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.reachedSteps()).contains("replaceVote").doesNotContain("eraseVote");
  }

  @Test
  void rejectsEveryBrokenPromiseAfterARollback() {
    ModelSearch.Result result =
        new ModelSearch(
                parseBounds(
                    System.getProperty("crashpoint.search", "4,2,1,6"), ModelSearch.Mode.ROLLBACK),
                Set.of())
            .searchStates();
    System.out.println(result);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.reachedSteps()).contains("rollBack", "elect", "commit", "changeToJoint");
  }

  @Test
  void findsALossAfterARollbackWithoutTheRuleForSavedEntries() {
    ModelSearch.Result result =
        new ModelSearch(
                parseBounds("3,2,1,9", ModelSearch.Mode.ROLLBACK), Set.of(Rule.SAVED_ENTRY_LOST))
            .searchStates();
    assertThat(result.counterexample())
        .anyMatch(step -> step.startsWith("rollBack"))
        .last()
        .asString()
        .startsWith("promise 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "COMMIT_WITHOUT_QUORUM|3,2,0,9|promise 1",
        "ACKNOWLEDGED_BEFORE_DURABLE|3,2,1,9|promise 1",
        "DURABLE_ENTRY_LOST|3,2,1,9|promise 1",
        "ACKNOWLEDGED_ENTRY_DISCARDED|3,2,0,9|promise 1",
        "VOTE_FOR_STALE_LOG|3,2,0,9|promise 1",
        "LEADER_WITHOUT_QUORUM|3,2,0,9|promise 1",
        "UNSAFE_MEMBERSHIP_CHANGE|4,2,0,9|promise 1",
        "INCOHERENT_RECOVERY|3,2,1,9|promise 2",
        "WRONG_RECOVERED_VOTERS|3,2,1,9|promise 2"
      })
  void findsACounterexampleWithoutOneGuard(Rule guard, String bounds, String promise) {
    ModelSearch.Result result =
        new ModelSearch(parseBounds(bounds, ModelSearch.Mode.CRASH), Set.of(guard)).searchStates();
    System.out.println(guard.getId() + ": " + result.counterexample());
    assertThat(result.counterexample()).last().asString().startsWith(promise);
  }
}
