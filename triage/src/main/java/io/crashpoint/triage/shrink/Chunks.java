package io.crashpoint.triage.shrink;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Delta debugging of a list. */
final class Chunks {
  private Chunks() {}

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
