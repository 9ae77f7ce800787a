package io.crashpoint.model.state;

import io.crashpoint.model.Answer;

/** An answer about data or voters, with the two values that it compares. */
public record Comparison(Answer answer, String expected, String actual) {
  public static final Comparison UNKNOWN = new Comparison(Answer.UNKNOWN, "", "");

  public static Comparison createCorrect(Object value) {
    return new Comparison(Answer.CORRECT, value.toString(), value.toString());
  }

  public static Comparison createIncorrect(Object expected, Object actual) {
    return new Comparison(Answer.INCORRECT, expected.toString(), actual.toString());
  }
}
