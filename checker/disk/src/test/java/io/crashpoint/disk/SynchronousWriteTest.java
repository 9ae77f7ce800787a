package io.crashpoint.disk;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SynchronousWriteTest {
  @ParameterizedTest
  @EnumSource(names = {"DSYNC", "SYNC"})
  void syncsOnlyItsOwnPages(StandardOpenOption option) throws IOException {
    TestDisk disk = new TestDisk().runScript("append f a*5000");
    try (FileChannel channel = FileChannel.open(disk.getPath("f"), WRITE, option)) {
      channel.write(TestDisk.encodeText("b*10"), 5000);
    }
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX))
        .contains("f=0*4096+a*904+b*10")
        .allMatch(outcome -> outcome.endsWith("b*10"));
  }

  @Test
  void failedSyncMovesNeitherBufferNorPosition() throws IOException {
    TestDisk disk = TestDisk.createDurable("append f a");
    disk.interceptor = call -> call.kind() == CallKind.DATA_SYNC ? IoFault.EIO : null;
    ByteBuffer buffer = TestDisk.encodeText("b*10");
    try (FileChannel channel = FileChannel.open(disk.getPath("f"), WRITE, DSYNC)) {
      assertThatThrownBy(() -> channel.write(buffer)).isInstanceOf(IOException.class);
      disk.interceptor = CallInterceptor.NONE;
      channel.write(buffer);
    }
    assertThat(disk.collectAllOutcomes(DiskModel.LINUX)).containsOnly("f=b*10");
  }
}
