package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Term;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class TermTest {
  @Test
  void findsEntriesWhoseIndexesDifferOnlyInTheirHighBits() {
    Term term = new Term(1);
    List<Entry> entries =
        LongStream.range(0, 3_000)
            .mapToObj(number -> term.getEntry((number % 3 << 32) + number / 3))
            .toList();

    for (Entry entry : entries) {
      assertThat(term.findEntry(entry.index)).isSameAs(entry);
      assertThat(term.findEntry(entry.index + (1L << 40))).isNull();
    }
  }
}
