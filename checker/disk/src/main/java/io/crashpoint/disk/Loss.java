package io.crashpoint.disk;

import java.util.Arrays;
import java.util.List;

/** What one crash loses. Every loss is valid for every state and model: parameters wrap around. */
public record Loss(LossKind kind, int parameter) {
  public static final Loss NONE = new Loss(LossKind.NONE, 0);
  public static final Loss ALL = new Loss(LossKind.ALL, 0);

  public static Loss createRandom(int seed) {
    return new Loss(LossKind.RANDOM, seed);
  }

  /**
   * Parses the result of {@link #toString()}, in any letter case.
   *
   * @throws IllegalArgumentException if {@code text} is not {@code KIND} or {@code KIND:INTEGER}
   */
  public static Loss parse(String text) {
    String[] parts = text.split(":", 2);
    for (LossKind kind : LossKind.values()) {
      if (kind.getLabel().equalsIgnoreCase(parts[0].strip())) {
        try {
          return new Loss(kind, parts.length == 1 ? 0 : Integer.parseInt(parts[1].strip()));
        } catch (NumberFormatException e) {
          throw new IllegalArgumentException(
              "The parameter of loss '" + text + "' is not a 32-bit integer", e);
        }
      }
    }
    List<String> labels = Arrays.stream(LossKind.values()).map(LossKind::getLabel).toList();
    throw new IllegalArgumentException("Unknown loss '" + text + "'; expected one of " + labels);
  }

  /** Returns {@code KIND:PARAMETER}, or {@code KIND} alone when the parameter is 0. */
  @Override
  public String toString() {
    return parameter == 0 ? kind.getLabel() : kind.getLabel() + ":" + parameter;
  }
}
