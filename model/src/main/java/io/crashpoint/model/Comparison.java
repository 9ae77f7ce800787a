package io.crashpoint.model;

/** An answer about data or voters, with the two values that it compares. */
record Comparison(Answer answer, String expected, String actual) {
  static final Comparison UNKNOWN = new Comparison(Answer.UNKNOWN, "", "");

  static Comparison createCorrect(Object value) {
    return new Comparison(Answer.CORRECT, value.toString(), value.toString());
  }

  static Comparison createIncorrect(Object expected, Object actual) {
    return new Comparison(Answer.INCORRECT, expected.toString(), actual.toString());
  }
}
