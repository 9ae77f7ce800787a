package io.crashpoint.explorer.feedback;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.SearchState;
import io.crashpoint.trace.Event;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventSequencesTest {
  private static final Event START = new Event.Started(Event.DiskOrigin.RETAINED);
  private static final Event VOTE = new Event.VoteDurable(1, 0);
  private static final Event TRUNCATION = new Event.LogTruncated(1);

  private final SearchState state = new SearchState();

  /** Returns the number of new sequences, which are known from then on. */
  private int recordRun(int node, Event... events) {
    EventSequences sequences = new EventSequences(state);
    for (Event event : events) {
      sequences.recordEvent(node, event);
      sequences.recordEvent(node + 1, START);
    }
    LongStream.of(sequences.listNewKeys()).forEach(state::addKey);
    return sequences.listNewKeys().length;
  }

  @Test
  void orderMattersButNotNodesValuesOrRepetitions() {
    assertThat(recordRun(0, START, VOTE, TRUNCATION)).isEqualTo(3);
    assertThat(
            recordRun(
                2, START, VOTE, new Event.TimerFired(), new Event.VoteDurable(7, 1), TRUNCATION))
        .isZero();
    assertThat(recordRun(0, START, TRUNCATION, VOTE)).isEqualTo(2);
  }

  @Test
  void onlyTheLastFourChangesCount() {
    assertThat(recordRun(0, START, VOTE, START, VOTE, START, VOTE, START, VOTE)).isEqualTo(5);
  }
}
