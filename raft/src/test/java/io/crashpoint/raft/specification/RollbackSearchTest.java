package io.crashpoint.raft.specification;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.specification.ProtocolSpecification.Bounds;
import io.crashpoint.raft.specification.ProtocolSpecification.Guard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Searches every state of {@link ProtocolSpecification} within bounds. {@code
 * -Dcrashpoint.rollbackSearch=NODES,ROLLBACK_NODE,TERMS,CAMPAIGNS,ENTRIES,RESTARTS,ROLLBACKS,LOSSES}
 * sets others.
 */
class RollbackSearchTest {
  private record Path(Path parent, String step, ProtocolState state) {}

  /** {@code counterexample} is empty, or its steps followed by the broken invariant. */
  private record Result(int stateCount, Set<String> reachedSteps, List<String> counterexample) {}

  static Stream<String> listBounds() {
    return Arrays.stream(
        System.getProperty(
                "crashpoint.rollbackSearch",
                "2,0,3,2,2,1,1,0 2,1,3,2,2,1,1,0 3,0,2,2,2,0,1,0 3,1,2,2,2,0,1,0 5,1,2,1,1,0,1,0 "
                    + "2,1,2,2,2,0,1,1 3,0,2,2,1,0,1,1 3,1,2,2,1,0,1,1")
            .split(" "));
  }

  @ParameterizedTest
  @MethodSource("listBounds")
  void keepsTheInvariantsWithAllGuards(String bounds) {
    Result result = searchStates(bounds, EnumSet.allOf(Guard.class));

    System.out.println(bounds + ": " + result);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.reachedSteps()).contains("rollBack", "win", "commit", "confirm");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "MINORITY_ROLLBACK_QUORUM|5,1,2,1,1,0,2,0|a leader lacks a committed entry",
        "CHECKED_ABSTENTION|3,1,2,1,1,0,1,1|a leader lacks a committed entry",
        "LARGER_QUORUM|3,1,2,1,1,0,1,0|a leader lacks a committed entry",
        "CONFIRMATION_ENTRY|5,1,2,1,1,0,1,0|a leader lacks a committed entry",
        "VOTE_PER_INCARNATION|3,1,2,2,1,0,1,0|a term was won twice",
        "RESPONSE_INCARNATION|3,1,2,2,1,0,1,0|a term was won twice"
      })
  void findsACounterexampleWithoutOneGuard(Guard guard, String bounds, String invariant) {
    Result result = searchStates(bounds, EnumSet.complementOf(EnumSet.of(guard)));

    System.out.println(guard + ": " + result.counterexample());
    assertThat(result.counterexample()).contains("rollBack").last().isEqualTo(invariant);
  }

  private static Result searchStates(String boundsText, Set<Guard> guards) {
    int[] values = Arrays.stream(boundsText.split(",")).mapToInt(Integer::parseInt).toArray();
    var bounds =
        new Bounds(
            values[0], values[1], values[2], values[3], values[4], values[5], values[6], values[7]);
    var specification = new ProtocolSpecification(bounds, guards);
    Set<ProtocolState> visited = new HashSet<>();
    Set<String> reachedSteps = new TreeSet<>();
    Queue<Path> paths = new ArrayDeque<>();
    paths.add(new Path(null, null, ProtocolState.createInitial(bounds.nodeCount())));
    while (!paths.isEmpty()) {
      Path path = paths.remove();
      String invariant = ProtocolSpecification.findBrokenInvariant(path.state());
      if (invariant != null) {
        List<String> counterexample = new ArrayList<>(List.of(invariant));
        for (Path prefix = path; prefix.parent() != null; prefix = prefix.parent()) {
          counterexample.add(0, prefix.step());
        }
        return new Result(visited.size(), reachedSteps, counterexample);
      }
      specification.listSteps(
          path.state(),
          (step, next) -> {
            reachedSteps.add(step);
            if (visited.add(next)) {
              paths.add(new Path(path, step, next));
            }
          });
    }
    return new Result(visited.size(), reachedSteps, List.of());
  }
}
