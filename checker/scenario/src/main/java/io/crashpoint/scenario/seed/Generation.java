package io.crashpoint.scenario.seed;

import io.crashpoint.scenario.distribution.Generator;

/**
 * How the seed of a {@link Schedule} is expanded. A script ignores the first two components.
 *
 * @param swarm whether most faults are off, and a few settings extreme
 * @param timingVariant changes only delays and values; 0 for a fresh seed
 */
public record Generation(Generator generator, boolean swarm, long timingVariant) {
  public static final Generation PLAIN = new Generation(Generator.PLAIN, false, 0);
}
