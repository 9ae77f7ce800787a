package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.PagePool;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class PagePoolTest {
  private final PagePool pool = new PagePool(64 << 20);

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
  void recycledPagesHoldOnlyTheNewBytes() throws IOException {
    new TestDisk(DiskImage.EMPTY, pool).runScript("append f a*600000");
    pool.releaseAll();

    TestDisk disk = new TestDisk(DiskImage.EMPTY, pool).runScript("write g 100 b*300000");

    assertThat(disk.collectListedOutcomes(DiskModel.PROCESS)).containsOnly("g=0*100+b*300000");
  }
}
