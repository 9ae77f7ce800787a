package io.crashpoint.model.state;

import io.crashpoint.model.Answer;

/**
 * An answer about data or voters, with the two values that it compares, which only a violation
 * formats.
 */
public record Comparison(Answer answer, Object expected, Object actual) {
  public static final Comparison UNKNOWN = new Comparison(Answer.UNKNOWN, "", "");

  public static Comparison createCorrect(Object value) {
    return new Comparison(Answer.CORRECT, value, value);
  }

  public static Comparison createIncorrect(Object expected, Object actual) {
    return new Comparison(Answer.INCORRECT, expected, actual);
  }
}
