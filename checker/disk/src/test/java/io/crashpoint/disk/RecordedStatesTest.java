package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** The states that {@code measure-ext4} recorded on real ext4, also inside a sync. */
class RecordedStatesTest {
  private static final int PARAMETER_COUNT = 16;
  private static final int RANDOM_LOSS_COUNT = 1000;

  @ParameterizedTest
  @CsvFileSource(resources = "/ext4-states.txt", delimiter = '|')
  void linuxModelLeavesTheRecordedState(String program, String expected) throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*9000; append g a*100");
    disk.runScript(program.replaceAll("; writeback \\w", ""));
    List<Loss> losses = new ArrayList<>(disk.disk.captureState().listLosses(DiskModel.LINUX));
    for (LossKind kind : LossKind.values()) {
      int count =
          kind == LossKind.RANDOM || kind == LossKind.RANDOM_COMMIT
              ? RANDOM_LOSS_COUNT
              : PARAMETER_COUNT;
      for (int parameter = 0; parameter < count; parameter++) {
        losses.add(new Loss(kind, parameter));
      }
    }

    boolean isReached = false;
    for (int index = 0; !isReached && index < losses.size(); index++) {
      isReached =
          TestDisk.describeImage(disk.createImage(DiskModel.LINUX, losses.get(index)))
              .equals(expected);
    }

    assertThat(isReached).as("%s leaves %s", program, expected).isTrue();
  }
}
