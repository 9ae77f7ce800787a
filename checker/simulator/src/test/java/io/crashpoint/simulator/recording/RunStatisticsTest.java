package io.crashpoint.simulator.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunStatisticsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlySnapshotsWithBytesCountTowardsFullSize(boolean empty) {
    Configuration voters = new Configuration(0b111, 0, 0);
    TraceValidator validator = new TraceValidator(ProtocolProfile.JOINT_CONSENSUS, voters, true);
    RunStatistics statistics = new RunStatistics();
    for (int index = 1; index <= 5; index++) {
      SnapshotMetadata snapshot = new SnapshotMetadata(index, 1, voters);
      statistics.countEvent(
          validator,
          0,
          1,
          new Event.SnapshotCaptured(
              new StateDigest(index, empty ? Digests.EMPTY_STATE : 77, true)));
      statistics.countEvent(validator, 0, 1, new Event.SnapshotSaved(snapshot));
      statistics.countEvent(validator, 1, 1, new Event.InstallFinished(snapshot, index));
    }

    assertThat(statistics.hasFullSizeSaves()).isEqualTo(!empty);
    assertThat(statistics.hasFullSizeInstall()).isEqualTo(!empty);
  }
}
