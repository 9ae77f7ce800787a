package io.crashpoint.report.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crashpoint.report.evidence.SourceLine;
import io.crashpoint.report.explain.TimelineEntry.Kind;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineExcerptTest {
  private static final FactorTable NO_FACTORS =
      new FactorTable(FailureRate.EMPTY, List.of(), List.of());

  private final List<TimelineEntry> entries = new ArrayList<>();

  @Test
  void showsThePreemptionAtTheRiseAndFewOfTheOthers() {
    for (int index = 0; index < 600; index++) {
      addEntry(Kind.PREEMPTION, "Log.method" + index, null);
    }
    addEntry(Kind.EVENT, "Log.apply", new Event.Applied(1, 0, 0));
    ChanceCurve curve =
        new ChanceCurve(
            List.of(
                new ChanceCurve.Point(100, new FailureRate(0, 20)),
                new ChanceCurve.Point(101, new FailureRate(20, 20))));

    assertThat(TimelineExcerpt.selectRows(entries, curve, NO_FACTORS))
        .hasSize(5)
        .extracting(row -> row.entry().text(), TimelineExcerpt.Row::reason)
        .contains(tuple("Log.method100", "the chance rises"));
  }

  @Test
  void showsTheLastActionBeforeAStallAndEachRepeatedOneOnce() {
    addEntry(Kind.LOG, "Installer.start", null);
    for (int index = 0; index < 1_000; index++) {
      addEntry(Kind.LOG, "Follower.reject", null);
    }
    addEntry(Kind.EVENT, "stall", new Event.Failed(Event.FailureKind.STALLED, "", false));

    assertThat(TimelineExcerpt.selectRows(entries, new ChanceCurve(List.of()), NO_FACTORS))
        .extracting(row -> row.entry().text(), TimelineExcerpt.Row::reason)
        .containsExactly(
            tuple("Installer.start", "last before the stall"),
            tuple("Follower.reject", "repeats to the end"),
            tuple("stall", "violation"));
  }

  private void addEntry(Kind kind, String method, Event event) {
    entries.add(
        new TimelineEntry(
            kind,
            entries.size(),
            entries.size(),
            0,
            0,
            "",
            "thread",
            method,
            List.of(new SourceLine(method, "")),
            event,
            null));
  }
}
