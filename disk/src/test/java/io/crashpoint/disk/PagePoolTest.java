package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class PagePoolTest {
  private final PagePool pool = new PagePool(64 << 20);

  private void reuseFreePages() throws IOException {
    new TestDisk(DiskImage.EMPTY, pool).runScript("append other z*4000000");
  }

  @Test
  void pagesBeyondTheCapacityShareEqualBytesAndKeepDifferentOnes() throws IOException {
    TestDisk disk = new TestDisk(DiskImage.EMPTY, new PagePool(0));

    disk.runScript("append f a*600000; append g a*600000; append h a*300000; append h b*300000");
    disk.runScript("write g 5 c*300000");

    assertThat(TestDisk.describeImage(disk.createImage(DiskModel.LINUX, Loss.NONE)))
        .isEqualTo("f=a*600000 g=a*5+c*300000+a*299995 h=a*300000+b*300000");
  }

  @Test
  void releasedPagesCannotBeRead() throws IOException {
    TestDisk disk = new TestDisk(DiskImage.EMPTY, pool).runScript("append f a*300000");

    pool.releaseAll();

    assertThatThrownBy(() -> Files.readString(disk.getPath("f")))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("PagePool");
  }

  @Test
  void pagesOfADeletedFileAreReleasedOnceNoCrashCanRestoreIt() throws IOException {
    TestDisk disk = new TestDisk(DiskImage.EMPTY, pool);
    disk.runScript("append f a*300000; fsync f; fsync .; unlink f");

    pool.releaseAllExcept(List.of(disk.disk), List.of());
    DiskImage restored = disk.createImage(DiskModel.LINUX, Loss.ALL);
    assertThat(TestDisk.describeImage(restored)).isEqualTo("f=a*300000");

    disk.runScript("fsync .");
    pool.releaseAllExcept(List.of(disk.disk), List.of());
    assertThatThrownBy(() -> TestDisk.readFiles(restored))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void keptDisksAndImagesRetainEveryVersionThatTheyNeed() throws IOException {
    DiskImage image =
        new TestDisk(DiskImage.EMPTY, pool)
            .runScript("append i a*300000")
            .createImage(DiskModel.LINUX, Loss.NONE);
    TestDisk disk = new TestDisk(DiskImage.EMPTY, pool).runScript("append open o*300000");
    InputStream deletedFile = Files.newInputStream(disk.getPath("open"));
    disk.runScript("unlink open; append f a*600000; fsync f; fsync .");
    disk.runScript("write f 0 b*600000; write f 0 c*600000");

    pool.releaseAllExcept(List.of(disk.disk), List.of(image));
    reuseFreePages();

    assertThat(TestDisk.describeImage(image)).isEqualTo("i=a*300000");
    assertThat(deletedFile.readAllBytes()).isEqualTo(TestDisk.encodeText("o*300000").array());
    assertThat(
            disk.collectOutcomes(
                DiskModel.LINUX, List.of(Loss.ALL, Loss.NONE, Loss.parse("write-prefix"))))
        .containsOnly("f=a*600000", "f=b*600000", "f=c*600000");
  }
}
