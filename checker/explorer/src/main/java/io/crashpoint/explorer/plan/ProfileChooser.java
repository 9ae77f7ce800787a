package io.crashpoint.explorer.plan;

import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Profile;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Spreads runs over the profiles that have more than one scenario. Any sequence of consecutive
 * slots has about each profile's share, and one as long as the sum of the weights has it exactly.
 */
final class ProfileChooser {
  private static final double INVERSE_GOLDEN_RATIO = 0.618_033_988_749_895;

  private final long[] weights;
  private final long totalWeight;
  private final long stride;

  ProfileChooser(CampaignConfig config) {
    long[] configured =
        config.profiles().stream()
            .mapToLong(profile -> hasOneScenario(config, profile) ? 0 : profile.weight())
            .toArray();
    long divisor = Math.max(1, Arrays.stream(configured).reduce(0, ProfileChooser::computeGcd));
    weights = Arrays.stream(configured).map(weight -> weight / divisor).toArray();
    totalWeight = Arrays.stream(weights).sum();
    stride =
        LongStream.iterate(Math.round(totalWeight * INVERSE_GOLDEN_RATIO), value -> value + 1)
            .filter(value -> computeGcd(value, totalWeight) == 1)
            .findFirst()
            .orElseThrow();
  }

  static boolean hasOneScenario(CampaignConfig config, Profile profile) {
    return config.isSweep() || profile.scenarioSeed() != null;
  }

  /** Returns whether some profile of {@code config} has a new scenario for each seed. */
  static boolean hasFreshRuns(CampaignConfig config) {
    return config.profiles().stream().anyMatch(profile -> !hasOneScenario(config, profile));
  }

  /** Returns the index of the profile for {@code slot}. */
  int chooseProfile(long slot) {
    long position =
        BigInteger.valueOf(slot)
            .multiply(BigInteger.valueOf(stride))
            .mod(BigInteger.valueOf(totalWeight))
            .longValue();
    int index = 0;
    for (; position >= weights[index]; index++) {
      position -= weights[index];
    }
    return index;
  }

  private static long computeGcd(long first, long second) {
    return BigInteger.valueOf(first).gcd(BigInteger.valueOf(second)).longValue();
  }
}
