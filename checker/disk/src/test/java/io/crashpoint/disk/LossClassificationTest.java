package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.DiskState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossClassificationTest {
  @ParameterizedTest
  @CsvSource({
    "append f b*9000, LINUX, none, PROCESS_KILL",
    "append f b*9000, PROCESS, all, PROCESS_KILL",
    "append f b*9000; fsync f, LINUX, all, PROCESS_KILL",
    "append f b*9000, LINUX, all, POWER_LOSS",
    "append f b*9000, LINUX, size-before-data, POWER_LOSS",
    "rename f g, LINUX, all, POWER_LOSS",
    "append f b*10; append f c*10, LINUX, write-prefix, POWER_LOSS",
    "append f b*8191, LINUX, torn-tail, POWER_LOSS",
    "append f b*8191, LINUX, torn-head, POWER_LOSS",
    "append f b*8191, LINUX, torn-tail:2, TORN_PAGE",
    "append f b*1000, LINUX, torn-head, TORN_PAGE",
    "append f b*600; append f c*600, LINUX, drop-write, TORN_PAGE",
    "append f b*10, TORN, garbage-tail, TORN_PAGE"
  })
  void namesTheMildestCrash(String script, DiskModel model, String loss, CrashRequirement expected)
      throws IOException {
    DiskState state = TestDisk.createDurable("append f a").runScript(script).disk.captureState();

    assertThat(state.classifyLoss(model, Loss.parse(loss))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "512, LINUX, true",
    "4096, LINUX, false",
    "4096, PORTABLE, false",
    "4096, TORN, true"
  })
  void tearsPageOnlyWithSmallerAtomicWrites(int byteCount, DiskModel model, boolean expectsTear)
      throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a");
    disk.disk.setAtomicWriteBytes(byteCount);
    DiskState state = disk.runScript("append f b*600; append f c*9000").disk.captureState();

    List<CrashRequirement> requirements =
        state.listLosses(model).stream().map(loss -> state.classifyLoss(model, loss)).toList();

    assertThat(requirements).contains(CrashRequirement.POWER_LOSS);
    assertThat(requirements.contains(CrashRequirement.TORN_PAGE)).isEqualTo(expectsTear);
  }
}
