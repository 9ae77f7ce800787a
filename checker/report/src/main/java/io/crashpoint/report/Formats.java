package io.crashpoint.report;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;

/** Formats numbers and JSON the same way in every locale. */
public final class Formats {
  private static final JsonFactory JSON = new JsonFactory();

  private Formats() {}

  /** Returns {@code number} with thousands separators. */
  public static String formatNumber(long number) {
    StringBuilder digits = new StringBuilder(Long.toString(number));
    for (int index = digits.length() - 3; index > (number < 0 ? 1 : 0); index -= 3) {
      digits.insert(index, ',');
    }
    return digits.toString();
  }

  /** Returns "1 run" or "2,000 runs" for the singular {@code noun} "run". */
  public static String formatCount(long count, String noun) {
    return formatNumber(count) + " " + noun + (count == 1 ? "" : "s");
  }

  /** Returns {@code value}, which is not negative, with one decimal. */
  public static String formatDecimal(double value) {
    long tenths = Math.round(value * 10);
    return formatNumber(tenths / 10) + "." + tenths % 10;
  }

  /** Replaces the control characters that a terminal would obey, or that XML cannot hold. */
  public static String replaceControlCharacters(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Cs}\\x{fffe}\\x{ffff}&&[^\\n\\t]]", "?");
  }

  /** Unlike {@link JsonNode#toString}, this does not pay for the start-up of an object mapper. */
  public static String formatJson(JsonNode node, boolean indented) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(text);
        JsonParser parser = node.traverse()) {
      parser.nextToken();
      (indented ? generator.useDefaultPrettyPrinter() : generator).copyCurrentStructure(parser);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString();
  }
}
