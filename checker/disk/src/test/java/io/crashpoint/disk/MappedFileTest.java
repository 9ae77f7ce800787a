package io.crashpoint.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.device.DiskImage;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a crash leaves of a mapped file. */
class MappedFileTest {
  private static final int PAGE_SIZE = 4096;

  private TestDisk disk;
  private MappedBuffers mappedBuffers;
  private ByteBuffer buffer;

  @BeforeEach
  void mapTwoPages() throws IOException {
    disk = TestDisk.createDurable("append f a*8192");
    mappedBuffers = ((DiskFileSystem) disk.disk.getRoot().getFileSystem()).getMappedBuffers();
    buffer = mapFile(0, 2 * PAGE_SIZE);
  }

  private ByteBuffer mapFile(long position, int size) throws IOException {
    try (FileChannel channel = FileChannel.open(disk.getPath("f"), READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, position, size);
    }
  }

  private void storeInBothPages() {
    buffer.put(0, (byte) 'X').put(PAGE_SIZE, (byte) 'Y');
  }

  @Test
  void captureSeesStoresWithoutChangingTheDisk() throws IOException {
    storeInBothPages();
    long version = disk.disk.getVersion();

    assertThat(disk.collectListedOutcomes(DiskModel.PROCESS)).containsOnly("f=Xa*4095+Ya*4095");
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).contains("f=a*8192", "f=a*4096+Ya*4095");
    assertThat(disk.disk.getVersion()).isEqualTo(version);
  }

  @Test
  void garbageSparesTheSyncedBytesOfAStoredPage() throws IOException {
    buffer.put(2000, TestDisk.encodeText("b*40").array());
    assertGarbageOnlyInStore();
    mappedBuffers.endStore(buffer, 2000, 40);
    assertGarbageOnlyInStore();
    mappedBuffers.forceRange(buffer, PAGE_SIZE, 1);
    assertGarbageOnlyInStore();
  }

  private void assertGarbageOnlyInStore() throws IOException {
    List<String> contents = new ArrayList<>();
    for (int cut = 0; cut < 200; cut++) {
      contents.add(
          TestDisk.readFiles(disk.createImage(DiskModel.TORN, new Loss(LossKind.GARBAGE_TAIL, cut)))
              .get("f"));
    }
    assertThat(contents)
        .allMatch(content -> content.matches("(?s)a{2000}.{40}a{6152}"))
        .anyMatch(content -> content.chars().anyMatch(character -> character > 127));
  }

  @Test
  void nextMappingReleasesTheReadOnlyMappingsOfADeletedFile() throws IOException {
    disk.runScript("append g b*100");
    ByteBuffer readOnly;
    try (FileChannel channel = FileChannel.open(disk.getPath("g"), READ)) {
      readOnly = channel.map(FileChannel.MapMode.READ_ONLY, 0, 100);
    }
    Files.delete(disk.getPath("g"));
    assertThat(disk.disk.measureUsage().byteCount()).isEqualTo(2 * PAGE_SIZE + 100);
    mapFile(0, 1);
    assertThat(disk.disk.measureUsage().byteCount()).isEqualTo(2 * PAGE_SIZE);
    assertThat(readOnly.get(99)).isEqualTo((byte) 'b');
    assertThat(mappedBuffers.unmapBuffer(readOnly)).isTrue();
  }

  @Test
  void readOnlyMappingOfALargeFileStaysCoherentAfterOthersAreCollected() throws IOException {
    try (FileChannel channel =
        FileChannel.open(disk.getPath("g"), StandardOpenOption.CREATE, READ, WRITE)) {
      channel.write(ByteBuffer.allocate(1), 64 << 20);
      ByteBuffer retained = channel.map(FileChannel.MapMode.READ_ONLY, 0, PAGE_SIZE).slice(8, 8);
      channel.map(FileChannel.MapMode.READ_ONLY, 0, PAGE_SIZE);
      System.gc();

      channel.write(ByteBuffer.wrap(new byte[] {'X'}), 8);

      assertThat(retained.get(0)).isEqualTo((byte) 'X');
    }
  }

  @Test
  void readOnlyMappingsHoldNoMemoryWithoutTheirBuffers() throws Exception {
    int fileBytes = 16 << 20;
    try (FileChannel channel =
        FileChannel.open(disk.getPath("g"), StandardOpenOption.CREATE, READ, WRITE)) {
      channel.write(ByteBuffer.allocate(1), fileBytes);
      ByteBuffer view = channel.map(FileChannel.MapMode.READ_ONLY, 0, fileBytes);
      long mappedBytes = getDirectBytes();
      assertThat(view.get(0)).isZero();
      view = null;

      // Another thread frees the memory after the collection.
      for (int count = 0; count < 100 && getDirectBytes() > mappedBytes - fileBytes; count++) {
        System.gc();
      }

      assertThat(getDirectBytes()).isLessThanOrEqualTo(mappedBytes - fileBytes);
    }
  }

  private static long getDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  @Test
  void collectedMappingIsLoadedAgainForAnotherBuffer() throws IOException {
    disk.runScript("append g b*8192; fsync g");
    try (FileChannel channel = FileChannel.open(disk.getPath("g"), READ, WRITE)) {
      channel.map(FileChannel.MapMode.READ_ONLY, 0, 2 * PAGE_SIZE);
      System.gc();
      channel.write(ByteBuffer.wrap(new byte[] {'X'}), PAGE_SIZE);

      ByteBuffer reader = channel.map(FileChannel.MapMode.READ_ONLY, PAGE_SIZE, 2);
      channel.map(FileChannel.MapMode.READ_WRITE, PAGE_SIZE, 2).put(1, (byte) 'Y');
      System.gc();

      assertThat(new byte[] {reader.get(0), reader.get(1)}).containsExactly('X', 'Y');
      assertThat(TestDisk.readFiles(disk.createImage(DiskModel.PROCESS, Loss.NONE)).get("g"))
          .isEqualTo("b".repeat(PAGE_SIZE) + "XY" + "b".repeat(PAGE_SIZE - 2));
    }
  }

  @Test
  void forceSyncsOnlyThePagesOfItsRange() throws IOException {
    storeInBothPages();

    mappedBuffers.forceRange(buffer, 0, 0);
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).hasSize(4);
    mappedBuffers.forceRange(buffer.slice(PAGE_SIZE + 100, 10), 1, 1);
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("f=a*4096+Ya*4095", "f=Xa*4095+Ya*4095");
    mappedBuffers.forceRange(buffer, 0, 1);
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=Xa*4095+Ya*4095");
  }

  @Test
  void forceOfARangeKeepsTheSizeAndEarlierTruncations() throws IOException {
    disk.runScript("write f 5000 b*10; truncate f 4097");
    ByteBuffer grown = mapFile(0, 3 * PAGE_SIZE).put(0, (byte) 'X').put(2 * PAGE_SIZE, (byte) 'Z');

    mappedBuffers.forceRange(grown, 0, 1);

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX))
        .containsOnly("f=Xa*4096+0*8191", "f=Xa*4096+0*4095+Z0*4095");
  }

  @Test
  void failedForceDiscardsOnlyItsRange() throws IOException {
    storeInBothPages();
    disk.interceptor = call -> IoFault.EIO;
    assertThatThrownBy(() -> mappedBuffers.forceRange(buffer, 0, 1))
        .isInstanceOf(IOException.class);
    disk.interceptor = CallInterceptor.NONE;

    disk.runScript("fsync f");

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a*4096+Ya*4095");
  }

  @Test
  void crashAtAStoreKeepsOnlyEarlierStores() throws IOException {
    List<DiskImage> images = new ArrayList<>();
    disk.interceptor =
        call -> {
          images.add(disk.createImage(DiskModel.PROCESS, Loss.NONE));
          return null;
        };
    buffer.put(0, (byte) 'X');

    mappedBuffers.beginStore(buffer);
    mappedBuffers.endStore(buffer.put(1, (byte) 'Y'), 1, 1);

    assertThat(images).hasSize(1);
    assertThat(TestDisk.describeImage(images.get(0))).isEqualTo("f=Xa*8191");
  }

  @ParameterizedTest
  @EnumSource(names = {"EIO", "ENOSPC"})
  void failedStoreChangesNothing(IoFault fault) throws IOException {
    disk.disk.setCopyOnWrite(fault == IoFault.ENOSPC);
    disk.interceptor = call -> fault;

    assertThatThrownBy(() -> mappedBuffers.endStore(buffer.put(0, (byte) 'X'), 0, 1))
        .isInstanceOf(InternalError.class);

    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=a*8192");
  }

  @Test
  void fenceEndsTheEffectOfStores() throws IOException {
    buffer.put(0, (byte) 'X');
    disk.disk.fenceCalls();
    buffer.put(1, (byte) 'Y');

    assertThat(disk.collectListedOutcomes(DiskModel.PROCESS)).containsOnly("f=Xa*8191");
  }
}
