package io.crashpoint.model;

/**
 * One broken rule.
 *
 * @param sequence the event of {@code node} and {@code incarnation} that broke it
 * @param cause a stable label of the sub-case, without indexes, terms or names
 * @param expectedData like the three after it, empty where the rule has nothing to compare
 * @param groupName empty in a run with one group, and for the failure of a whole process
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
    String actualVoters,
    String groupName) {
  public Violation(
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
      String actualVoters) {
    this(
        rule,
        node,
        incarnation,
        sequence,
        message,
        cause,
        data,
        voters,
        expectedData,
        actualData,
        expectedVoters,
        actualVoters,
        "");
  }

  /** Returns this violation of a group's trace, at a position among all events of its process. */
  public Violation moveToHost(String name, int hostIncarnation, long hostSequence) {
    return new Violation(
        rule,
        node,
        hostIncarnation,
        hostSequence,
        name.isEmpty() ? message : "in " + name + ": " + message,
        cause,
        data,
        voters,
        expectedData,
        actualData,
        expectedVoters,
        actualVoters,
        name);
  }
}
