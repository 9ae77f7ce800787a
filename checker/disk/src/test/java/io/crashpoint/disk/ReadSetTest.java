package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.ReadSet;
import io.crashpoint.disk.device.SimulatedDisk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadSetTest {
  private static final String FILES = "mkdir d; append d/log abcdef; append tmp xyz";

  private static DiskImage createImage(String changes) throws IOException {
    return TestDisk.createDurable(FILES).runScript(changes).createImage(DiskModel.LINUX, Loss.NONE);
  }

  @Test
  void dependsOnlyOnWhatWasObserved() throws IOException {
    TestDisk recovery = TestDisk.createDurable(FILES).runScript("unlink tmp; rename d e");
    try (InputStream input = Files.newInputStream(recovery.getPath("e/log"))) {
      assertThat(input.readNBytes(3)).hasSize(3);
    }
    recovery.runScript("fsync .");
    ReadSet readSet = recovery.disk.getReadSet();

    for (String change :
        List.of("append tmp more", "append d/log g", "write d/log 3 X", "mkdir u")) {
      assertThat(createImage(change).matches(readSet)).as(change).isTrue();
    }
    for (String change :
        List.of("unlink tmp", "write d/log 2 X", "truncate d/log 2", "mkdir e", "rename d f")) {
      assertThat(createImage(change).matches(readSet)).as(change).isFalse();
    }
  }

  @Test
  void dependsOnAModificationTimeOnlyIfItWasRead() throws IOException {
    TestDisk writer = TestDisk.createDurable(FILES);
    writer.disk.setClock(() -> 5_000);
    DiskImage later =
        writer.runScript("append tmp more; mkdir d/new").createImage(DiskModel.LINUX, Loss.NONE);
    TestDisk recovery = TestDisk.createDurable(FILES);

    assertThat(Files.isRegularFile(recovery.getPath("tmp"))).isTrue();
    assertThat(later.matches(recovery.disk.getReadSet())).isTrue();
    assertThat(Files.getLastModifiedTime(recovery.getPath("tmp")).toMillis()).isZero();
    assertThat(later.matches(recovery.disk.getReadSet())).isFalse();

    var root = new SimulatedDisk(later, CallInterceptor.NONE).getRoot();
    assertThat(Files.getLastModifiedTime(root.resolve("tmp")).toMillis()).isEqualTo(5_000);
    assertThat(Files.getLastModifiedTime(root.resolve("d")).toMillis()).isEqualTo(5_000);
    assertThat(Files.getLastModifiedTime(root.resolve("d/log")).toMillis()).isZero();
  }

  @Test
  void includesASizeThatIsReadAfterTheDeletionOfItsFile() throws IOException {
    TestDisk recovery = TestDisk.createDurable(FILES);
    BasicFileAttributes attributes =
        Files.readAttributes(recovery.getPath("tmp"), BasicFileAttributes.class);
    recovery.runScript("unlink tmp; fsync .");

    assertThat(attributes.size()).isEqualTo(3);
    assertThat(createImage("append tmp x").matches(recovery.disk.getReadSet())).isFalse();
  }

  @Test
  void includesListingsSizesAndTheEndOfFile() throws IOException {
    TestDisk recovery = TestDisk.createDurable(FILES);
    Files.list(recovery.getPath("d")).close();
    assertThat(Files.size(recovery.getPath("tmp"))).isEqualTo(3);
    try (InputStream input = Files.newInputStream(recovery.getPath("d/log"))) {
      assertThat(input.read(new byte[100])).isEqualTo(6);
    }
    ReadSet readSet = recovery.disk.getReadSet();

    assertThat(createImage("write tmp 0 X").matches(readSet)).isTrue();
    for (String change : List.of("mkdir d/u", "append tmp x", "append d/log g")) {
      assertThat(createImage(change).matches(readSet)).as(change).isFalse();
    }
  }

  @Test
  void fingerprintIsEqualForTheSameBytesFromDifferentCrashPoints() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a").runScript("append f b*1048575");
    DiskImage early = disk.createImage(DiskModel.LINUX, Loss.NONE);
    DiskImage killed = disk.createImage(DiskModel.PROCESS, Loss.NONE);
    disk.runScript("append f c*10; append g d");

    assertThat(disk.createImage(DiskModel.LINUX, Loss.NONE).getFingerprint())
        .isNotEqualTo(early.getFingerprint());
    disk.runScript("unlink g");
    assertThat(disk.createImage(DiskModel.LINUX, Loss.parse("write-prefix")).getFingerprint())
        .isEqualTo(early.getFingerprint())
        .isNotEqualTo(killed.getFingerprint());
  }

  @Test
  void bulkWritesOfSuccessiveIncarnationsHaveDifferentIdentities() throws IOException {
    DiskImage image = DiskImage.EMPTY;
    List<Long> fingerprints = new ArrayList<>();
    for (int incarnation = 0; incarnation < 2; incarnation++) {
      TestDisk disk = new TestDisk(image);
      byte[] bytes = new byte[200_000];
      bytes[100_000] = (byte) incarnation;
      try (OutputStream output = Files.newOutputStream(disk.getPath("f"))) {
        output.write(bytes);
      }
      fingerprints.add(disk.createImage(DiskModel.LINUX, Loss.NONE).getFingerprint());
      image = disk.createImage(DiskModel.LINUX, Loss.ALL);
    }
    assertThat(fingerprints).doesNotHaveDuplicates();
  }
}
