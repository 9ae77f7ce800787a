package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.DiskImage;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HardLinkTest {
  @Test
  void linkIsDurableOnlyAfterASync() throws IOException {
    TestDisk disk = TestDisk.createDurable("mkdir d; append f a").runScript("link f d/g");
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a", "d/g=a f=a");
    assertThat(disk.runScript("fsync f").collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("d/g=a f=a");
    assertThat(disk.collectAllOutcomes(DiskModel.PORTABLE)).containsOnly("f=a", "d/g=a f=a");
    assertThat(disk.runScript("fsync d").collectAllOutcomes(DiskModel.PORTABLE))
        .containsOnly("d/g=a f=a");
  }

  @Test
  void linkDoesNotFlushData() throws IOException {
    TestDisk disk = new TestDisk().runScript("append f a; link f g; unlink f; fsync .");
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("g=", "g=0", "g=a");
  }

  @Test
  void namesShareOneFileAfterAPowerLoss() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a; link f g").runScript("append g b; fsync f");
    assertThat(disk.collectAllOutcomes(DiskModel.PORTABLE)).containsOnly("f=ab g=ab");
    assertThat(disk.runScript("unlink f; append g c").listMutations())
        .endsWith("DELETE f", "WRITE g");
  }

  @Test
  void imagesOfALinkAndOfACopyDiffer() throws IOException {
    TestDisk copied = TestDisk.createDurable("append f a; append g a");
    DiskImage linked =
        TestDisk.createDurable("append f a; link f g").createImage(DiskModel.LINUX, Loss.NONE);
    assertThat(linked.getFingerprint())
        .isNotEqualTo(copied.createImage(DiskModel.LINUX, Loss.NONE).getFingerprint());
    assertThat(linked.matches(copied.disk.getReadSet())).isFalse();
  }
}
