package io.crashpoint.model.state;

import io.crashpoint.model.Answer;

/** An answer about data or voters, with the two values that it compares. */
public record Comparison(Answer answer, String expected, String actual) {
  public static final Comparison UNKNOWN = new Comparison(Answer.UNKNOWN, "", "");

  public static Comparison createCorrect(Object value) {
    String text = value.toString();
    return new Comparison(Answer.CORRECT, text, text);
  }

  public static Comparison createIncorrect(Object expected, Object actual) {
    return new Comparison(Answer.INCORRECT, expected.toString(), actual.toString());
  }
}
