package io.crashpoint.triage.shrink;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Delta debugging of a list. */
final class Chunks {
  private Chunks() {}

  /**
   * Offers {@code edit} all {@code elements}, and then both halves of each list that it rejects.
   */
  static <T> void applyChunks(List<T> elements, Predicate<List<T>> edit) {
    if (!elements.isEmpty() && !edit.test(elements) && elements.size() > 1) {
      applyChunks(elements.subList(0, elements.size() / 2), edit);
      applyChunks(elements.subList(elements.size() / 2, elements.size()), edit);
    }
  }

  /**
   * Offers {@code edit} the current {@code elements} without each chunk, from halves to single
   * elements.
   */
  static <T> void removeChunks(Supplier<List<T>> elements, Consumer<List<T>> edit) {
    for (int length = Math.max(1, Integer.highestOneBit(elements.get().size()) / 2);
        length > 0;
        length /= 2) {
      for (int end = elements.get().size(); end > 0; end -= length) {
        List<T> remaining = new ArrayList<>(elements.get());
        if (end <= remaining.size()) {
          remaining.subList(Math.max(0, end - length), end).clear();
          edit.accept(remaining);
        }
      }
    }
  }
}
