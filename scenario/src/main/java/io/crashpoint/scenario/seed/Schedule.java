package io.crashpoint.scenario.seed;

import io.crashpoint.scenario.step.Fault;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a run's seed encodes. With the build and the configuration it determines the {@link
 * Scenario}.
 *
 * @param profileIndex the index of the profile in the configuration
 * @param branches applied in order to the steps that {@code seed} generates
 * @param reduction what the shrinker left of the result, or null
 */
public record Schedule(
    int profileIndex,
    long seed,
    List<Branch> branches,
    List<Fault> faults,
    @Nullable Reduction reduction) {
  /** Returns the schedule of a fresh seed. */
  public static Schedule createFresh(int profileIndex, long seed) {
    return new Schedule(profileIndex, seed, List.of(), List.of(), null);
  }

  /**
   * Returns this schedule with one more {@code fault} and, unless it is null, one more {@code
   * branch}.
   */
  public Schedule withFault(Fault fault, @Nullable Branch branch) {
    List<Branch> allBranches = Stream.concat(branches.stream(), Stream.ofNullable(branch)).toList();
    return new Schedule(profileIndex, seed, allBranches, faults, reduction)
        .withAddedFaults(List.of(fault));
  }

  /** Returns this schedule with {@code addedFaults} after its own. */
  public Schedule withAddedFaults(List<Fault> addedFaults) {
    return withFaults(Stream.concat(faults.stream(), addedFaults.stream()).toList());
  }

  public Schedule withFaults(List<Fault> otherFaults) {
    return new Schedule(profileIndex, seed, branches, otherFaults, reduction);
  }

  public Schedule withReduction(Reduction otherReduction) {
    return new Schedule(profileIndex, seed, branches, faults, otherReduction);
  }
}
