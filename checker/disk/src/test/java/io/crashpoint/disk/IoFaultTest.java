package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;

class IoFaultTest {
  private static void failScript(TestDisk disk, CallKind kind, IoFault fault, String script) {
    disk.interceptor = call -> call.kind() == kind ? fault : null;
    assertThatThrownBy(() -> disk.runScript(script))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(fault == IoFault.EIO ? "Input/output error" : "No space left");
    disk.interceptor = CallInterceptor.NONE;
  }

  @Test
  void failedWriteStoresNothing() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a");

    failScript(disk, CallKind.WRITE, IoFault.EIO, "append f bc");
    failScript(disk, CallKind.WRITE, IoFault.ENOSPC, "append f de");

    assertThat(Files.readString(disk.getPath("f"))).isEqualTo("a");
  }

  @Test
  void fullDiskFailsOnlyWritesThatNeedSpace() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f abc; write sparse 9000 x");
    disk.interceptor = call -> IoFault.ENOSPC;
    disk.runScript("write f 1 XY");
    assertThat(Files.readString(disk.getPath("f"))).isEqualTo("aXY");
    failScript(disk, CallKind.WRITE, IoFault.ENOSPC, "write sparse 0 x");
    disk.disk.setCopyOnWrite(true);
    failScript(disk, CallKind.WRITE, IoFault.ENOSPC, "write f 1 XY");
  }

  @Test
  void writeBeyondTheCapacityIsShortAndTheNextOneThrows() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f abc");
    disk.disk.setCapacity(() -> 5);
    disk.interceptor = call -> IoFault.DISK_FULL;
    ByteBuffer source = TestDisk.encodeText("x*9");
    assertThat(Files.getFileStore(disk.getPath("f")).getUsableSpace()).isEqualTo(2);
    try (FileChannel channel = FileChannel.open(disk.getPath("f"), StandardOpenOption.WRITE)) {
      assertThat(channel.write(source)).isEqualTo(5);
      assertThatThrownBy(() -> channel.write(source))
          .isExactlyInstanceOf(IOException.class)
          .hasMessage("No space left on device");
      assertThat(source.position()).isEqualTo(5);
      assertThat(channel.position()).isEqualTo(5);
    }
  }

  @Test
  void shortWriteReturnsItsCountAndStreamsRetry() throws IOException {
    TestDisk disk = new TestDisk();
    disk.interceptor = call -> IoFault.SHORT_WRITE;

    disk.runScript("append f abcde");
    Files.writeString(disk.getPath("g"), "abcde");

    assertThat(disk.collectListedOutcomes(DiskModel.PROCESS)).containsOnly("f=abc g=abcde");
  }

  @Test
  void retryAfterAFailedSyncSucceedsWithoutStoringTheBytes() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a").runScript("append f bc");

    failScript(disk, CallKind.SYNC, IoFault.EIO, "fsync f");
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a", "f=a00");
    disk.runScript("fsync f");

    assertThat(Files.readString(disk.getPath("f"))).isEqualTo("abc");
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a00");
    assertThat(disk.disk.captureState().describeLoss(DiskModel.LINUX, Loss.NONE))
        .containsExactly("f: bytes [1, 3) lost by a failed sync");
  }

  @Test
  void rewriteAfterAFailedSyncExposesNoSyncedByteToGarbage() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f synced").runScript("append f xyz");
    failScript(disk, CallKind.SYNC, IoFault.EIO, "fsync f");

    assertThat(disk.runScript("write f 6 xyz").collectListedOutcomes(DiskModel.TORN))
        .allMatch(outcome -> outcome.startsWith("f=synced"));
    assertThat(disk.runScript("fsync f; append f c*40").collectListedOutcomes(DiskModel.TORN))
        .allMatch(outcome -> outcome.startsWith("f=syncedxyz"))
        .anyMatch(outcome -> outcome.chars().anyMatch(character -> character > 127));
  }

  @Test
  void laterWriteStoresOnlyTheDiscardedBytesOfItsOwnBlock() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*96").runScript("append f b*4100");
    failScript(disk, CallKind.DATA_SYNC, IoFault.ENOSPC, "fdatasync f");

    disk.runScript("append f c*10; fdatasync f");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a*96+0*4000+b*100+c*10");
  }

  @Test
  void truncationStoresOnlyTheDiscardedBytesOfItsLastBlock() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*5000").runScript("write f 4000 b*200");
    failScript(disk, CallKind.DATA_SYNC, IoFault.ENOSPC, "fdatasync f");

    disk.runScript("truncate f 4150");

    assertThat(disk.collectListedOutcomes(DiskModel.PROCESS))
        .containsOnly("f=a*4000+b*150", "f=a*4096+b*54");
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).contains("f=a*5000", "f=a*4150");
    assertThat(disk.runScript("fdatasync f").collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("f=a*4096+b*54");
  }

  @Test
  void truncationAtABlockBoundaryStoresNoDiscardedBytes() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a*5000").runScript("write f 4000 b*200");
    failScript(disk, CallKind.DATA_SYNC, IoFault.ENOSPC, "fdatasync f");

    disk.runScript("truncate f 4096; fdatasync f");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a*4096");
  }

  @Test
  void processKillAfterAFailedSyncKeepsOrEvictsTheDiscardedBytes() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f ab").runScript("write f 1 XY");
    failScript(disk, CallKind.SYNC, IoFault.EIO, "fsync f");

    assertThat(disk.collectListedOutcomes(DiskModel.PROCESS)).containsOnly("f=aXY", "f=ab0");
    DiskImage kept = disk.createImage(DiskModel.PROCESS, Loss.NONE);
    DiskImage evicted = disk.createImage(DiskModel.PROCESS, Loss.ALL);
    assertThat(kept.getFingerprint()).isNotEqualTo(evicted.getFingerprint());
    TestDisk restarted = new TestDisk(kept);
    assertThat(Files.readString(restarted.getPath("f"))).isEqualTo("aXY");
    assertThat(kept.matches(restarted.disk.getReadSet())).isTrue();
    assertThat(evicted.matches(restarted.disk.getReadSet())).isFalse();
    assertThat(restarted.runScript("fsync f").collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("f=ab0");
    assertThat(restarted.runScript("write f 1 XY; fsync f").collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("f=aXY");
  }

  @Test
  void failedDirectoryCallsChangeNothing() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a").runScript("rename f g");
    DiskState before = disk.disk.captureState();

    failScript(disk, CallKind.SYNC_DIRECTORY, IoFault.EIO, "fsync .");
    failScript(disk, CallKind.RENAME, IoFault.ENOSPC, "rename g h");
    failScript(disk, CallKind.CREATE, IoFault.ENOSPC, "append h x");
    failScript(disk, CallKind.CREATE_DIRECTORY, IoFault.ENOSPC, "mkdir d");
    failScript(disk, CallKind.DELETE, IoFault.EIO, "unlink g");
    failScript(disk, CallKind.TRUNCATE, IoFault.EIO, "truncate g 0");

    assertThat(disk.disk.captureState()).isSameAs(before);
  }
}
