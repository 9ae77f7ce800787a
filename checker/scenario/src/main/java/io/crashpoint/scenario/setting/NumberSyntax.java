package io.crashpoint.scenario.setting;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a text such as {@code 50,000}, {@code 1e6} or {@code 1m30s} into numbers and suffixes. */
final class NumberSyntax {
  private static final int MAX_TERM_COUNT = 8;
  private static final Pattern TERM =
      Pattern.compile(
          "(-?(?:(?:[1-9][0-9]{0,2}(?:,[0-9]{3}){1,7}|[0-9][0-9_]{0,25})(?:\\.[0-9]{1,9})?|\\.[0-9]{1,9})"
              + "(?:[eE][-+]?[0-9]{1,2})?)\\h*([\\p{L}%]*)\\h*");

  /** In many locales the point separates thousands, so 50.000 is either 50 or 50000. */
  private static final Pattern POSSIBLE_THOUSANDS = Pattern.compile("-?[1-9][0-9]{0,2}\\.[0-9]{3}");

  /** A number and the letters after it. */
  record Term(BigDecimal number, String suffix) {}

  private NumberSyntax() {}

  /**
   * Returns the terms of {@code text}; none if it is not a sequence of terms.
   *
   * @throws IllegalArgumentException if a number has two readings
   */
  static List<Term> parseTerms(String text) {
    List<Term> terms = new ArrayList<>();
    Matcher matcher = TERM.matcher(text);
    for (int offset = 0; offset < text.length(); offset = matcher.end()) {
      if (terms.size() == MAX_TERM_COUNT || !matcher.region(offset, text.length()).lookingAt()) {
        return List.of();
      }
      String digits = matcher.group(1);
      String suffix = matcher.group(2);
      BigDecimal number = new BigDecimal(digits.replaceAll("[_,]", ""));
      if (POSSIBLE_THOUSANDS.matcher(digits).matches()
          && digits.endsWith("0")
          && !text.startsWith(".", matcher.end())) {
        throw new IllegalArgumentException(
            "'%s' is ambiguous; write %s or %s"
                .formatted(
                    digits + suffix,
                    digits.replace(".", "") + suffix,
                    number.stripTrailingZeros().toPlainString() + suffix));
      }
      terms.add(new Term(number, suffix));
    }
    return terms;
  }
}
