package io.crashpoint.scenario.seed;

/**
 * Keeps the first {@code stepCount} steps and replaces the rest with steps that use a recovered
 * {@code node}.
 *
 * @param variant seeds those steps
 */
public record Branch(int stepCount, int node, int variant) {}
