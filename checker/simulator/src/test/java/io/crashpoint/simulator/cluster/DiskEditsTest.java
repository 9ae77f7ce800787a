package io.crashpoint.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.scenario.step.RandomStream;
import org.junit.jupiter.api.Test;

class DiskEditsTest {
  @Test
  void deletesAFileAndNoDirectory() {
    DiskImage image = DiskEdits.addForeignFiles(DiskImage.EMPTY);

    DiskImage edited = DiskEdits.deleteRandomFile(image, new RandomStream(1, "test", 0));

    assertThat(countFiles(image)).isEqualTo(1);
    assertThat(countFiles(edited)).isZero();
  }

  private static int countFiles(DiskImage image) {
    return new SimulatedDisk(image, call -> null).captureState().listFiles().size();
  }
}
