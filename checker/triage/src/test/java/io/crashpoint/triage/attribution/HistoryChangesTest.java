package io.crashpoint.triage.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.SnapshotMetadata;
import org.junit.jupiter.api.Test;

class HistoryChangesTest {
  private static final SnapshotMetadata SNAPSHOT = new SnapshotMetadata(5, 1, Configuration.EMPTY);

  private final HistoryChanges changes = new HistoryChanges();

  @Test
  void namesTheLastChangeThroughAnEvent() {
    changes.recordEvent(10, 1, new Event.InstallStarted(SNAPSHOT));
    changes.recordEvent(20, 1, new Event.InstallFinished(SNAPSHOT, 5));
    changes.recordEvent(30, 1, new Event.LogTruncated(7));

    assertThat(changes.formatLastChange(9)).isEmpty();
    assertThat(changes.formatLastChange(19)).isEqualTo(" after an unfinished install");
    assertThat(changes.formatLastChange(29)).isEqualTo(" after an install");
    assertThat(changes.formatLastChange(30)).isEqualTo(" after a truncation");
  }

  @Test
  void onlyANewCommandClearsAChange() {
    changes.recordEvent(10, 1, new Event.Applied(3, 1, 1));
    changes.recordEvent(20, 1, new Event.LogTruncated(4));
    changes.recordEvent(30, 1, new Event.Applied(3, 1, 1));
    assertThat(changes.formatChangeSinceProgress()).isEqualTo(" after a truncation");

    changes.recordEvent(40, 1, new Event.Applied(4, 2, 2));
    assertThat(changes.formatChangeSinceProgress()).isEmpty();
  }
}
