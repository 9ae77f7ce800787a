package io.crashpoint.triage.location;

import java.util.Arrays;

/** How long before a set of events each outcome had been executed. */
final class AgeDistribution {
  private int[] counts = new int[0];
  private int sampleCount;

  /** {@code ages} is an array of a {@link RunSpectrum.Sample}. */
  void addAges(byte[] ages) {
    if (counts.length < ages.length * RunSpectrum.NEVER) {
      counts = Arrays.copyOf(counts, ages.length * RunSpectrum.NEVER);
    }
    for (int index = 0; index < ages.length; index++) {
      if (ages[index] != RunSpectrum.NEVER) {
        counts[index * RunSpectrum.NEVER + ages[index]]++;
      }
    }
    sampleCount++;
  }

  /**
   * Returns a number from 0 to 1. It is high if, for some age, the outcome is that recent at all of
   * these events and at few of those of {@code reference}.
   */
  double computeSurprise(int outcomeIndex, AgeDistribution reference) {
    double surprise = 0;
    double count = 0;
    double referenceCount = 0;
    for (int age = 0; age < RunSpectrum.NEVER; age++) {
      count += getCount(outcomeIndex, age);
      referenceCount += reference.getCount(outcomeIndex, age);
      if (getCount(outcomeIndex, age) > 0) {
        double share = count / sampleCount;
        double referenceShare = (referenceCount + 1) / (reference.sampleCount + 1);
        surprise = Math.max(surprise, share * share * StrictMath.log(share / referenceShare));
      }
    }
    return surprise / StrictMath.log(reference.sampleCount + 2);
  }

  /** Returns the share of the events before which the outcome was executed. */
  double computeShare(int outcomeIndex) {
    int count = 0;
    for (int age = 0; age < RunSpectrum.NEVER; age++) {
      count += getCount(outcomeIndex, age);
    }
    return count / Math.max(1.0, sampleCount);
  }

  private int getCount(int outcomeIndex, int age) {
    int index = outcomeIndex * RunSpectrum.NEVER + age;
    return index < counts.length ? counts[index] : 0;
  }
}
