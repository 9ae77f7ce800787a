package io.crashpoint.triage.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Rule;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GrouperTest {
  @Test
  void symptomsOfOneSuspectAreOneGroupUnderTheMostFrequent() {
    GroupingFeatures rare =
        createFeatures("wrong-snapshot-data", Rule.WRONG_SNAPSHOT_DATA, "a", 1, "apply");
    GroupingFeatures frequent = createFeatures("wrong-apply", Rule.WRONG_APPLY, "b", 9, "apply");
    GroupingFeatures other = createFeatures("stale-read", Rule.STALE_READ, "c", 5, "read", "apply");

    assertThat(groupFindings(rare, other, frequent))
        .containsExactly(List.of(frequent, rare), List.of(other));
  }

  @Test
  void missingSyncsAtTwoSitesStayApartDespiteOneSymptom() {
    assertThat(
            groupFindings(
                createFeatures(
                    "unsynced-delete in a", Rule.CANNOT_RESTART, "a", 2, "truncate", "run"),
                createFeatures(
                    "unsynced-delete in b", Rule.CANNOT_RESTART, "a", 1, "compact", "run")))
        .hasSize(2);
  }

  @Test
  void chainOfRelationsDoesNotJoinItsEnds() {
    assertThat(
            groupFindings(
                createFeatures("first", Rule.NO_PROGRESS, "a", 3, "send"),
                createFeatures("second", Rule.NO_PROGRESS, "a", 2, "vote"),
                createFeatures("third", Rule.DOUBLE_VOTE, "b", 1, "vote")))
        .map(List::size)
        .containsExactly(2, 1);
  }

  private static List<List<GroupingFeatures>> groupFindings(GroupingFeatures... findings) {
    return Grouper.groupFindings(List.of(findings), features -> features);
  }

  private static GroupingFeatures createFeatures(
      String signature, Rule rule, String symptomId, long runCount, String... methods) {
    return new GroupingFeatures(
        new Cause(signature, "", "", "", List.of(), List.of()),
        rule,
        Set.of(rule.getId() + symptomId),
        Stream.of(methods).map(method -> new CodeLocation("Node", method, null, 1)).toList(),
        runCount);
  }
}
