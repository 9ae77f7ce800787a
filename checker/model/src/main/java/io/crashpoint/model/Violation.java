package io.crashpoint.model;

/**
 * One broken rule.
 *
 * @param sequence the event of {@code node} and {@code incarnation} that broke it
 * @param cause a stable label of the sub-case, without indexes, terms or names
 * @param expectedData like the three after it, empty where the rule has nothing to compare
 */
public record Violation(
    Rule rule,
    int node,
    int incarnation,
    long sequence,
    String message,
    String cause,
    Answer data,
    Answer voters,
    String expectedData,
    String actualData,
    String expectedVoters,
    String actualVoters) {}
